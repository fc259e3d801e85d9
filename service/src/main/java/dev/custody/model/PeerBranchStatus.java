package dev.custody.model;

import org.jspecify.annotations.Nullable;

/**
 * How much of each side of a split the other region holds. The sizes are upper bounds on data blocks.
 *
 * @param ageSeconds the age of this region's oldest write that the peer lacks; 0 if it lacks none, and null if unknown
 * @param mirroredBytes this region's changes since the fork that the peer holds, an incomplete delta included
 * @param remainingBytes those that the peer lacks, and that a resync in which this region survives would wait for
 * @param heldBytes the peer's changes that this region holds, an incomplete delta included
 * @param heldSnapshotTimeMillis when the peer took the newest complete snapshot of those; null without one
 */
public record PeerBranchStatus(
        @Wire(1) @Nullable Double ageSeconds,
        @Wire(2) long mirroredBytes,
        @Wire(3) long remainingBytes,
        @Wire(4) long heldBytes,
        @Wire(5) @Nullable Long heldSnapshotTimeMillis) {}
