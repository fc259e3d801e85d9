package dev.custody.mirror.link;

import dev.custody.model.Wire;

/**
 * What the active side of a group still has to send while a delta is in transfer. Byte counts are upper bounds.
 *
 * @param remainingBytes the part of {@code deltaBytes} that the standby has not confirmed
 * @param snapshotAgeMillis the time since the delta's target snapshot was taken
 * @param nextDeltaBytes the data written since that snapshot
 * @param maxAgeMillis the highest age of an unmirrored write with which the group becomes protected
 * @param isNodeLimited see {@link FlowScheduler#isNodeLimited}
 */
public record DeltaBacklog(
        @Wire(1) long deltaBytes,
        @Wire(2) long remainingBytes,
        @Wire(3) long snapshotAgeMillis,
        @Wire(4) long nextDeltaBytes,
        @Wire(5) long maxAgeMillis,
        @Wire(6) boolean isNodeLimited) {
    public static DeltaBacklog createWithoutWrites(long remainingBytes, boolean isNodeLimited) {
        return new DeltaBacklog(remainingBytes, remainingBytes, 0, 0, 0, isNodeLimited);
    }

    /** Returns the backlog {@code elapsedMillis} later, if {@code confirmedBytes} have arrived and the write rate holds. */
    public DeltaBacklog extrapolateBy(long elapsedMillis, long confirmedBytes) {
        return new DeltaBacklog(
                deltaBytes,
                Math.max(0, remainingBytes - confirmedBytes),
                snapshotAgeMillis + elapsedMillis,
                nextDeltaBytes + Math.round(computeWriteBytesPerSecond() * elapsedMillis / 1000),
                maxAgeMillis,
                isNodeLimited);
    }

    /** Divides by at least one second, so that one write just after the snapshot does not count as a high rate. */
    double computeWriteBytesPerSecond() {
        return nextDeltaBytes * 1000.0 / Math.max(1000, snapshotAgeMillis);
    }
}
