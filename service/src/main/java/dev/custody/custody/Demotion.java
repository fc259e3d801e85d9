package dev.custody.custody;

import dev.custody.model.Stored;
import java.util.UUID;

/** A stand-down that has passed its point of no return and awaits its seal. A reseed erases all snapshots. */
public record Demotion(
        @Stored("requestId") String requestId,
        @Stored("operator") String operator,
        @Stored("peerEpoch") long peerEpoch,
        @Stored("forkSnapshotId") UUID forkSnapshotId,
        @Stored("backupId") String backupId,
        @Stored("reseed") boolean reseed) {}
