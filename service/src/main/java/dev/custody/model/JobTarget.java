package dev.custody.model;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What an action needs besides its groups.
 *
 * @param backupId the backup of the group to which a backup action applies
 * @param newGroup the name of the group that {@link JobAction#RESTORE_AS_GROUP} creates
 * @param startServers whether a restored group or drill keeps its drivers; otherwise its servers are managed externally
 * @param requirePeerCopy whether a backup may be deleted only while the peer region keeps a complete copy
 * @param purge whether a group is deleted without a backup of its final state
 * @param allCopies whether the request is sent to both regions. Whatever protects the peer's copy then refuses a
 *     deletion, and a hold or unhold also reaches a copy that the peer's job has missed
 * @param restoreRequestId the restore in place, in the peer region, for which a backup is copied
 * @param backupInPeer whether a restore in place first has the peer copy the backup, unless this region stores it
 * @param allowUnreachablePeer whether a restore in place proceeds if the peer does not answer at its start
 * @param expireAfterSeconds the retention of a new recovery point; null keeps it until it is deleted
 * @param localOnly whether a new recovery point is not copied to the peer region
 * @param holdUntilMillis the end of a hold that no request can end earlier
 * @param holdSeconds the same as a duration, which a repeated request leaves unchanged
 * @param at selects each group's recovery point for a restore or a drill, in place of {@code backupId}
 * @param quiesce whether the servers are frozen for a new recovery point
 */
public record JobTarget(
        @Wire(1) @Stored("backupId") @Nullable String backupId,
        @Wire(2) @Stored("newGroup") @Nullable String newGroup,
        @Wire(3) @Stored("startServers") boolean startServers,
        @Wire(4) @Stored("requirePeerCopy") boolean requirePeerCopy,
        @Wire(5) @Stored("purge") boolean purge,
        @Wire(6) @Stored("allCopies") boolean allCopies,
        @Wire(7) @Stored("restoreRequestId") @Nullable String restoreRequestId,
        @Wire(8) @Stored("backupInPeer") boolean backupInPeer,
        @Wire(9) @Stored("allowUnreachablePeer") boolean allowUnreachablePeer,
        @Wire(31) @Stored("expireAfterSeconds") @Nullable Long expireAfterSeconds,
        @Wire(32) @Stored("localOnly") boolean localOnly,
        @Wire(33) @Stored("holdUntilMillis") @Nullable Long holdUntilMillis,
        @Wire(34) @Stored("holdSeconds") @Nullable Long holdSeconds,
        @Wire(131) @Stored("at") @Nullable PointTime at,
        @Wire(132) @Stored("quiesce") boolean quiesce) {
    /** {@code ageMillis} is not null if the client has derived {@code timeMillis} from that age. */
    public record PointTime(
            @Wire(1) @Stored("timeMillis") long timeMillis,
            @Wire(2) @Stored("ageMillis") @Nullable Long ageMillis) {}

    public static final JobTarget NONE = new JobTarget(null, null, false);
    public static final JobTarget PURGE = new JobTarget(null, null, false, false, true);

    public static final JobTarget ALL_COPIES = new JobTarget(
            null, null, false, false, false, true, null, false, false, null, false, null, null, null, false);

    public JobTarget(
            @Nullable String backupId,
            @Nullable String newGroup,
            boolean startServers,
            boolean requirePeerCopy,
            boolean purge) {
        this(
                backupId,
                newGroup,
                startServers,
                requirePeerCopy,
                purge,
                false,
                null,
                false,
                false,
                null,
                false,
                null,
                null,
                null,
                false);
    }

    public JobTarget(@Nullable String backupId, @Nullable String newGroup, boolean startServers) {
        this(backupId, newGroup, startServers, false, false);
    }

    public JobTarget withBackup(String newBackupId) {
        return new JobTarget(
                newBackupId,
                newGroup,
                startServers,
                requirePeerCopy,
                purge,
                allCopies,
                restoreRequestId,
                backupInPeer,
                allowUnreachablePeer,
                expireAfterSeconds,
                localOnly,
                holdUntilMillis,
                holdSeconds,
                at,
                quiesce);
    }

    public JobTarget withPointTime(@Nullable PointTime newAt) {
        return new JobTarget(
                backupId,
                newGroup,
                startServers,
                requirePeerCopy,
                purge,
                allCopies,
                restoreRequestId,
                backupInPeer,
                allowUnreachablePeer,
                expireAfterSeconds,
                localOnly,
                holdUntilMillis,
                holdSeconds,
                newAt,
                quiesce);
    }

    /** Returns the part that a retry must repeat. One that gives the same age keeps the time of the first submission. */
    public JobTarget omitDerivedFields() {
        return (at == null || at.ageMillis() == null ? this : withPointTime(new PointTime(0, at.ageMillis())))
                .withBackupInPeer(false);
    }

    public JobTarget withUnreachablePeerAllowed(boolean allowed) {
        return withPeerOptions(backupInPeer, allowed);
    }

    public JobTarget withBackupInPeer(boolean isInPeer) {
        return withPeerOptions(isInPeer, allowUnreachablePeer);
    }

    private JobTarget withPeerOptions(boolean isBackupInPeer, boolean allowsUnreachablePeer) {
        return new JobTarget(
                backupId,
                newGroup,
                startServers,
                requirePeerCopy,
                purge,
                allCopies,
                restoreRequestId,
                isBackupInPeer,
                allowsUnreachablePeer,
                expireAfterSeconds,
                localOnly,
                holdUntilMillis,
                holdSeconds,
                at,
                quiesce);
    }

    public static JobTarget selectBackupForRestore(String backupId, String restoreRequestId) {
        return new JobTarget(
                backupId,
                null,
                false,
                false,
                false,
                false,
                restoreRequestId,
                false,
                false,
                null,
                false,
                null,
                null,
                null,
                false);
    }

    public static JobTarget describeHold(
            boolean allCopies, @Nullable Long holdUntilMillis, @Nullable Long holdSeconds) {
        return new JobTarget(
                null,
                null,
                false,
                false,
                false,
                allCopies,
                null,
                false,
                false,
                null,
                false,
                holdUntilMillis,
                holdSeconds,
                null,
                false);
    }

    /** Returns null for a hold without an end. */
    public @Nullable Long findHoldEndMillis(long nowMillis) {
        return holdSeconds == null ? holdUntilMillis : Long.valueOf(nowMillis + holdSeconds * 1_000);
    }

    public static JobTarget describeRecoveryPoint(@Nullable Duration retention, boolean localOnly) {
        return describeRecoveryPoint(retention, localOnly, false);
    }

    public static JobTarget describeRecoveryPoint(@Nullable Duration retention, boolean localOnly, boolean quiesces) {
        return new JobTarget(
                null,
                null,
                false,
                false,
                false,
                false,
                null,
                false,
                false,
                retention == null ? null : retention.toSeconds(),
                localOnly,
                null,
                null,
                null,
                quiesces);
    }

    public static JobTarget selectBackup(String backupId) {
        return new JobTarget(backupId, null, false);
    }

    public static JobTarget selectRedundantBackup(String backupId) {
        return new JobTarget(backupId, null, false, true, false);
    }
}
