package dev.custody.nbd;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * Holds back a new connection's writes until the disk's older connections on this node have submitted the requests that
 * they had received at its attach. Its client may have abandoned one of them, whose writes must not apply last.
 */
final class WriteBarrier {
    static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** The timeout affects no order: an older connection either submits its requests first, or is closed without them. */
    private static final long MAX_STALLED_POLL_COUNT = Duration.ofSeconds(5).dividedBy(POLL_INTERVAL);

    /** A closed socket still transmits its send buffer. This is four times Linux's default maximum for that buffer. */
    private static final long SEND_BUFFER_ALLOWANCE_BYTES = 16 << 20;

    /** An older connection, and the value of its {@code getParsedBytes()} at which it stops blocking. */
    private record Backlog(Transmission connection, long endBytes) {}

    private final Queue<Backlog> backlogs = new ArrayDeque<>();
    private long lastProgressCount;
    private int stalledPollCount;

    WriteBarrier(Collection<Transmission> olderConnections) {
        for (Transmission older : olderConnections) {
            if (older.hasUnsubmittedInput()) {
                backlogs.add(new Backlog(
                        older, older.getParsedBytes() + older.countUnparsedBytes() + SEND_BUFFER_ALLOWANCE_BYTES));
            }
        }
    }

    /** Once it returns true, it always does. */
    boolean allowsWrites() {
        while (!backlogs.isEmpty()) {
            Backlog backlog = backlogs.element();
            if (backlog.connection().getParsedBytes() < backlog.endBytes()
                    && backlog.connection().hasUnsubmittedInput()) {
                return false;
            }
            backlogs.remove();
            stalledPollCount = 0;
        }
        return true;
    }

    /** Closes the blocking connection if its client has stalled. Call it every {@link #POLL_INTERVAL} while a write waits. */
    void closeStalledConnection() {
        if (allowsWrites()) {
            return;
        }
        Transmission blocking = backlogs.element().connection();
        boolean isStalled = blocking.isWaitingForClient() && blocking.getProgressCount() == lastProgressCount;
        lastProgressCount = blocking.getProgressCount();
        stalledPollCount = isStalled ? stalledPollCount + 1 : 0;
        if (stalledPollCount >= MAX_STALLED_POLL_COUNT) {
            blocking.closeAsStalled("a newer connection's write waits for its requests");
        }
    }
}
