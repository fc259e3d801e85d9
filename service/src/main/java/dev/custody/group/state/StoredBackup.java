package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.RegionCustody;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.HoldRecord;
import dev.custody.model.LostRange;
import dev.custody.model.PointLineage;
import dev.custody.model.PointSchedule;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A backup's label and the layers that it pins.
 *
 * @param forkLayerId what the backup is compared with: the fork, the content that replaced it, or {@link Layers#EMPTY}
 * @param forkDiskNames that layer's disks by number; null unless it numbers them differently from {@code layout}, or one is
 *     incomplete. In both cases no fork may be inferred
 * @param timers null until the next entry of the {@link RetentionClock}
 * @param awaitsCopy whether this is a recovery point that the peer has not acknowledged, and whose copy is not queued yet
 */
public record StoredBackup(
        @Stored("label") Backup label,
        @Stored("layout") Layout layout,
        @Stored("layerId") long layerId,
        @Stored("forkLayerId") long forkLayerId,
        @Stored("forkDiskNames") @Nullable List<String> forkDiskNames,
        @Stored("timers") @Nullable BackupTimers timers,
        @Stored("awaitsCopy") boolean awaitsCopy) {
    public StoredBackup(
            Backup label, Layout layout, long layerId, long forkLayerId, @Nullable List<String> forkDiskNames) {
        this(label, layout, layerId, forkLayerId, forkDiskNames, null, false);
    }

    /** The part of a new backup's label that the group's state does not determine. */
    record Order(
            String backupId,
            Backup.Cause cause,
            RequestTable.Entry request,
            String region,
            @Nullable String replacedBy,
            boolean tracksDeletion) {}

    static StoredBackup captureHead(
            SnapshotChain chain, RegionCustody custody, SnapshotChain.Retained fork, Order order) {
        Layout layout = requireNonNull(chain.getLayout(), "a group that is backed up has a spec");
        Backup label = new Backup(
                order.backupId(),
                layout.spec().name(),
                order.region(),
                custody.current().epoch(),
                custody.heldEpochs().stream()
                        .filter(epoch -> epoch >= fork.snapshot().epoch())
                        .toList(),
                fork.snapshot().id(),
                fork.snapshot().timeMillis(),
                order.request().timeMillis(),
                order.request().requestId(),
                order.request().operator(),
                layout.spec(),
                0,
                null,
                order.cause(),
                false,
                order.replacedBy(),
                List.of(),
                hasSpec(fork, layout.spec()),
                null,
                Backup.ChangeList.EXACT,
                order.tracksDeletion(),
                null,
                null,
                HoldRecord.NONE,
                chain.getLineage(),
                null,
                null);
        List<String> forkDiskNames = findDiskOrder(fork, layout);
        return new StoredBackup(label, layout, chain.getHeadLayerId(), fork.layerId(), forkDiskNames);
    }

    static StoredBackup captureReplacedHead(
            SnapshotChain chain, RegionCustody custody, GroupCommand.RestoreInPlace restore, long restoredLayerId) {
        var order = new Order(
                requireNonNull(restore.request().result().backupId()),
                Backup.Cause.RESTORE_IN_PLACE,
                restore.request(),
                restore.region(),
                restore.comparesWithRestored() ? restore.backupId() : null,
                restore.tracksDeletion());
        StoredBackup backup = captureHead(chain, custody, chain.getOldest(), order);
        return restore.comparesWithRestored() ? backup.withForkLayer(restoredLayerId) : backup;
    }

    static StoredBackup captureDeletedHead(
            SnapshotChain chain, RegionCustody custody, GroupCommand.DeleteGroup deletion) {
        var order = new Order(
                requireNonNull(deletion.request().result().backupId()),
                Backup.Cause.DELETE_GROUP,
                deletion.request(),
                requireNonNull(deletion.region()),
                null,
                true);
        return captureHead(chain, custody, chain.getOldest(), order).withForkLayer(Layers.EMPTY);
    }

    /** The lineage of {@code chain} must already end with the point. */
    static StoredBackup captureRecoveryPoint(SnapshotChain chain, long epoch, GroupCommand.CreateRecoveryPoint point) {
        Layout layout = requireNonNull(chain.getLayout(), "an active group has a spec");

        Snapshot mirrored = chain.getOldest().snapshot();
        var label = new Backup(
                point.backupId(),
                layout.spec().name(),
                point.region(),
                epoch,
                List.of(epoch),
                mirrored.id(),
                mirrored.timeMillis(),
                point.timeMillis(),
                point.getRequester().requestId(),
                point.getRequester().operator(),
                layout.spec(),
                0,
                null,
                point.getCause(),
                false,
                null,
                List.of(),
                false,
                null,
                Backup.ChangeList.EXACT,
                true,
                null,
                point.retentionMillis(),
                HoldRecord.NONE,
                chain.getLineage(),
                null,
                point.quiesced());
        return new StoredBackup(label, layout, chain.getHeadLayerId(), Layers.EMPTY, null, null, !point.localOnly());
    }

    static StoredBackup captureBranch(
            SnapshotChain.Retained fork, SnapshotChain.Retained newest, GroupCommand.KeepBranch keep) {
        Snapshot snapshot = newest.snapshot();
        Layout layout = requireNonNull(snapshot.layout(), "a mirrored snapshot has a spec");
        RequestTable.Entry request = keep.request();
        var label = new Backup(
                keep.backupId(),
                layout.spec().name(),
                keep.peerRegion(),
                snapshot.epoch(),
                List.of(snapshot.epoch()),
                fork.snapshot().id(),
                fork.snapshot().timeMillis(),
                snapshot.timeMillis(),
                request == null ? "" : request.requestId(),
                request == null ? AuditEvent.AUTOMATIC_ACTOR : request.operator(),
                layout.spec(),
                0,
                null,
                Backup.Cause.PEER_BRANCH,
                false,
                null,
                List.of(),
                hasSpec(fork, layout.spec()),
                null,
                Backup.ChangeList.EXACT,
                keep.tracksDeletion(),
                keep.keepsFork() ? fork.snapshot().describeAsFork() : null,
                null,
                HoldRecord.NONE,
                snapshot.lineage(),
                null,
                null);
        return new StoredBackup(label, layout, newest.layerId(), fork.layerId(), findDiskOrder(fork, layout));
    }

    private static @Nullable List<String> findDiskOrder(SnapshotChain.Retained fork, Layout layout) {
        List<String> diskNames = fork.snapshot().findIncompleteDiskOrder();
        return diskNames != null ? diskNames : fork.snapshot().findOtherDiskOrder(layout);
    }

    private static boolean hasSpec(SnapshotChain.Retained retained, GroupSpec spec) {
        Layout snapshotLayout = retained.snapshot().layout();
        return snapshotLayout != null && snapshotLayout.spec().equals(spec);
    }

    /** Records how the backup's group ended, unless it is the group of {@code liveLayout}. A layout's last deletion identifies its group. */
    StoredBackup withGroupEnd(Layout liveLayout) {
        Backup.DeletedGroup known = label.deletedGroup();
        Layout.Deletion deletion = liveLayout.lastDeletion();
        if (layout.getDeletionEpoch() == liveLayout.getDeletionEpoch()) {
            if (known != null && known.estimated() && known.epoch() == label.epoch() && deletion != null) {
                // No deletion was recorded: the copy arrived before its group's first snapshot.
                return withLabel(label.withDeletedGroup(null));
            }
            // A stand-down has abandoned the recorded deletion, or its snapshot has yet to arrive.
            return known == null ? this : withDeletedGroup(known.labels(), known.epoch(), true);
        }
        if (deletion != null
                && deletion.previousEpoch() == layout.getDeletionEpoch()
                && label.epoch() <= deletion.epoch()) {
            StoredBackup ended = withDeletedGroup(deletion.labels(), deletion.epoch(), false);
            return deletion.purgesPoints() && isScheduled() ? ended.withDelayedDeletion() : ended;
        }
        // Without a record, this region has skipped the deletion, or the group was on the losing side of a split.
        return known != null ? this : withDeletedGroup(label.spec().labels(), label.epoch(), true);
    }

    private StoredBackup withDeletedGroup(Map<String, String> labels, long epoch, boolean estimated) {
        return withLabel(label.withDeletedGroup(new Backup.DeletedGroup(labels, epoch, estimated)));
    }

    public StoredBackup withSizes(long divergedBytes, @Nullable Long differingBytes) {
        return withLabel(label.withState(divergedBytes, differingBytes, label.held()));
    }

    /** Returns whether a restore's backup is compared with a snapshot of its own history, which understates what it holds. */
    public boolean needsNewComparison() {
        return label.cause() == Backup.Cause.RESTORE_IN_PLACE
                && label.replacedBy() == null
                && forkLayerId != Layers.EMPTY;
    }

    /** Returns this backup as it is after the {@link GroupCommand.ResetComparison} that it still needs, if any. */
    public StoredBackup withValidComparison() {
        if (needsNewComparison()) {
            return withForkLayer(Layers.EMPTY).withSizes(0, null);
        }
        // Release 0.4.0 missed the differences of a renumbered disk unless a deletion had erased it.
        boolean hasMissedDisk = label.resolveChangeList() == Backup.ChangeList.EXACT
                && label.divergedBytes() < layout.countRenumberedBytes(findForkDiskNames());
        return hasMissedDisk ? withSizes(0, null) : this;
    }

    /** Returns the disks of {@link #forkLayerId} by number, or null if they have the numbers of {@link #layout}. */
    public @Nullable List<String> findForkDiskNames() {
        Backup.Fork fork = label.fork();
        return forkDiskNames != null || fork == null || forkLayerId == Layers.EMPTY ? forkDiskNames : fork.diskNames();
    }

    /** An earlier release's label does not say whether it is a copy, which may be compared with a later state than its fork. */
    public StoredBackup withKnownChangeList(RequestTable requests) {
        return label.changeList() == null && requests.provesOriginal(label)
                ? withLabel(label.withChangeList(Backup.ChangeList.EXACT))
                : this;
    }

    /** Returns the fork as a backup of its own, or null if this copy retains none. */
    @Nullable
    StoredBackup findFork() {
        Backup.Fork fork = label.fork();
        return fork == null
                ? null
                : new StoredBackup(
                        requireNonNull(label.describeFork()),
                        new Layout(fork.spec(), fork.diskNames()),
                        forkLayerId,
                        forkLayerId,
                        null);
    }

    /**
     * Releases before 0.4.0 retained the fork's blocks, but not its spec. Returns the backup's own spec in its place if
     * {@link #forkLayerId} is provably the fork, and its disks can only have grown since. A creation or a restore could have
     * replaced them, and each begins an epoch.
     */
    public Backup.@Nullable Fork inferUnrecordedFork(RequestTable requests) {
        boolean hasForkDisks =
                label.cause() == Backup.Cause.STAND_DOWN ? label.spannedEpochs().size() == 1 : label.hasForkSpec();
        return label.fork() == null
                        && label.cause().isSideOfSplit()
                        && hasForkDisks
                        && forkDiskNames == null
                        && forkLayerId != Layers.EMPTY
                        && !label.forkSnapshot().equals(Snapshot.INITIAL.id())
                        && withKnownChangeList(requests).label.changeList() == Backup.ChangeList.EXACT
                ? new Backup.Fork(layout.spec(), layout.diskNames(), null)
                : null;
    }

    /** Declares that {@link #forkLayerId} is the fork, unless {@code fork} is null. */
    StoredBackup withFork(Backup.@Nullable Fork fork) {
        return fork == null ? this : withLabel(label.withFork(fork).withChangeList(Backup.ChangeList.EXACT));
    }

    /** The label omits an incomplete disk. The layout keeps it, so that a restore erases its blocks. */
    StoredBackup withLayout(Layout newLayout) {
        return new StoredBackup(
                label.withSpec(newLayout.withoutIncompleteDisks().spec()),
                newLayout,
                layerId,
                forkLayerId,
                forkDiskNames,
                timers,
                awaitsCopy);
    }

    StoredBackup withForkLayer(long newForkLayerId) {
        return new StoredBackup(label, layout, layerId, newForkLayerId, null, timers, awaitsCopy);
    }

    StoredBackup withLostRanges(List<LostRange> ranges) {
        return withLabel(label.withLostRanges(ranges));
    }

    StoredBackup withHold(boolean held) {
        return withLabel(label.withHolds(held, label.holdRecord()));
    }

    /** A changed lock is counted anew. */
    StoredBackup withLabel(Backup newLabel) {
        boolean hasSameLock =
                newLabel.holdRecord().lockEndMillis() == label.holdRecord().lockEndMillis()
                        && newLabel.holdRecord().lockRemainingMillis()
                                == label.holdRecord().lockRemainingMillis();
        BackupTimers newTimers = hasSameLock || timers == null ? timers : timers.withLockEnd(null);
        return new StoredBackup(newLabel, layout, layerId, forkLayerId, forkDiskNames, newTimers, awaitsCopy);
    }

    StoredBackup withTimers(BackupTimers newTimers) {
        return new StoredBackup(label, layout, layerId, forkLayerId, forkDiskNames, newTimers, awaitsCopy);
    }

    StoredBackup withAwaitedCopy(boolean isAwaited) {
        return new StoredBackup(label, layout, layerId, forkLayerId, forkDiskNames, timers, isAwaited);
    }

    StoredBackup withDelayedDeletion() {
        return withLabel(label.withRetention(PointSchedule.REMOVAL_DELAY.toMillis(), label.supersededTimeMillis()));
    }

    StoredBackup withoutDelayedDeletion() {
        StoredBackup kept = withLabel(label.withRetention(null, label.supersededTimeMillis()));
        return timers == null ? kept : kept.withTimers(timers.withExpiry(null));
    }

    /** Returns whether a request has deleted this scheduled point, which takes effect after a delay. */
    public boolean awaitsDeletion() {
        return isScheduled() && label.retentionMillis() != null;
    }

    public boolean isScheduled() {
        return label.cause() == Backup.Cause.SCHEDULE;
    }

    /** Returns the position of this recovery point or, for another backup that has a lineage, of the last point before it. */
    public PointLineage.Position getPosition() {
        return requireNonNull(label.lineage(), "a recovery point has a lineage").getNewest();
    }

    public boolean descendsFrom(StoredBackup point) {
        return label.lineage() != null && label.lineage().includesPoint(point.getPosition());
    }

    /** Returns this backup as the base of another backup's copy, under an ID that both regions derive. */
    public SnapshotChain.Retained toCopyBase() {
        UUID baseId =
                UUID.nameUUIDFromBytes((label.id() + " " + label.sealTimeMillis()).getBytes(StandardCharsets.UTF_8));
        return new SnapshotChain.Retained(
                new Snapshot(baseId, null, label.epoch(), label.sealTimeMillis(), layout),
                layerId,
                SnapshotChain.NEVER);
    }
}
