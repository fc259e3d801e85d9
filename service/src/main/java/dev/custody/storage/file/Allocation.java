package dev.custody.storage.file;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A change of a file that needs space, and that can be repeated after a failure. */
public interface Allocation<T> {
    int MAX_ATTEMPT_COUNT = 100;
    Duration RETRY_DELAY = Duration.ofMillis(50);

    T run() throws IOException;

    /**
     * Outlasts a volume that another program has just filled, until the node has released its reserve. The JDK hides the error
     * number, so other errors are retried too. That is safe for these calls, but not for a sync.
     */
    static <T> T retryAllocation(Allocation<T> allocation) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return allocation.run();
            } catch (NoSuchFileException
                    | FileAlreadyExistsException
                    | ClosedChannelException
                    | SyncFailedException exception) {
                throw exception;
            } catch (IOException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }
}
