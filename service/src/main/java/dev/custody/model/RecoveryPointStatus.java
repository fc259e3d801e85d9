package dev.custody.model;

import org.jspecify.annotations.Nullable;

/**
 * The scheduled points that a region stores of a group.
 *
 * @param oldestTimeMillis like {@code newestTimeMillis}, null without a point from which the disks descend
 * @param uncopiedCount the points that wait for their copy to the peer region
 */
public record RecoveryPointStatus(
        @Wire(1) int count,
        @Wire(2) @Nullable Long oldestTimeMillis,
        @Wire(3) @Nullable Long newestTimeMillis,
        @Wire(4) int uncopiedCount,
        @Wire(5) Condition condition) {
    public enum Condition {
        @Wire(1)
        OK,
        /** A shortage of space has removed points in the last 24 hours. */
        @Wire(2)
        THINNED,
        /** A limit on the group's state prevents new points. */
        @Wire(3)
        LIMIT_EXCEEDED,
        /** Space is short and no further point may be thinned, so the group's writes fail. */
        @Wire(4)
        REFUSING_WRITES
    }
}
