package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.storm.workload.WriteSchedule;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one group's servers saw, by {@link StormClock}. Index N of the arrays is write N of their {@link WriteSchedule}.
 *
 * @param sendNanos when each acknowledged write was first sent
 * @param fencedNanos when the next write was refused because the region had stood down, or null
 */
record WriteLog(
        long[] sendNanos, long[] replyNanos, @Nullable Long fencedNanos) {
    static final WriteLog EMPTY = new WriteLog(new long[0], new long[0], null);

    int countWrites() {
        return replyNanos.length;
    }

    /** Counts the writes that were acknowledged before {@code endNanos}. */
    int countWritesBefore(long endNanos) {
        return (int) Arrays.stream(replyNanos).filter(nanos -> nanos < endNanos).count();
    }

    /** Returns the latencies of the writes that were sent in the interval. */
    DoubleStream streamLatencySeconds(long startNanos, long endNanos) {
        return IntStream.range(0, countWrites())
                .filter(writeIndex -> sendNanos[writeIndex] >= startNanos && sendNanos[writeIndex] < endNanos)
                .mapToDouble(writeIndex -> StormClock.toSeconds(replyNanos[writeIndex] - sendNanos[writeIndex]));
    }
}
