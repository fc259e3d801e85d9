package dev.custody.custody;

import java.util.UUID;

/** A stand-down that has passed its point of no return and awaits its seal. A reseed erases all snapshots. */
public record Demotion(
        String requestId, String operator, long peerEpoch, UUID forkSnapshotId, String backupId, boolean reseed) {}
