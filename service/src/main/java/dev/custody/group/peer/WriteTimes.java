package dev.custody.group.peer;

import dev.custody.mirror.SnapshotChain;
import dev.custody.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Places a replica's unmirrored writes on its node's monotonic clock. The log holds wall-clock times, which alone would
 * understate the age after a backward step, or after a failover to a node whose clock is behind. Every replica
 * therefore also notes when it first saw each layer written, and the earlier of the two times counts.
 */
public final class WriteTimes {
    private record FirstWrite(long wallClockMillis, long monotonicMillis) {}

    private final EventLoop loop;
    private final SnapshotChain chain;
    private final Map<Long, FirstWrite> firstWritesByLayerId = new HashMap<>();

    /** The earliest of those times on each clock. Every write's reply reads it. */
    private @Nullable FirstWrite oldestWrite;

    private boolean isHeadWritten;

    public WriteTimes(EventLoop loop, SnapshotChain chain) {
        this.loop = loop;
        this.chain = chain;
        recordChain();
    }

    /** Call it after a write has been applied. */
    public void recordWrite() {
        if (!isHeadWritten) {
            recordChain();
        }
    }

    /** Call it after any other entry has been applied. */
    public void recordChain() {
        Map<Long, Long> loggedTimes = chain.listUnmirroredWriteTimes();
        firstWritesByLayerId.keySet().retainAll(loggedTimes.keySet());
        loggedTimes.forEach((layerId, wallClockMillis) -> firstWritesByLayerId.putIfAbsent(
                layerId,
                new FirstWrite(
                        wallClockMillis, Math.min(loop.getMonotonicMillis(), toMonotonicMillis(wallClockMillis)))));
        isHeadWritten = firstWritesByLayerId.containsKey(chain.getHeadLayerId());
        oldestWrite = firstWritesByLayerId.values().stream()
                .reduce((first, second) -> new FirstWrite(
                        Math.min(first.wallClockMillis(), second.wallClockMillis()),
                        Math.min(first.monotonicMillis(), second.monotonicMillis())))
                .orElse(null);
    }

    /** Returns the time from the oldest unmirrored write to {@code endMillis}, a monotonic time; 0 only without one. */
    long measureFromOldestWrite(long endMillis) {
        if (oldestWrite == null) {
            return 0;
        }
        long startMillis = Math.min(oldestWrite.monotonicMillis(), toMonotonicMillis(oldestWrite.wallClockMillis()));
        // The extra millisecond covers the truncation of both times.
        return Math.max(0, endMillis - startMillis) + 1;
    }

    private long toMonotonicMillis(long wallClockMillis) {
        return loop.getMonotonicMillis() - (loop.getWallClockMillis() - wallClockMillis);
    }
}
