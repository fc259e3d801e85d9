package dev.custody.group.delta;

import java.util.OptionalDouble;

/** Measures the capacity of a stage in a pipeline, which is its rate while it has a backlog. */
final class StageMeter {
    /** Credit arrives in bursts, which leave a backlog for part of an interval even if the stage keeps up. */
    private static final double MIN_BACKLOG_FRACTION = 0.75;

    /** A pause of a process affects fewer consecutive intervals. */
    private static final int INTERVALS_PER_SAMPLE = 3;

    private long backlogMillis;
    private long completedBytes;
    private long latencySumMillis;
    private double serialBytesPerMilli = Double.POSITIVE_INFINITY;
    private int intervalCount;
    private double rateSum;
    private OptionalDouble capacity = OptionalDouble.empty();

    void addBacklogMillis(long millis) {
        backlogMillis += millis;
    }

    void addCompletedChunk(long byteCount, long latencyMillis) {
        completedBytes += byteCount;
        latencySumMillis += latencyMillis;
    }

    /** Returns the rate at which a recent chunk passed the stage. It is a lower bound on the capacity, and needs no backlog. */
    double getSerialBytesPerMilli() {
        return serialBytesPerMilli;
    }

    /** Returns the capacity in bytes per millisecond, from when a backlog has lasted long enough until it ends. */
    OptionalDouble completeInterval(double elapsedMillis) {
        if (backlogMillis < elapsedMillis * MIN_BACKLOG_FRACTION) {
            setCapacity(OptionalDouble.empty());
        } else {
            rateSum += completedBytes / elapsedMillis;
            if (++intervalCount == INTERVALS_PER_SAMPLE) {
                setCapacity(OptionalDouble.of(rateSum / intervalCount));
            }
        }
        if (completedBytes > 0) {
            serialBytesPerMilli = (double) completedBytes / Math.max(1, latencySumMillis);
        }
        backlogMillis = 0;
        latencySumMillis = 0;
        completedBytes = 0;
        return capacity;
    }

    private void setCapacity(OptionalDouble newCapacity) {
        capacity = newCapacity;
        intervalCount = 0;
        rateSum = 0;
    }
}
