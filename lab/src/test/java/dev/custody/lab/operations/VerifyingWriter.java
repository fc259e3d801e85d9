package dev.custody.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.acceptance.Payloads;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** Overwrites random blocks of a disk over one connection, and reads each one back. It tolerates no error. */
final class VerifyingWriter {
    private static final int BLOCK_BYTES = 4096;
    private static final int BLOCK_COUNT = 64;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

    private final NbdClient disk;
    private final byte[] expectedContent;
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final CompletableFuture<Void> completion;
    private volatile boolean stopRequested;
    private long maxStallNanos;

    /** Starts to write, and takes ownership of {@code disk}. */
    VerifyingWriter(NbdClient disk, long seed) throws IOException {
        this.disk = disk;
        expectedContent = disk.read(0, BLOCK_COUNT * BLOCK_BYTES);
        completion = CompletableFuture.runAsync(
                () -> writeUntilStopped(new SplittableRandom(seed)), Thread::startVirtualThread);
    }

    long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    /** Throws if any request has failed or any acknowledged write is missing. Returns the slowest write and read. */
    Duration stopAndVerify() throws IOException {
        stopRequested = true;
        try (disk) {
            completion.join();
            assertThat(disk.read(0, expectedContent.length)).isEqualTo(expectedContent);
        }
        return Duration.ofNanos(maxStallNanos);
    }

    private void writeUntilStopped(SplittableRandom random) {
        try {
            while (!stopRequested) {
                int offset = random.nextInt(BLOCK_COUNT) * BLOCK_BYTES;
                byte[] payload = Payloads.createPayload(random.nextLong(), BLOCK_BYTES);
                long startNanos = System.nanoTime();
                disk.write(offset, payload);
                assertThat(disk.read(offset, BLOCK_BYTES)).isEqualTo(payload);
                maxStallNanos = Math.max(maxStallNanos, System.nanoTime() - startNanos);
                System.arraycopy(payload, 0, expectedContent, offset, BLOCK_BYTES);
                acknowledgedCount.incrementAndGet();
                Thread.sleep(WRITE_INTERVAL);
            }
        } catch (IOException | InterruptedException exception) {
            throw new CompletionException(exception);
        }
    }
}
