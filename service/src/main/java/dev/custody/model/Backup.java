package dev.custody.model;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The label of a divergence backup: the final state of a group's disks in the region that stood down.
 *
 * @param spannedEpochs the local epochs held since the fork, ascending; the last is {@code epoch}
 * @param divergedBytes the size of the 4 KiB blocks written since the fork
 * @param differingBytes the size of those whose content differs from the fork; null until they have been compared
 * @param held whether this region's copy has a hold that a request can end; see {@link #isHeldOrLocked}
 * @param replacedBy for a restore in place, the backup that was restored; it takes the fork's place in both sizes
 * @param lostRanges the first ranges that this region is known to have lost
 * @param hasForkSpec whether {@code spec} is known to equal the fork's; false in the labels of releases before 0.3.0
 * @param deletedGroup null until the backup's group is deleted
 * @param changeList that of this region's copy; null in the labels of releases before 0.3.0
 * @param tracksDeletion whether {@code deletedGroup} is sure to be set; false in the labels of releases before 0.3.0
 * @param fork null unless this region's copy retains the disks at the fork
 * @param retentionMillis that of a recovery point; null if it does not expire. A scheduled point has one only after a request for its deletion
 * @param lineage null if the backup descends from no recovery point, and is none
 * @param supersededTimeMillis the time of the next scheduled point, if this is one and has a successor
 * @param quiesced whether all servers were frozen for this point; null unless that was requested
 */
public record Backup(
        @Wire(1) @Stored("id") String id,
        @Wire(2) @Stored("group") String group,
        @Wire(3) @Stored("region") String region,
        @Wire(4) @Stored("epoch") long epoch,
        @Wire(5) @Stored("spannedEpochs") List<Long> spannedEpochs,
        @Wire(6) @Stored("forkSnapshot") UUID forkSnapshot,
        @Wire(7) @Stored("forkTimeMillis") long forkTimeMillis,
        @Wire(8) @Stored("sealTimeMillis") long sealTimeMillis,
        @Wire(9) @Stored("requestId") String requestId,
        @Wire(10) @Stored("operator") String operator,
        @Wire(11) @Stored("spec") GroupSpec spec,
        @Wire(12) @Stored("divergedBytes") long divergedBytes,
        @Wire(13) @Stored("differingBytes") @Nullable Long differingBytes,
        @Wire(14) @Stored("cause") Cause cause,
        @Wire(15) @Stored("held") boolean held,
        @Wire(16) @Stored("replacedBy") @Nullable String replacedBy,
        @Wire(17) @Stored("lostRanges") List<LostRange> lostRanges,
        @Wire(18) @Stored("hasForkSpec") boolean hasForkSpec,
        @Wire(19) @Stored("deletedGroup") @Nullable DeletedGroup deletedGroup,
        @Wire(20) @Stored("changeList") @Nullable ChangeList changeList,
        @Wire(21) @Stored("tracksDeletion") boolean tracksDeletion,
        @Wire(22) @Stored("fork") @Nullable Fork fork,
        @Wire(23) @Stored("retentionMillis") @Nullable Long retentionMillis,
        @Wire(24) @Stored("holdRecord") HoldRecord holdRecord,
        @Wire(31) @Stored("lineage") @Nullable PointLineage lineage,
        @Wire(32) @Stored("supersededTimeMillis") @Nullable Long supersededTimeMillis,
        @Wire(33) @Stored("quiesced") @Nullable Boolean quiesced) {
    public static final Duration DELETED_GROUP_RETENTION = Duration.ofHours(24);

    /**
     * The labels that a group had at its deletion. A later group of the same name has its own.
     *
     * @param epoch the highest that the deleted group is known to have had
     * @param estimated whether the group may have had other labels
     */
    public record DeletedGroup(
            @Wire(1) @Stored("labels") Map<String, String> labels,
            @Wire(2) @Stored("epoch") long epoch,
            @Wire(3) @Stored("estimated") boolean estimated) {}

    /**
     * The group at the fork. {@code diskNames} has its disks by number.
     *
     * @param losses those of this region's copy; null if none is known, and below {@link FeatureLevels#SECOND}
     */
    public record Fork(
            @Wire(1) @Stored("spec") GroupSpec spec,
            @Wire(2) @Stored("diskNames") List<String> diskNames,
            @Wire(3) @Stored("lineage") @Nullable PointLineage lineage,
            @Wire(4) @Stored("losses") @Nullable Losses losses) {
        public record Losses(@Wire(1) @Stored("ranges") List<LostRange> ranges) {}

        public Fork(GroupSpec spec, List<String> diskNames, @Nullable PointLineage lineage) {
            this(spec, diskNames, lineage, null);
        }
    }

    public Backup {
        // A node decodes tens of thousands of labels, which then share these values.
        group = group.intern();
        region = region.intern();
        operator = operator.intern();
        spannedEpochs = List.copyOf(spannedEpochs);
        lostRanges = lostRanges == null ? List.of() : List.copyOf(lostRanges);
        holdRecord = holdRecord == null || holdRecord.equals(HoldRecord.NONE) ? HoldRecord.NONE : holdRecord;
    }

    public Backup(
            String id,
            String group,
            String region,
            long epoch,
            List<Long> spannedEpochs,
            UUID forkSnapshot,
            long forkTimeMillis,
            long sealTimeMillis,
            String requestId,
            String operator,
            GroupSpec spec,
            long divergedBytes,
            @Nullable Long differingBytes,
            Cause cause,
            boolean held) {
        this(
                id,
                group,
                region,
                epoch,
                spannedEpochs,
                forkSnapshot,
                forkTimeMillis,
                sealTimeMillis,
                requestId,
                operator,
                spec,
                divergedBytes,
                differingBytes,
                cause,
                held,
                null,
                List.of(),
                false,
                null,
                null,
                false,
                null,
                null,
                HoldRecord.NONE,
                null,
                null,
                null);
    }

    /** How closely a region can list the ranges that the backup has changed, most precise first. None omits one. */
    public enum ChangeList {
        @Wire(1)
        @Stored("EXACT")
        EXACT,
        /** The list also holds ranges that the other side wrote. */
        @Wire(2)
        @Stored("SUPERSET")
        SUPERSET,
        @Wire(3)
        @Stored("WHOLE_DISKS")
        WHOLE_DISKS
    }

    /** What ended the state that the backup holds. */
    public enum Cause {
        @Wire(1)
        @Stored("STAND_DOWN")
        STAND_DOWN,
        @Wire(2)
        @Stored("RESTORE_IN_PLACE")
        RESTORE_IN_PLACE,
        /** Not a backup to operators: the snapshot that a running drill reads from. */
        @Wire(3)
        @Stored("DRILL")
        DRILL,

        @Wire(4)
        @Stored("DELETE_GROUP")
        DELETE_GROUP,
        /** The newest snapshot that the peer mirrored during a split. Its seal time is when the peer took it. */
        @Wire(5)
        @Stored("PEER_BRANCH")
        PEER_BRANCH,

        /** Never stored or listed: the view of another backup's fork. See {@link #describeFork}. */
        @Wire(6)
        @Stored("FORK")
        FORK,

        /** A recovery point that an operator has created. */
        @Wire(7)
        @Stored("MANUAL")
        MANUAL,
        /** A recovery point that keeps the last state before an apply removed disks. */
        @Wire(40)
        @Stored("REMOVE_DISKS")
        REMOVE_DISKS,
        /** A recovery point that the group's {@link PointSchedule} has created. */
        @Wire(31)
        @Stored("SCHEDULE")
        SCHEDULE;

        public boolean isSideOfSplit() {
            return this == STAND_DOWN || this == PEER_BRANCH;
        }

        /** A recovery point is a snapshot of disks that remain in use. */
        public boolean isRecoveryPoint() {
            return this == MANUAL || this == SCHEDULE || this == REMOVE_DISKS;
        }
    }

    /**
     * Returns whether the backup equals a fork, in its disks and its spec. A restore's or a deletion's backup is compared
     * with no fork, and can be the last copy of its content whatever its {@code divergedBytes}.
     */
    public boolean equalsFork() {
        return cause.isSideOfSplit() && divergedBytes == 0 && hasForkSpec;
    }

    /** Returns the label under which the fork is read, or null if this copy retains none. */
    public @Nullable Backup describeFork() {
        return fork == null
                ? null
                : new Backup(
                        Names.formatForkId(id),
                        group,
                        region,
                        epoch,
                        spannedEpochs,
                        forkSnapshot,
                        forkTimeMillis,
                        forkTimeMillis,
                        requestId,
                        operator,
                        fork.spec(),
                        0,
                        0L,
                        Cause.FORK,
                        held,
                        null,
                        fork.losses() == null ? List.of() : fork.losses().ranges(),
                        true,
                        deletedGroup,
                        ChangeList.EXACT,
                        tracksDeletion,
                        null,
                        null,
                        holdRecord,
                        fork.lineage(),
                        null,
                        null);
    }

    /** Names the backup as the source of a restore. A recovery point has its time too, because that may have selected it. */
    public String formatSource() {
        return cause.isRecoveryPoint() ? id + " of " + Instant.ofEpochMilli(sealTimeMillis) : id;
    }

    /** Explains why the copy in {@code regionName} has no {@link #fork}. */
    public String describeMissingFork(String regionName) {
        if (!cause.isSideOfSplit()) {
            return "backup %s has no fork, because it is no side of a split".formatted(id);
        }
        // Only the initial snapshot has the time 0.
        return forkTimeMillis == 0
                ? "backup %s has no fork, because it was reseeded or its regions shared no snapshot".formatted(id)
                : "the fork of backup %1$s is gone in %2$s. Next: custody backup show %1$s and, if the other region has the fork, custody backup copy %1$s --to %2$s"
                        .formatted(id, regionName);
    }

    /** Returns whether the backup's group may have, or have last had, other labels than those that its region finds. */
    public boolean hasEstimatedGroupLabels() {
        return cause != Cause.DELETE_GROUP && (!tracksDeletion || (deletedGroup != null && deletedGroup.estimated()));
    }

    /** Returns whether deletion is refused, and expiry suspended. */
    public boolean isHeldOrLocked() {
        return held || holdRecord.isLocked();
    }

    /** Ignores holds. */
    public boolean hasExpired(long nowMillis) {
        Long durationMillis = findRetentionMillis();
        return durationMillis != null && nowMillis >= sealTimeMillis + durationMillis;
    }

    /** Returns null for a backup that does not expire. */
    public @Nullable Long findExpiryTimeMillis() {
        Long durationMillis = findRetentionMillis();
        return durationMillis != null && !isHeldOrLocked() ? sealTimeMillis + durationMillis : null;
    }

    /** Returns null for a backup that does not expire even without a hold. */
    public @Nullable Long findRetentionMillis() {
        return cause == Cause.DELETE_GROUP ? Long.valueOf(DELETED_GROUP_RETENTION.toMillis()) : retentionMillis;
    }

    /** A recovery point has nothing to be compared with, and reading all its data would be too costly. */
    public boolean awaitsComparison() {
        return differingBytes == null && !cause.isRecoveryPoint();
    }

    public Backup withState(long newDivergedBytes, @Nullable Long newDifferingBytes, boolean newHeld) {
        return copyLabel(
                spec,
                newDivergedBytes,
                newDifferingBytes,
                newHeld,
                lostRanges,
                deletedGroup,
                changeList,
                fork,
                holdRecord);
    }

    private Backup copyLabel(
            GroupSpec newSpec,
            long newDivergedBytes,
            @Nullable Long newDifferingBytes,
            boolean newHeld,
            List<LostRange> newLostRanges,
            @Nullable DeletedGroup newDeletedGroup,
            @Nullable ChangeList newChangeList,
            @Nullable Fork newFork,
            HoldRecord newHoldRecord) {
        return new Backup(
                id,
                group,
                region,
                epoch,
                spannedEpochs,
                forkSnapshot,
                forkTimeMillis,
                sealTimeMillis,
                requestId,
                operator,
                newSpec,
                newDivergedBytes,
                newDifferingBytes,
                cause,
                newHeld,
                replacedBy,
                newLostRanges,
                hasForkSpec,
                newDeletedGroup,
                newChangeList,
                tracksDeletion,
                newFork,
                retentionMillis,
                newHoldRecord,
                lineage,
                supersededTimeMillis,
                quiesced);
    }

    public Backup withRetention(@Nullable Long newRetentionMillis, @Nullable Long newSupersededTimeMillis) {
        return new Backup(
                id,
                group,
                region,
                epoch,
                spannedEpochs,
                forkSnapshot,
                forkTimeMillis,
                sealTimeMillis,
                requestId,
                operator,
                spec,
                divergedBytes,
                differingBytes,
                cause,
                held,
                replacedBy,
                lostRanges,
                hasForkSpec,
                deletedGroup,
                changeList,
                tracksDeletion,
                fork,
                newRetentionMillis,
                holdRecord,
                lineage,
                newSupersededTimeMillis,
                quiesced);
    }

    public Backup withLostRanges(List<LostRange> newLostRanges) {
        return copyLabel(
                spec, divergedBytes, differingBytes, held, newLostRanges, deletedGroup, changeList, fork, holdRecord);
    }

    public Backup withForkLostRanges(List<LostRange> ranges) {
        return fork == null
                ? this
                : withFork(new Fork(
                        fork.spec(),
                        fork.diskNames(),
                        fork.lineage(),
                        ranges.isEmpty() ? null : new Fork.Losses(ranges)));
    }

    public Backup withSpec(GroupSpec newSpec) {
        // Equal specs share one object.
        Fork newFork = fork != null && fork.spec().equals(newSpec)
                ? new Fork(newSpec, fork.diskNames(), fork.lineage(), fork.losses())
                : fork;
        return copyLabel(
                newSpec,
                divergedBytes,
                differingBytes,
                held,
                lostRanges,
                deletedGroup,
                changeList,
                newFork,
                holdRecord);
    }

    public Backup withDeletedGroup(@Nullable DeletedGroup newDeletedGroup) {
        return copyLabel(
                spec, divergedBytes, differingBytes, held, lostRanges, newDeletedGroup, changeList, fork, holdRecord);
    }

    public Backup withChangeList(@Nullable ChangeList newChangeList) {
        return copyLabel(
                spec, divergedBytes, differingBytes, held, lostRanges, deletedGroup, newChangeList, fork, holdRecord);
    }

    public Backup withHolds(boolean newHeld, HoldRecord newHoldRecord) {
        return copyLabel(
                spec,
                divergedBytes,
                differingBytes,
                newHeld,
                lostRanges,
                deletedGroup,
                changeList,
                fork,
                newHoldRecord);
    }

    public Backup withFork(@Nullable Fork newFork) {
        return copyLabel(
                spec, divergedBytes, differingBytes, held, lostRanges, deletedGroup, changeList, newFork, holdRecord);
    }

    /** Returns {@link #changeList}, or for an earlier release's label what holds for any copy. A deletion's lists all its data. */
    public ChangeList resolveChangeList() {
        return Objects.requireNonNullElse(
                changeList, cause == Cause.DELETE_GROUP ? ChangeList.EXACT : ChangeList.WHOLE_DISKS);
    }
}
