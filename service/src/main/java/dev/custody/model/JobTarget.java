package dev.custody.model;

import java.time.Duration;
import java.util.function.Consumer;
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
    public static final JobTarget PURGE = NONE.withFields(fields -> fields.purge = true);
    public static final JobTarget ALL_COPIES = NONE.withFields(fields -> fields.allCopies = true);

    public JobTarget(@Nullable String backupId, @Nullable String newGroup, boolean startServers) {
        this(
                backupId,
                newGroup,
                startServers,
                false,
                false,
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

    public JobTarget withBackup(String newBackupId) {
        return withFields(fields -> fields.backupId = newBackupId);
    }

    public JobTarget withPointTime(@Nullable PointTime newAt) {
        return withFields(fields -> fields.at = newAt);
    }

    /** Returns the part that a retry must repeat. One that gives the same age keeps the time of the first submission. */
    public JobTarget omitDerivedFields() {
        return (at == null || at.ageMillis() == null ? this : withPointTime(new PointTime(0, at.ageMillis())))
                .withBackupInPeer(false);
    }

    public JobTarget withUnreachablePeerAllowed(boolean allowed) {
        return withFields(fields -> fields.allowUnreachablePeer = allowed);
    }

    public JobTarget withBackupInPeer(boolean isInPeer) {
        return withFields(fields -> fields.backupInPeer = isInPeer);
    }

    public static JobTarget selectBackupForRestore(String backupId, String restoreRequestId) {
        return selectBackup(backupId).withFields(fields -> fields.restoreRequestId = restoreRequestId);
    }

    public static JobTarget describeHold(
            boolean allCopies, @Nullable Long holdUntilMillis, @Nullable Long holdSeconds) {
        return NONE.withFields(fields -> {
            fields.allCopies = allCopies;
            fields.holdUntilMillis = holdUntilMillis;
            fields.holdSeconds = holdSeconds;
        });
    }

    /** Returns null for a hold without an end. */
    public @Nullable Long findHoldEndMillis(long nowMillis) {
        return holdSeconds == null ? holdUntilMillis : Long.valueOf(nowMillis + holdSeconds * 1_000);
    }

    public static JobTarget describeRecoveryPoint(@Nullable Duration retention, boolean localOnly) {
        return describeRecoveryPoint(retention, localOnly, false);
    }

    public static JobTarget describeRecoveryPoint(@Nullable Duration retention, boolean localOnly, boolean quiesces) {
        return NONE.withFields(fields -> {
            fields.expireAfterSeconds = retention == null ? null : retention.toSeconds();
            fields.localOnly = localOnly;
            fields.quiesce = quiesces;
        });
    }

    public static JobTarget selectBackup(String backupId) {
        return new JobTarget(backupId, null, false);
    }

    public static JobTarget selectRedundantBackup(String backupId) {
        return selectBackup(backupId).withFields(fields -> fields.requirePeerCopy = true);
    }

    private JobTarget withFields(Consumer<Fields> change) {
        var fields = new Fields();
        change.accept(fields);
        return new JobTarget(
                fields.backupId,
                newGroup,
                startServers,
                fields.requirePeerCopy,
                fields.purge,
                fields.allCopies,
                fields.restoreRequestId,
                fields.backupInPeer,
                fields.allowUnreachablePeer,
                fields.expireAfterSeconds,
                fields.localOnly,
                fields.holdUntilMillis,
                fields.holdSeconds,
                fields.at,
                fields.quiesce);
    }

    /** A mutable copy of the fields that the factories set. */
    private final class Fields {
        private @Nullable String backupId = JobTarget.this.backupId;
        private boolean requirePeerCopy = JobTarget.this.requirePeerCopy;
        private boolean purge = JobTarget.this.purge;
        private boolean allCopies = JobTarget.this.allCopies;
        private @Nullable String restoreRequestId = JobTarget.this.restoreRequestId;
        private boolean backupInPeer = JobTarget.this.backupInPeer;
        private boolean allowUnreachablePeer = JobTarget.this.allowUnreachablePeer;
        private @Nullable Long expireAfterSeconds = JobTarget.this.expireAfterSeconds;
        private boolean localOnly = JobTarget.this.localOnly;
        private @Nullable Long holdUntilMillis = JobTarget.this.holdUntilMillis;
        private @Nullable Long holdSeconds = JobTarget.this.holdSeconds;
        private @Nullable PointTime at = JobTarget.this.at;
        private boolean quiesce = JobTarget.this.quiesce;
    }
}
