package dev.custody.group.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.custody.mirror.DeletionNotice;
import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import dev.custody.model.HoldRecord;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.model.PointSchedule;
import dev.custody.model.ScheduleChange;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A group's backups in one region, and the other groups that read from them. It is part of {@link GroupState}. */
public final class BackupTable {
    /**
     * A group that is being restored from a backup, or a drill. The backup cannot be deleted while this exists.
     *
     * @param created whether the clone is known to exist
     * @param force whether to create it although former clients of {@code groupName} could reconnect
     * @param isSingleDisk whether {@code groupName} only creates a disk from the backup, which that group decides
     */
    public record Clone(
            @Stored("requestId") String requestId,
            @Stored("backupId") String backupId,
            @Stored("groupName") String groupName,
            @Stored("startServers") boolean startServers,
            @Stored("created") boolean created,
            @Stored("force") boolean force,
            @Stored("isSingleDisk") boolean isSingleDisk) {
        /** Differs from {@code backupId} if the clone reads a fork. */
        public String getRetainedBackupId() {
            return Names.removeForkSuffix(backupId);
        }
    }

    /**
     * Keeps a backup for one attempt of a restore in place.
     *
     * @param attemptNumber 0, like {@code term}, for a restore that has yet to follow the backup's copy
     */
    public record Pin(
            @Stored("requestId") String requestId,
            @Stored("attemptNumber") int attemptNumber,
            @Stored("term") long term,
            @Stored("backupId") String backupId,
            @Stored("timeMillis") long timeMillis) {}

    /** Where a backup's hold comes from, if not from a request for this copy alone. */
    private enum HoldSource {
        /** The hold came with the copy, or from the peer's {@link HoldRecord}. */
        @Stored("PEER")
        PEER,
        @Stored("ALL_COPIES_REQUEST")
        ALL_COPIES_REQUEST
    }

    /**
     * This region's decision on a job that deletes a backup in both regions. While an accepting vote lasts, the peer may delete its
     * copy, so nothing new may rely on this one. While a refusing one lasts, the job deletes neither.
     */
    public record DeletionVote(
            @Stored("jobRequestId") String jobRequestId,
            @Stored("accepted") boolean accepted) {}

    @Stored("deletionVotesByBackupId")
    private final Map<String, DeletionVote> deletionVotesByBackupId = new LinkedHashMap<>();

    /** By backup ID, those that the peer has not answered. Null before the first. */
    @Stored("deletionNotices")
    private @Nullable Map<String, DeletionNotice> deletionNotices;

    /** The backups whose {@link HoldRecord} the peer may lack. */
    @Stored("unconfirmedHoldIds")
    private final NavigableSet<String> unconfirmedHoldIds = new TreeSet<>();

    /** By backup ID, the unconfirmed records of removed backups. Null until the first one at feature level 2. */
    @Stored("removedHoldRecords")
    private @Nullable Map<String, HoldRecord> removedHoldRecords;

    @Stored("holdSourcesByBackupId")
    private final Map<String, HoldSource> holdSourcesByBackupId = new LinkedHashMap<>();

    @Stored("pinsByRequestId")
    private final Map<String, Pin> pinsByRequestId = new LinkedHashMap<>();

    @Stored("clock")
    private final RetentionClock clock = new RetentionClock();

    /** The retentions that the clock's next entry starts. */
    @Stored("retentionMillisByBackupId")
    private final Map<String, Long> retentionMillisByBackupId = new LinkedHashMap<>();

    @Stored("backups")
    private final Map<String, StoredBackup> backups = new LinkedHashMap<>();

    @Stored("clonesByRequestId")
    private final Map<String, Clone> clonesByRequestId = new LinkedHashMap<>();

    /** Null until the first claim, which needs feature level 2. */
    @Stored("readerClaims")
    private @Nullable ReaderClaims readerClaims;

    /** The points that are never copied to the peer. Null until the first one at feature level 2. */
    @Stored("localPointIds")
    private @Nullable NavigableSet<String> localPointIds;

    /** The points that only a group's purge deletes. Null until the first one at feature level 2. */
    @Stored("purgedPointIds")
    private @Nullable NavigableSet<String> purgedPointIds;

    public ReaderClaims getReaderClaims() {
        return Objects.requireNonNullElseGet(readerClaims, ReaderClaims::new);
    }

    void markLocalPoint(String backupId) {
        localPointIds = Objects.requireNonNullElseGet(localPointIds, TreeSet::new);
        localPointIds.add(backupId);
    }

    /** Call it when the peer has lost state. It answers the offer of a point that it still stores without a transfer. */
    void offerPointsAgain() {
        if (clock.hasSecondLevel()) {
            backups.replaceAll((backupId, backup) -> backup.label().cause().isRecoveryPoint()
                            && (localPointIds == null || !localPointIds.contains(backupId))
                    ? backup.withAwaitedCopy(true)
                    : backup);
        }
    }

    /** Omits the snapshots that drills read from. */
    List<StoredBackup> listBackups() {
        return backups.values().stream()
                .filter(backup -> backup.label().cause() != Backup.Cause.DRILL)
                .toList();
    }

    @Nullable
    StoredBackup findBackup(String backupId) {
        return backups.get(backupId);
    }

    /** Like {@link #findBackup}, and also resolves the ID of a fork. */
    @Nullable
    StoredBackup findBackupOrFork(String backupId) {
        StoredBackup backup = backups.get(Names.removeForkSuffix(backupId));
        return backup != null && Names.isForkId(backupId) ? backup.findFork() : backup;
    }

    public Collection<Clone> listClones() {
        return clonesByRequestId.values();
    }

    public @Nullable Clone findClone(String requestId) {
        return clonesByRequestId.get(requestId);
    }

    public List<Pin> listPins() {
        return List.copyOf(pinsByRequestId.values());
    }

    public boolean hasPin(String requestId) {
        return pinsByRequestId.containsKey(requestId);
    }

    public RetentionClock getClock() {
        return clock;
    }

    /** Returns whether a timer of {@code backup} waits for the clock's next entry. */
    public boolean hasUnstartedTimer(StoredBackup backup) {
        BackupTimers timers = backup.timers();
        return timers == null
                || (timers.expiryMillis() == null && backup.label().findRetentionMillis() != null)
                || (timers.retention() != null && timers.retention().hasUnstartedDelay())
                || (timers.lockEndMillis() == null
                        && backup.label().holdRecord().isLocked())
                || retentionMillisByBackupId.containsKey(backup.label().id());
    }

    /** Returns the time that the clock must still count before a backup may expire, or {@link RetentionClock#NEVER}. */
    public long getRetentionMillis(String backupId) {
        StoredBackup backup = backups.get(backupId);
        Long unstartedMillis = retentionMillisByBackupId.get(backupId);
        if (unstartedMillis != null) {
            return unstartedMillis;
        }
        if (backup != null && backup.timers() == null) {
            return Objects.requireNonNullElse(backup.label().findRetentionMillis(), RetentionClock.NEVER);
        }
        long expiryMillis = backup == null ? RetentionClock.NEVER : clock.computeExpiryMillis(backup);
        return expiryMillis == RetentionClock.NEVER
                ? expiryMillis
                : Math.max(0, expiryMillis - clock.getElapsedMillis());
    }

    void advanceClock(GroupCommand.AdvanceRetentionClock advance, RecoveryPoints points) {
        clock.advanceTime(advance.elapsedMillis(), points.listLatestSchedules());
        getReaderClaims().removeEndedClaims(advance.elapsedMillis());
        if (advance.featureLevel() != null && !clock.hasSecondLevel()) {
            changeRetentions((_, retention) -> retention);
            clock.recordFeatureLevel(advance.featureLevel());
        }
        backups.replaceAll((backupId, backup) ->
                clock.updateTimers(backup, retentionMillisByBackupId.remove(backupId), advance.timeMillis()));
        points.supersedePoints(advance.elapsedMillis())
                .forEach(point -> backups.compute(
                        point.label().id(), (_, before) -> narrowRetention(requireNonNull(before), point, points)));
        if (clock.hasSecondLevel()) {
            backups.replaceAll((_, backup) -> backup.isScheduled() ? extendRetention(backup, points) : backup);
        }
    }

    /** Only an apply, or a delta with any number of applies, can shorten a retention. A stand-down, for example, cannot. */
    void recordLayoutChange(@Nullable Layout before, Layout after, GroupCommand command) {
        List<PointSchedule> schedules = after.listLatestSchedules();
        if (!clock.hasSecondLevel()
                || (before != null && before.listLatestSchedules().equals(schedules))) {
            return;
        }
        boolean isSingleApply = command instanceof GroupCommand.ChangeSpec;
        boolean isApplied = isSingleApply || command instanceof GroupCommand.StageChunk;
        var change = new ScheduleChange(
                before == null ? List.of() : before.listSchedulesNotReplacedIn(after), schedules, isSingleApply);
        boolean mayReduce = isApplied && before != null && before.getDeletionEpoch() == after.getDeletionEpoch();
        changeRetentions((point, retention) -> retention.applyChange(
                point.label(),
                mayReduce && point.layout().getDeletionEpoch() == after.getDeletionEpoch()
                        ? change
                        : new ScheduleChange(List.of(), schedules, false)));
    }

    private void changeRetentions(BiFunction<StoredBackup, PointRetention, PointRetention> change) {
        backups.replaceAll((_, backup) -> {
            BackupTimers timers = backup.timers();
            return timers == null || !backup.isScheduled()
                    ? backup
                    : backup.withTimers(
                            timers.withRetention(change.apply(backup, clock.findRetention(backup.label(), timers))));
        });
    }

    /** The newest point has the longest {@code keep}, until its successor shows which entries retain it. */
    private static StoredBackup narrowRetention(StoredBackup before, StoredBackup superseded, RecoveryPoints points) {
        BackupTimers timers = requireNonNull(superseded.timers());
        PointRetention retention = timers.retention();
        if (retention == null
                || requireNonNull(before.timers()).supersededMillis() != null
                || superseded.label().supersededTimeMillis() == null) {
            return superseded;
        }
        long keepMillis = Math.max(computeOwnKeepMillis(superseded), points.computeOfferedKeepMillis(superseded));
        return superseded.withTimers(
                timers.withRetention(retention.withKeep(Math.min(retention.keepMillis(), keepMillis))));
    }

    private StoredBackup extendRetention(StoredBackup point, RecoveryPoints points) {
        BackupTimers timers = requireNonNull(point.timers());
        PointRetention retention = Objects.requireNonNullElseGet(
                timers.retention(), () -> new PointRetention(computeOwnKeepMillis(point)));
        PointRetention extended = retention
                .withKeep(Math.max(retention.keepMillis(), points.computeOfferedKeepMillis(point)))
                .advanceDelay(clock.getElapsedMillis());
        return extended.equals(timers.retention()) ? point : point.withTimers(timers.withRetention(extended));
    }

    private static long computeOwnKeepMillis(StoredBackup point) {
        return PointRetention.computeKeepMillis(
                point.label(), point.label().spec().recoveryPoints());
    }

    /** Includes the snapshots that drills read from. */
    Collection<StoredBackup> getEntries() {
        return backups.values();
    }

    void awaitCopy(String backupId) {
        backups.computeIfPresent(backupId, (_, backup) -> backup.withAwaitedCopy(true));
    }

    /** The peer ignores the hold record of a backup that it lacks, so that is sent again. */
    void endAwaitedCopy(String backupId) {
        StoredBackup backup = backups.get(backupId);
        if (backup != null && backup.awaitsCopy()) {
            backups.put(backupId, backup.withAwaitedCopy(false));
            if (!backup.label().holdRecord().equals(HoldRecord.NONE)) {
                unconfirmedHoldIds.add(backupId);
            }
        }
    }

    public Map<String, DeletionNotice> getDeletionNotices() {
        return deletionNotices == null ? Map.of() : deletionNotices;
    }

    public Map<String, DeletionVote> getDeletionVotes() {
        return deletionVotesByBackupId;
    }

    public Map<String, HoldRecord> listUnconfirmedHoldRecords() {
        Map<String, HoldRecord> records =
                removedHoldRecords == null ? new TreeMap<>() : new TreeMap<>(removedHoldRecords);
        unconfirmedHoldIds.forEach(backupId -> records.merge(
                backupId, requireNonNull(backups.get(backupId)).label().holdRecord(), HoldRecord::mergeWith));
        return records;
    }

    public boolean wasLastHoldRequestForAllCopies(String backupId) {
        return holdSourcesByBackupId.get(backupId) == HoldSource.ALL_COPIES_REQUEST;
    }

    /** A copy follows each hold or unhold that is new to it, except that it keeps a hold that was requested for it alone. */
    public Backup computeMergedLabel(Backup label, HoldRecord peerRecord) {
        HoldRecord known = label.holdRecord();
        HoldRecord merged = known.mergeWith(peerRecord);
        // Before 0.4.0, a copy with a hold or an unhold of its own followed no request for all copies.
        boolean followsRecord = !merged.versions().equals(known.versions())
                && (merged.hasOnlyConvertedChanges()
                        ? holdSourcesByBackupId.get(label.id()) == HoldSource.PEER
                        : !hasOwnHold(label));
        return label.withHolds(followsRecord ? merged.hasUnreleasedHold() : label.held(), merged);
    }

    void mergeHoldRecord(String backupId, HoldRecord peerRecord) {
        StoredBackup backup = requireNonNull(backups.get(backupId));
        backups.put(backupId, backup.withLabel(computeMergedLabel(backup.label(), peerRecord)));
        if (!hasOwnHold(backup.label())) {
            inheritHoldFromPeer(backupId);
        }
    }

    /** Call it when the peer has lost state. */
    void resendHoldRecords() {
        backups.values().stream()
                .map(StoredBackup::label)
                .filter(label -> !label.holdRecord().equals(HoldRecord.NONE))
                .forEach(label -> unconfirmedHoldIds.add(label.id()));
    }

    private boolean hasOwnHold(Backup label) {
        return label.held() && !holdSourcesByBackupId.containsKey(label.id());
    }

    private void changeHoldRecord(String backupId, UnaryOperator<HoldRecord> change) {
        backups.computeIfPresent(
                backupId,
                (_, backup) -> backup.withLabel(backup.label()
                        .withHolds(
                                backup.label().held(),
                                change.apply(backup.label().holdRecord()))));
    }

    private void shareHoldRecord(String backupId, HoldRecord holdRecord) {
        changeHoldRecord(backupId, _ -> holdRecord);
        unconfirmedHoldIds.add(backupId);
    }

    private void confirmHoldRecord(String backupId) {
        unconfirmedHoldIds.remove(backupId);
        if (removedHoldRecords != null) {
            removedHoldRecords.remove(backupId);
        }
    }

    private void applyHoldRequest(GroupCommand.SetHold hold) {
        StoredBackup backup = backups.get(hold.backupId());
        boolean keepsOwnHold = clock.hasSecondLevel() && hold.held() && backup != null && hasOwnHold(backup.label());
        setHold(hold.backupId(), hold.held());
        if (hold.allCopies() && !keepsOwnHold) {
            holdSourcesByBackupId.put(hold.backupId(), HoldSource.ALL_COPIES_REQUEST);
        } else {
            holdSourcesByBackupId.remove(hold.backupId());
        }
        if (hold.holdRecord() != null) {
            shareHoldRecord(hold.backupId(), hold.holdRecord());
        }
    }

    void inheritHoldFromPeer(String backupId) {
        holdSourcesByBackupId.put(backupId, HoldSource.PEER);
    }

    void recordGroupDeletion(Layout liveLayout) {
        backups.replaceAll((backupId, backup) -> {
            StoredBackup ended = backup.withGroupEnd(liveLayout);
            if (clock.hasSecondLevel() && ended.awaitsDeletion() && !backup.awaitsDeletion()) {
                purgedPointIds = requireNonNullElseGet(purgedPointIds, TreeSet::new);
                purgedPointIds.add(backupId);
            }
            return ended;
        });
    }

    /** A stand-down may abandon a purge. {@link #recordGroupDeletion} begins it again if the survivor's history has it too. A purge that {@code forkLayout} shows to be in both histories continues. Returns whether any was cancelled. */
    boolean cancelPurges(@Nullable Layout forkLayout) {
        if (purgedPointIds == null) {
            return false;
        }
        List<String> cancelledIds = purgedPointIds.stream()
                .filter(backupId -> !precedesLastDeletion(backups.get(backupId), forkLayout))
                .toList();
        for (String backupId : cancelledIds) {
            backups.computeIfPresent(backupId, (_, point) -> point.withoutDelayedDeletion());
            purgedPointIds.remove(backupId);
        }
        return !cancelledIds.isEmpty();
    }

    /** A layout describes only its last deletion, so {@link #recordGroupDeletion} cannot repeat an earlier one. */
    private static boolean precedesLastDeletion(@Nullable StoredBackup point, @Nullable Layout layout) {
        Backup.DeletedGroup group = point == null ? null : point.label().deletedGroup();
        Layout.Deletion deletion = layout == null ? null : layout.lastDeletion();
        return group != null && deletion != null && group.epoch() <= deletion.previousEpoch();
    }

    private void forgetPurge(String backupId) {
        if (purgedPointIds != null) {
            purgedPointIds.remove(backupId);
        }
    }

    void collectLayerIds(Set<Long> layerIds) {
        for (StoredBackup backup : backups.values()) {
            layerIds.add(backup.layerId());
            layerIds.add(backup.forkLayerId());
        }
    }

    void addBackup(StoredBackup backup) {
        // Each delta brings a new object for an unchanged layout.
        Layout layout = backups.values().stream()
                .map(StoredBackup::layout)
                .filter(backup.layout()::equals)
                .findFirst()
                .orElse(backup.layout());
        backups.put(backup.label().id(), backup.withLayout(layout));
    }

    /** {@code fork} has arrived after its backup, which may have been deleted since. */
    void addFork(StoredBackup fork) {
        var description = new Backup.Fork(
                fork.layout().spec(), fork.layout().diskNames(), fork.label().lineage());
        backups.computeIfPresent(
                Names.removeForkSuffix(fork.label().id()),
                (_, backup) -> backup.withForkLayer(fork.layerId()).withFork(description));
    }

    void addClone(Clone clone) {
        clonesByRequestId.put(clone.requestId(), clone);
    }

    void apply(GroupCommand.BackupCommand command, RequestTable requests) {
        switch (command) {
            case GroupCommand.RecordCloneCreation(RequestTable.Entry request) -> {
                requests.putEntry(request);
                recordCloneCreation(request.requestId(), request.hasActed());
            }
            case GroupCommand.RetainDisk(Clone clone) -> addClone(clone);
            case GroupCommand.EndClone(String requestId) -> removeClone(requestId);
            case GroupCommand.SetHold hold -> {
                requests.putEntry(hold.request());
                applyHoldRequest(hold);
            }
            case GroupCommand.LockBackup(RequestTable.Entry request, String backupId, HoldRecord holdRecord) -> {
                requests.putEntry(request);
                shareHoldRecord(backupId, holdRecord);
            }
            case GroupCommand.MergeHoldRecord merge -> mergeHoldRecord(merge.backupId(), merge.holdRecord());
            case GroupCommand.ShareHold(String backupId, HoldRecord holdRecord) ->
                shareHoldRecord(backupId, holdRecord);
            case GroupCommand.ConfirmHoldRecords(List<String> backupIds) -> backupIds.forEach(this::confirmHoldRecord);
            case GroupCommand.SetDeletionVote change ->
                deletionVotesByBackupId.compute(change.backupId(), (_, _) -> change.vote());
            case GroupCommand.ExpirePoints(List<String> backupIds) -> backupIds.forEach(this::removeBackup);
            case GroupCommand.ThinPoints thinning -> {
                thinning.backupIds().forEach(this::removeBackup);
                clock.recordShortage(thinning.keptIds());
            }
            case GroupCommand.EndDeletionNotices(List<String> backupIds) ->
                backupIds.forEach(requireNonNull(deletionNotices)::remove);
            case GroupCommand.DeleteBackup(RequestTable.Entry request, String backupId, DeletionNotice notice) -> {
                requests.putEntry(request);
                if (notice != null) {
                    deletionNotices = requireNonNullElseGet(deletionNotices, LinkedHashMap::new);
                    deletionNotices.put(backupId, notice);
                }
                StoredBackup backup = backups.get(backupId);
                if (backup != null && backup.isScheduled()) {
                    backups.put(backupId, backup.withDelayedDeletion());
                    forgetPurge(backupId);
                } else {
                    removeBackup(backupId);
                }
            }
            case GroupCommand.SetReaderClaim claim -> {
                readerClaims = getReaderClaims();
                readerClaims.setClaim(claim);
            }
            case GroupCommand.ExpireBackup expiry -> removeBackup(expiry.backupId());
            case GroupCommand.PinBackup(Pin pin) -> pinsByRequestId.put(pin.requestId(), pin);
            case GroupCommand.UnpinBackup(String requestId) -> pinsByRequestId.remove(requestId);
            case GroupCommand.SetRetention(String backupId, long retentionMillis) ->
                retentionMillisByBackupId.put(backupId, retentionMillis);
            case GroupCommand.RecordLostRanges(String backupId, List<LostRange> ranges) ->
                backups.computeIfPresent(
                        Names.removeForkSuffix(backupId),
                        (_, backup) -> Names.isForkId(backupId)
                                ? backup.withLabel(backup.label().withForkLostRanges(ranges))
                                : backup.withLostRanges(ranges));
            case GroupCommand.RecordFork(String backupId, Backup.Fork fork) ->
                backups.computeIfPresent(backupId, (_, backup) -> backup.withFork(fork));
            case GroupCommand.ResetComparison(String backupId) ->
                backups.computeIfPresent(
                        backupId,
                        (_, backup) -> backup.withForkLayer(Layers.EMPTY).withSizes(0, null));
            case GroupCommand.RecordComparison(String backupId, long divergedBytes, long differingBytes) ->
                backups.computeIfPresent(backupId, (_, backup) -> backup.withSizes(divergedBytes, differingBytes));
        }
    }

    void setHold(String backupId, boolean held) {
        backups.computeIfPresent(backupId, (_, backup) -> backup.withHold(held));
    }

    private void removeBackup(String backupId) {
        holdSourcesByBackupId.remove(backupId);
        StoredBackup backup = backups.remove(backupId);
        retentionMillisByBackupId.remove(backupId);
        if (unconfirmedHoldIds.remove(backupId) && backup != null && clock.hasSecondLevel()) {
            removedHoldRecords = requireNonNullElseGet(removedHoldRecords, TreeMap::new);
            removedHoldRecords.merge(backupId, backup.label().holdRecord(), HoldRecord::mergeWith);
        }
        deletionVotesByBackupId.remove(backupId);
        getReaderClaims().removeClaims(backupId);
        forgetPurge(backupId);
        if (localPointIds != null) {
            localPointIds.remove(backupId);
        }
    }

    private void recordCloneCreation(String requestId, boolean created) {
        if (created) {
            clonesByRequestId.computeIfPresent(
                    requestId,
                    (_, clone) -> new Clone(
                            requestId,
                            clone.backupId(),
                            clone.groupName(),
                            clone.startServers(),
                            true,
                            clone.force(),
                            false));
        } else {
            removeClone(requestId);
        }
    }

    private void removeClone(String requestId) {
        Clone clone = clonesByRequestId.remove(requestId);
        if (clone != null) {
            backups.computeIfPresent(
                    clone.backupId(), (_, backup) -> backup.label().cause() == Backup.Cause.DRILL ? null : backup);
        }
    }
}
