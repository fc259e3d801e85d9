package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.Refusal;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.SpaceOverhead;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.state.BackupCopies;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StateSize;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.CopyCapacity;
import dev.custody.mirror.CopyOffer;
import dev.custody.mirror.CopyProgress;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.FeatureLevels;
import dev.custody.model.LostRange;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers a group's queued backups to the peer, one at a time, and plans the delta that each answer calls for. Offers and
 * answers travel in the custody reports, so a new primary in either region continues from its log.
 */
public final class CopyQueue {
    /** Part of the message of a copy that does not fit. Its result has no reason, which would mark it as having acted. */
    public static final String NO_SPACE_PHRASE = "no space for backup";

    private static final Logger LOG = LoggerFactory.getLogger(CopyQueue.class);

    /** The peer's log and rewrites of a copy's chunks take space until its next checkpoints. */
    private static final long SHORTAGE_TIMEOUT_MILLIS = 5_000;

    /** A smaller copy then overtakes a partly staged automatic one, whose staged data the peer discards. */
    private static final long STAGED_SHORTAGE_TIMEOUT_MILLIS = 60_000;

    /** A point's copy that is refused for this long yields to the other points. */
    private static final long POINT_DEFERRAL_MILLIS = 60_000;

    private record Shortage(UUID copyId, long startMillis) {}

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final BranchBudget budget;
    private final TransferSlot slot;

    /** An automatic copy waits for as long as the peer has no room, and an operator's copy then overtakes it. */
    private boolean isAutomaticCopyRefused;

    /** The backup whose automatic copy goes before a larger one, for which the peer has no space. */
    private @Nullable String overtakingBackupId;

    /** Counted only after a refusal, because that reads indexes. An estimate includes overwritten blocks. */
    private final Map<UUID, Long> countedBytesByCopyId = new HashMap<>();

    /** The copies whose entry there is only an estimate, because their count runs in the background. */
    private final Set<UUID> countingCopyIds = new HashSet<>();

    /** A seal's copy waits for the job's other stand-downs. An offer is never withdrawn, which would discard its progress. */
    private boolean isOfferDeferred;

    /** The peer's first report of no space for an operator's copy since {@link #stagedAddress} last changed. */
    private @Nullable Shortage shortage;

    private long stagedAddress;

    /** The points whose copies have yielded to other points, in the order of their latest refusal. */
    private final List<String> deferredIds = new ArrayList<>();

    public CopyQueue(PrimaryContext context, PeerChannel channel, TransferScheduler transfers, BranchBudget budget) {
        this.context = context;
        this.channel = channel;
        this.budget = budget;
        this.slot = new TransferSlot(transfers, channel);
    }

    /**
     * A deletion cannot recall the chunks that are in flight, and the peer would keep its branch of the backup's history
     * as a backup of its own.
     */
    public @Nullable Refusal checkNoCopyInProgress(String backupId, @Nullable PeerReport peerReport) {
        List<UUID> formerBranchIds =
                peerReport == null ? List.of() : peerReport.branch().formerBranchIds();
        GroupState state = context.getProposed();
        PeerRecord peer = state.getCustody().peer();
        boolean isInProgress = state.getCopies().listOutgoing(backupId).stream()
                .anyMatch(copy -> !copy.isAutomatic()
                        || (copy.equals(findCurrentCopy()) && !isAutomaticCopyRefused)
                        || !Collections.disjoint(copy.history().listSnapshotIds(), formerBranchIds)
                        || (peer != null && copy.history().findSnapshot(peer.branchSnapshotId()) != null));
        StoredBackup backup = state.findBackup(backupId);
        boolean isBeingMirrored = backup != null
                && state.getPoints().awaitsDelta(backup)
                && !state.getCustody().isSplit()
                && !state.isMirrorSuspended();
        return isInProgress || isBeingMirrored
                ? context.getRules()
                        .refuse(
                                RefusalReason.COPY_IN_PROGRESS,
                                "backup " + backupId
                                        + " is still being copied to {peer}. Next: repeat this command later, or delete only this copy with --region {local}, after which {peer} keeps what has arrived of a split as a peer_branch backup")
                : null;
    }

    public void copyBackup(
            AttemptRun run,
            String backupId,
            @Nullable String restoreRequestId,
            @Nullable PeerReport peerReport,
            BackupReply.@Nullable CopyStatus peerCopy) {
        if (!run.refuseIfPresent(new ChangeRules(context).checkBackupCopy(channel.findReachablePeer() != null), null)) {
            long epoch = context.getProposed().getCustody().current().epoch();
            String message = "copying backup %s to %s"
                    .formatted(backupId, context.getRegions().peerRegion());
            BackupCopies.SealedHistory history =
                    context.getProposed().getCopies().findHistory(backupId);
            if (run.attempt().dryRun()) {
                GroupReply.Command reply =
                        predictReply(backupId, peerReport, peerCopy, CommandResults.createDone(message, epoch));
                context.publish(() -> run.respond().accept(reply));
            } else {
                run.finish(
                        CommandResults.createRunning(message, epoch),
                        entry -> new GroupCommand.BeginOutgoingCopy(
                                entry, createCopy(entry.requestId(), backupId, history, restoreRequestId)));
            }
        }
    }

    /** A copy that the peer stores already is kept, with or without lost blocks. */
    private GroupReply.Command predictReply(
            String backupId,
            @Nullable PeerReport peerReport,
            BackupReply.@Nullable CopyStatus peerCopy,
            CommandResult success) {
        if (peerCopy != null && peerCopy.kept()) {
            return new GroupReply.Command(success);
        }
        boolean isDamagedInPeer = peerCopy != null && peerCopy.damaged();
        boolean hasLostBlocks = isDamagedInPeer
                || !requireNonNull(context.getProposed().findBackup(backupId))
                        .label()
                        .lostRanges()
                        .isEmpty();
        String message = "the copy of backup %1$s in %2$s would have lost blocks. Next: custody backup verify %1$s"
                .formatted(backupId, context.getRegions().peerRegion());
        CommandResult result = hasLostBlocks
                ? new CommandResult(Outcome.FAILED, RefusalReason.BLOCKS_LOST, message, success.epoch(), null, null)
                : success;
        return peerReport == null || peerCopy == null
                ? new GroupReply.Command(result)
                : checkCapacity(backupId, peerReport, peerCopy.capacity(), result);
    }

    /** The peer checks its limits only before a copy begins, and has already stored a part of one that has begun. */
    private GroupReply.Command checkCapacity(
            String backupId, PeerReport peerReport, @Nullable CopyCapacity capacity, CommandResult result) {
        GroupState state = context.getCommitted();
        StoredBackup backup = state.findBackup(backupId);
        if (backup == null || capacity == null) {
            return new GroupReply.Command(result);
        }
        if (capacity.availableBytes() <= 0) {
            return new GroupReply.Command(describeRefusal(backupId, CopyProgress.State.NO_SPACE));
        }
        CopyProgress progress = peerReport.branch().progress();
        if (progress != null
                && progress.state() == CopyProgress.State.STAGING
                && state.getCopies().listOutgoing(backupId).stream()
                        .anyMatch(copy -> copy.copyId().equals(progress.copyId()))) {
            return new GroupReply.Command(result);
        }
        if (StateSize.measureSpec(backup.layout().spec()) > capacity.maxSpecBytes()) {
            return new GroupReply.Command(describeRefusal(backupId, CopyProgress.State.LIMIT_EXCEEDED));
        }
        long baseLayerId =
                chooseBase(state, state.getCopies().findHistory(backupId)).layerId();
        long requiredBytes = SpaceOverhead.addOverhead(countDataBytes(baseLayerId, backup));
        String message =
                "%s may have %s %s, which needs up to %d bytes. It has %d available, before the job's other copies. Next: free space there"
                        .formatted(
                                context.getRegions().peerRegion(),
                                NO_SPACE_PHRASE,
                                backupId,
                                requiredBytes,
                                capacity.availableBytes());
        var shortageResult = new CommandResult(Outcome.FAILED, null, message, result.epoch(), null, null);
        return requiredBytes > capacity.availableBytes()
                ? new GroupReply.Command(shortageResult)
                : new GroupReply.Command(
                        result,
                        new GroupReply.SpaceDemand(
                                requiredBytes, capacity.availableBytes(), capacity.nodeNames(), shortageResult));
    }

    /** Ends the copies of a backup that is about to be deleted. */
    public void cancelCopies(String backupId) {
        for (BackupCopies.Outgoing copy : context.getProposed().getCopies().listOutgoing(backupId)) {
            finishCopy(
                    copy,
                    Outcome.FAILED,
                    null,
                    "backup %s was deleted before its copy was complete".formatted(backupId));
        }
    }

    public List<String> listDeferredIds() {
        return Collections.unmodifiableList(deferredIds);
    }

    /** Call it before a seal is proposed. */
    public void deferNextOffer() {
        isOfferDeferred |= context.getCommitted().getCopies().listOutgoing().isEmpty();
    }

    public @Nullable CopyOffer buildOffer() {
        BackupCopies.Outgoing copy = findCurrentCopy();
        if (copy == null || isOfferDeferred) {
            return null;
        }
        StoredBackup backup = getBackup(copy);
        Long countedBytes = countedBytesByCopyId.get(copy.copyId());
        return new CopyOffer(
                copy.copyId(),
                copy.baseSnapshotId(),
                backup.label().withChangeList(classifyChangeList(copy, backup)),
                backup.layout(),
                copy.history().listSnapshotIds(),
                copy.history().reseeded(),
                copy.isAutomatic(),
                countedBytes != null
                        ? countedBytes
                        : ChangeSize.estimateChanges(context.getLayers(), copy.baseLayerId(), backup.layerId())
                                .dataBytes(),
                copy.restoreRequestId());
    }

    public void advance(long nowMillis, @Nullable PeerReport report) {
        isOfferDeferred &= budget.isStandDownRunning();
        BackupCopies.Outgoing copy = findCurrentCopy();
        CopyProgress progress = report == null ? null : report.branch().progress();
        String peerNode = channel.findReachablePeer();
        // An uncommitted entry that changes the copy may release its layers.
        if (copy == null
                || report == null
                || progress == null
                || peerNode == null
                || !progress.copyId().equals(copy.copyId())
                || !isUnchanged(copy)) {
            slot.closeTransfer();
            return;
        }
        switch (progress.state()) {
            case STAGING -> sendDelta(copy, planBackupDelta(copy, peerNode), progress.stagedAddress());
            case STAGING_FORK -> sendDelta(copy, planForkDelta(copy, peerNode), progress.stagedAddress());
            case AWAITING_BRANCH -> sendBranchDelta(copy, report, peerNode);
            case COMPLETE, DELETED -> completeCopy(copy, progress);
            case UNUSABLE_BASE -> changeBase(copy);
            case NO_SPACE, LIMIT_EXCEEDED -> handleRefusal(copy, progress, nowMillis);
            case AWAITING_COMPARISON -> slot.closeTransfer();
        }
        DeltaTransfer transfer = slot.findTransfer();
        if (transfer != null) {
            boolean isPaused = budget.pausesTransfer(transfer.getRemainingBytes()) && findRequestedCopy() == null;
            slot.advance(nowMillis, computePrecedence(copy), isPaused);
        }
    }

    public void handleFeedback(ChunkFeedback feedback) {
        slot.handleFeedback(feedback);
    }

    public void closeTransfer() {
        slot.closeTransfer();
    }

    /**
     * Returns what the receiver can list by comparing its copy with the base. A base that descends from the backup, as
     * after its restore, shares the backup's own writes. A backup without a fork lists all its data in either region.
     */
    private Backup.ChangeList classifyChangeList(BackupCopies.Outgoing copy, StoredBackup backup) {
        Backup.ChangeList own = backup.withKnownChangeList(
                        context.getCommitted().getRequests())
                .label()
                .resolveChangeList();
        long forkLayerId = backup.withValidComparison().forkLayerId();
        if (forkLayerId == Layers.EMPTY) {
            return own == Backup.ChangeList.EXACT ? own : Backup.ChangeList.WHOLE_DISKS;
        }
        return own != Backup.ChangeList.WHOLE_DISKS
                        && backup.label().replacedBy() == null
                        && copy.baseLayerId() != Layers.EMPTY
                        && context.getLayers().includesChanges(copy.baseLayerId(), forkLayerId, backup.layerId())
                ? Backup.ChangeList.SUPERSET
                : Backup.ChangeList.WHOLE_DISKS;
    }

    private DeltaTransfer.Plan planBackupDelta(BackupCopies.Outgoing copy, String peerNode) {
        return planDelta(
                Delta.identifyBackupCopy(copy.baseSnapshotId(), copy.copyId()),
                copy.baseLayerId(),
                getBackup(copy).layerId(),
                peerNode);
    }

    private DeltaTransfer.Plan planForkDelta(BackupCopies.Outgoing copy, String peerNode) {
        StoredBackup backup = getBackup(copy);
        return planDelta(
                Delta.identifyBackupCopy(copy.copyId(), CopyOffer.deriveForkCopyId(copy.copyId())),
                backup.layerId(),
                backup.forkLayerId(),
                peerNode);
    }

    private DeltaTransfer.Plan planDelta(Delta delta, long baseLayerId, long targetLayerId, String peerNode) {
        var target = new Snapshot(delta.targetId(), delta.baseId(), 0, 0, null);
        return new DeltaTransfer.Plan(context.getGroupId(), delta, baseLayerId, targetLayerId, target, peerNode);
    }

    private void sendDelta(BackupCopies.Outgoing copy, DeltaTransfer.Plan plan, long startAddress) {
        isAutomaticCopyRefused &= !copy.isAutomatic();
        if (startAddress != stagedAddress) {
            stagedAddress = startAddress;
            shortage = null;
        }
        if (!isSending(plan)) {
            slot.startTransfer(
                    plan, startAddress, computePrecedence(copy), context.getLayersForStoredCopy(), this::reportDamage);
        }
    }

    /** The delta has the epoch of the sealed history, so a peer that has become standby never commits it. */
    private void sendBranchDelta(BackupCopies.Outgoing copy, PeerReport report, String peerNode) {
        Retained base = copy.history().findSnapshot(report.record().branchSnapshotId());
        Retained target = copy.history().findSnapshot(report.stagedTargetId());
        if (base == null || target == null) {
            slot.closeTransfer();
            return;
        }
        var plan = DeltaTransfer.Plan.connectSnapshots(
                context.getGroupId(), getBackup(copy).label().epoch(), base, target, peerNode);
        if (!isSending(plan)) {
            slot.startTransfer(
                            plan,
                            report.stagedAddress(),
                            computePrecedence(copy),
                            context.getLayers(),
                            this::reportDamage)
                    .deductStagedBytes(report.stagedBytes());
        } else if (requireNonNull(slot.findTransfer()).isBlockedByDamage()) {
            // Only the backup's own delta records lost blocks in the label.
            replaceCopy(createCopy(
                    copy.requestId(),
                    copy.backupId(),
                    copy.history().withoutSnapshot(target),
                    copy.restoreRequestId()));
        }
    }

    private boolean isSending(DeltaTransfer.Plan plan) {
        DeltaTransfer transfer = slot.findTransfer();
        return transfer != null && transfer.getPlan().equals(plan);
    }

    private boolean reportDamage(CorruptDataException damage) {
        return context.getLog().reportDamage(damage);
    }

    private Precedence computePrecedence(BackupCopies.Outgoing copy) {
        return Precedence.createBackground(getBackup(copy).layout().spec().priority());
    }

    private void changeBase(BackupCopies.Outgoing copy) {
        slot.closeTransfer();
        if (!chooseBase(context.getProposed(), copy.history()).snapshot().id().equals(copy.baseSnapshotId())) {
            replaceCopy(createCopy(copy.requestId(), copy.backupId(), copy.history(), copy.restoreRequestId()));
        }
    }

    private void replaceCopy(BackupCopies.Outgoing replacement) {
        slot.closeTransfer();
        context.propose(new GroupCommand.RebaseOutgoingCopy(replacement));
    }

    private void handleRefusal(BackupCopies.Outgoing copy, CopyProgress progress, long nowMillis) {
        CopyProgress.State state = progress.state();
        if (copy.isAutomatic()) {
            if (!isAutomaticCopyRefused) {
                LOG.info(
                        "group={}: the second copy of backup={} waits; the peer reports state={}",
                        context.getGroupName(),
                        copy.backupId(),
                        state);
            }
            isAutomaticCopyRefused = true;
            slot.closeTransfer();
            if (progress.stagedAddress() == 0 && mayDeferPoint(copy, nowMillis)) {
                deferPoint(copy.backupId());
            } else if (state == CopyProgress.State.NO_SPACE && progress.stagedAddress() == 0) {
                selectSmallestCopy(_ -> true);
            } else if (state == CopyProgress.State.NO_SPACE
                    && measureShortageMillis(copy, nowMillis) >= STAGED_SHORTAGE_TIMEOUT_MILLIS) {
                // Recovery points recur, so they could restart a staged copy indefinitely.
                selectSmallestCopy(other ->
                        other.equals(copy) || !getBackup(other).label().cause().isRecoveryPoint());
            }
        } else if (state == CopyProgress.State.NO_SPACE
                && measureShortageMillis(copy, nowMillis) < SHORTAGE_TIMEOUT_MILLIS) {
            slot.closeTransfer();
        } else {
            CommandResult result = describeRefusal(copy.backupId(), state);
            finishCopy(copy, result.outcome(), result.reason(), result.message());
        }
    }

    /** Only one point is queued at a time, so a refused one would block all the others. */
    private boolean mayDeferPoint(BackupCopies.Outgoing copy, long nowMillis) {
        return getBackup(copy).label().cause().isRecoveryPoint()
                && measureShortageMillis(copy, nowMillis) >= POINT_DEFERRAL_MILLIS
                && context.getRegions().featureLevel() >= FeatureLevels.SECOND
                && context.getProposed().getPoints().findNextUncopied(deferredIds) != null;
    }

    private void deferPoint(String backupId) {
        deferredIds.removeIf(deferredId ->
                deferredId.equals(backupId) || context.getProposed().findBackup(deferredId) == null);
        deferredIds.add(backupId);
        isAutomaticCopyRefused = false;
        context.propose(new GroupCommand.DeferPointCopy(backupId));
    }

    /** Counts the data of one automatic copy per call, and selects the smallest once all are counted. */
    private void selectSmallestCopy(Predicate<BackupCopies.Outgoing> isCandidate) {
        List<BackupCopies.Outgoing> copies = context.getCommitted().getCopies().listOutgoing().stream()
                .filter(isCandidate.and(BackupCopies.Outgoing::isAutomatic))
                .toList();
        countedBytesByCopyId
                .keySet()
                .retainAll(copies.stream().map(BackupCopies.Outgoing::copyId).collect(Collectors.toSet()));
        countingCopyIds.retainAll(countedBytesByCopyId.keySet());
        String smallestBackupId = null;
        long minBytes = Long.MAX_VALUE;
        for (BackupCopies.Outgoing copy : copies) {
            Long countedBytes = countedBytesByCopyId.get(copy.copyId());
            if (countedBytes == null) {
                recordCount(copy);
                return;
            }
            if (countingCopyIds.remove(copy.copyId())) {
                countedBytes = recordCount(copy);
            }
            if (countedBytes < minBytes) {
                minBytes = countedBytes;
                smallestBackupId = copy.backupId();
            }
        }
        overtakingBackupId = smallestBackupId;
    }

    private long recordCount(BackupCopies.Outgoing copy) {
        StoredBackup backup = getBackup(copy);
        long dataBytes = countDataBytes(copy.baseLayerId(), backup);
        countedBytesByCopyId.put(copy.copyId(), dataBytes);
        if (context.getChangeSizes().isCounting(copy.baseLayerId(), backup.layerId(), backup.layout())) {
            countingCopyIds.add(copy.copyId());
        }
        return dataBytes;
    }

    private long countDataBytes(long baseLayerId, StoredBackup backup) {
        return context.getChangeSizes()
                .countChanges(baseLayerId, backup.layerId(), backup.layout())
                .dataBytes();
    }

    private long measureShortageMillis(BackupCopies.Outgoing copy, long nowMillis) {
        if (shortage == null || !shortage.copyId().equals(copy.copyId())) {
            shortage = new Shortage(copy.copyId(), nowMillis);
        }
        return nowMillis - shortage.startMillis();
    }

    /** {@code state} is {@code NO_SPACE} or {@code LIMIT_EXCEEDED}. */
    private CommandResult describeRefusal(String backupId, CopyProgress.State state) {
        String peerRegion = context.getRegions().peerRegion();
        long epoch = context.getProposed().getCustody().current().epoch();
        if (state == CopyProgress.State.NO_SPACE) {
            String message = "%s has %s %s. Next: free space there, and repeat the command with a new request ID"
                    .formatted(peerRegion, NO_SPACE_PHRASE, backupId);
            return new CommandResult(Outcome.FAILED, null, message, epoch, null, null);
        }
        String message =
                "%s has reached a limit on backups or their specs, and cannot store backup %s. Next: delete backups there, and repeat this command"
                        .formatted(peerRegion, backupId);
        return new CommandResult(Outcome.REFUSED, RefusalReason.LIMIT_EXCEEDED, message, epoch, null, null);
    }

    private void completeCopy(BackupCopies.Outgoing copy, CopyProgress progress) {
        slot.completeTransfer();
        Backup label = requireNonNull(context.getProposed().findBackup(copy.backupId()))
                .label();
        if (!progress.holdRecord().includesRecord(label.holdRecord())) {
            channel.verifyContact();
            return;
        }
        // The automatic copy that this one has overtaken would bring the backup back after its deletion.
        context.getProposed().getCopies().listOutgoing(copy.backupId()).stream()
                .filter(other -> other.isAutomatic() && !other.equals(copy))
                .forEach(other -> context.propose(new GroupCommand.EndAutomaticCopy(other.backupId())));
        if (!copy.isAutomatic()) {
            new BackupRetention(context).postponeExpiry(copy.backupId());
        }
        List<LostRange> lostRanges = progress.lostRanges();
        String message = "backup %s is stored in %s too"
                .formatted(copy.backupId(), context.getRegions().peerRegion());
        if (progress.state() == CopyProgress.State.DELETED) {
            finishCopy(
                    copy,
                    Outcome.FAILED,
                    null,
                    "backup %s was copied, and then deleted in %s"
                            .formatted(copy.backupId(), context.getRegions().peerRegion()));
        } else if (lostRanges.isEmpty()) {
            finishCopy(copy, Outcome.DONE, null, message);
        } else {
            finishCopy(
                    copy,
                    Outcome.FAILED,
                    RefusalReason.BLOCKS_LOST,
                    "%s, except for the lost %s. Next: custody backup verify %s"
                            .formatted(message, LostRange.abbreviateRanges(lostRanges), copy.backupId()));
        }
    }

    private void finishCopy(
            BackupCopies.Outgoing copy, Outcome outcome, @Nullable RefusalReason reason, String message) {
        slot.closeTransfer();
        if (copy.isAutomatic()) {
            isAutomaticCopyRefused = false;
            context.propose(new GroupCommand.EndAutomaticCopy(copy.backupId()));
            return;
        }
        GroupState state = context.getProposed();
        var result = new CommandResult(
                outcome, reason, message, state.getCustody().current().epoch(), null, null);
        context.propose(new GroupCommand.EndOutgoingCopy(
                requireNonNull(state.getRequests().findEntry(copy.requestId()))
                        .withResult(result, context.getLoop().getWallClockMillis())));
    }

    private BackupCopies.Outgoing createCopy(
            String requestId, String backupId, BackupCopies.SealedHistory history, @Nullable String restoreRequestId) {
        Retained base = chooseBase(context.getProposed(), history);
        return new BackupCopies.Outgoing(
                requestId,
                backupId,
                context.generateId(),
                base.snapshot().id(),
                base.layerId(),
                history,
                restoreRequestId);
    }

    private static Retained chooseBase(GroupState state, BackupCopies.SealedHistory history) {
        Retained branch = history.findBranchBase(state.getCustody().peer());
        PeerRecord peer = state.getCustody().peer();
        // A standby takes its own snapshot for the fork, which an empty replacement of its peer lacks.
        boolean isPeerEmpty = peer != null && peer.snapshotIds().equals(List.of(Snapshot.INITIAL.id()));
        Retained shared = (branch != null || history.reseeded() || isPeerEmpty) ? branch : state.findLikelyFork();
        return shared != null ? shared : requireNonNull(state.getChain().findBase(Snapshot.INITIAL.id()));
    }

    private BackupCopies.@Nullable Outgoing findCurrentCopy() {
        List<BackupCopies.Outgoing> copies = context.getCommitted().getCopies().listOutgoing();
        BackupCopies.Outgoing requested = isAutomaticCopyRefused ? findRequestedCopy() : null;
        if (requested != null || copies.isEmpty()) {
            return requested;
        }
        return copies.stream()
                .filter(copy -> copy.backupId().equals(overtakingBackupId) && copy.isAutomatic())
                .findFirst()

                // A recovery point delays no other copy.
                .or(() -> copies.stream()
                        .filter(copy -> !copy.isAutomatic()
                                || !getBackup(copy).label().cause().isRecoveryPoint())
                        .findFirst())
                .orElse(copies.getFirst());
    }

    private BackupCopies.@Nullable Outgoing findRequestedCopy() {
        return context.getCommitted().getCopies().listOutgoing().stream()
                .filter(copy -> !copy.isAutomatic())
                .findFirst()
                .orElse(null);
    }

    private boolean isUnchanged(BackupCopies.Outgoing copy) {
        return context.getProposed().getCopies().listOutgoing().stream()
                .anyMatch(proposed -> proposed.copyId().equals(copy.copyId()));
    }

    private StoredBackup getBackup(BackupCopies.Outgoing copy) {
        return requireNonNull(context.getCommitted().findBackup(copy.backupId()));
    }
}
