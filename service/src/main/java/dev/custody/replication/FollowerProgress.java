package dev.custody.replication;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.NodeId;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicationMessage.AppendAck;
import dev.custody.replication.ReplicationMessage.CopyProbe;
import dev.custody.replication.ReplicationMessage.CopyProgress;
import dev.custody.replication.ReplicationMessage.DiscardCopy;
import dev.custody.replication.ReplicationMessage.FollowerMessage;
import dev.custody.replication.ReplicationMessage.PayloadAck;
import dev.custody.replication.ReplicationMessage.RejectSession;
import dev.custody.storage.AddressRange;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A primary's state for one live boot of another replica: a sequence of sessions that send the log or a copy. */
final class FollowerProgress {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerProgress.class);

    /** A shortage that ends within this time is repaired from the log, which is far cheaper than a copy. */
    private static final int DISCARD_INTERVAL_TICKS = 120;

    /** A shorter wait for space, as until the next checkpoint, is no reason to choose another node. */
    private static final int REPORT_DELAY_TICKS = 40;

    /** A group without a second copy waits this long, in which the controller can choose a spare node. */
    private static final int STALLED_DISCARD_DELAY_TICKS = 80;

    /** How often a follower that waits for space is asked how much of an interrupted copy it has stored. */
    private static final int STAGING_PROBE_TICKS = 8;

    /** The pause after a damaged primary has failed to send ranges. */
    private static final int RANGE_RETRY_TICKS = 40;

    /** The least pause after a follower has refused an image. It is also at least four times as long as that attempt. */
    private static final int REFUSED_COPY_RETRY_TICKS = 40;

    /** For this long, a follower whose damage is unknown counts as a source of every range. */
    private static final int FIRST_REPLY_TICKS = 8;

    private static final long NOT_WAITING = -1;

    private final ReplicationContext context;
    private final Primary primary;
    private final GroupStore store;
    private final GroupLog log;
    private final NodeId node;
    private final long startTick;
    private final CatchUpPacer pacer;
    private final RepairMeter meter;
    private long sessionId;
    private @Nullable LogSender logSender;
    private @Nullable CopySender copySender;
    /** The previous session's copy, which retains the entries after its image until they have all been sent. */
    private @Nullable CopySender finishedCopy;

    /** Whether the log after an image was discarded before the follower had received it. */
    private boolean hasOutlastedLog;

    private @Nullable CopyPacer copyPacer;
    private boolean replied;
    private boolean damaged;
    private boolean beyondLogRepair;
    private boolean isReplicaUnusable;
    private boolean hasDiverged;
    private long hintIndex;
    private long reportedIndex;
    private long stagedBytes;
    private long damagedBlockCount;

    /** Empty unless the follower's damage is known to be limited to ranges. */
    private List<AddressRange> damagedRanges = List.of();

    private boolean hasReportedDamageInSession;

    /** Whether a damaged primary is replacing those of the follower's damaged ranges that it has intact. */
    private boolean isReceivingRanges;

    private long nextRangeCopyTick;

    /** See {@link RejectSession#mayHoldLostBlock}. It refers to the last image that has ended. */
    private boolean mayHoldLostBlock;

    private long nextCopyTick;

    /** Changes replace the log only while each round halves it. After that the {@link #pacer} ensures the end. */
    private long maxAvoidedLogBytes = Long.MAX_VALUE;

    private long lastComparisonTick;
    private long waitStartTick = NOT_WAITING;
    private long lastDiscardTick;
    private long lastStagingProbeTick;

    /** The sessions from this one on started during the current wait for space. */
    private long firstWaitSessionId;

    FollowerProgress(ReplicationContext context, Primary primary, NodeId node) {
        this.context = context;
        this.primary = primary;
        this.node = node;
        store = primary.getCopy().getStore();
        log = store.getLog();
        pacer = new CatchUpPacer(log::estimateBytes, log::getLastIndex);
        meter = new RepairMeter(context.loop());
        startTick = context.getTickCount();
        startLogSession(log.getLastIndex());
    }

    NodeId getNode() {
        return node;
    }

    long getAgeTicks() {
        return context.getTickCount() - startTick;
    }

    long getMatchIndex() {
        return logSender == null ? 0 : logSender.getMatchIndex();
    }

    long getAckedConfirmationRound() {
        return logSender == null ? 0 : logSender.getAckedConfirmationRound();
    }

    boolean hasReplied() {
        return replied;
    }

    boolean isDamaged() {
        return damaged;
    }

    /** Returns whether the follower is known to have no range that another replica could use. */
    boolean lacksIntactRanges() {
        return isEmpty() || (damaged && damagedRanges.isEmpty());
    }

    /** Returns whether the follower has applied an entry that the primary's log lacks. */
    boolean hasDiverged() {
        return hasDiverged;
    }

    /** Returns the end of the follower's log by its last reply; 0 before the first, and after a request to discard its copy. */
    long getReportedIndex() {
        return reportedIndex;
    }

    /** Returns whether the follower waits for an image, and has applied no entry that the image would replace. */
    boolean isEmpty() {
        return beyondLogRepair && hintIndex == 0;
    }

    /** A damaged follower is still better than none while the primary's own copy is damaged too. */
    boolean needsCopy() {
        return beyondLogRepair || (damaged && !primary.getCopy().isDamaged()) || isReceivingRanges();
    }

    boolean isReceivingRanges() {
        return isReceivingRanges && hasRepairableRanges();
    }

    /** Starts a copy of the damaged ranges that the damaged primary has intact, and returns whether there are any. */
    boolean tryStartRangeCopy() {
        isReceivingRanges =
                context.getTickCount() >= Math.max(nextRangeCopyTick, nextCopyTick) && hasRepairableRanges();
        // An earlier copy may have found the changes untracked. Those since the member leaves the set are tracked.
        isReplicaUnusable &= !isReceivingRanges;
        return isReceivingRanges;
    }

    /** Returns whether a follower with damaged ranges can catch up from the damaged primary's log, and supply its other ranges. */
    boolean mayRejoinAsSource() {
        return isFirstReplyDue() || (!damagedRanges.isEmpty() && !needsCopy() && waitStartTick == NOT_WAITING);
    }

    private boolean isFirstReplyDue() {
        return !replied && getAgeTicks() < FIRST_REPLY_TICKS;
    }

    /** Returns whether the primary has all of this follower's damage, and more. */
    boolean hasLessDamageThanPrimary() {
        List<AddressRange> primaryRanges = primary.getCopy().listDamagedRanges();
        return !damagedRanges.isEmpty()
                && (primaryRanges == null || (!hasRepairableRanges() && !primaryRanges.equals(damagedRanges)));
    }

    /** Returns whether the follower is marked only in other ranges than {@code ranges}, and can become a member. */
    boolean hasIntactRanges(List<AddressRange> ranges) {
        return (replied || isFirstReplyDue())
                && !beyondLogRepair
                && (logSender == null || !logSender.hasFailed())
                && waitStartTick == NOT_WAITING
                && (!damaged || !damagedRanges.isEmpty())
                && AddressRange.subtractRanges(ranges, damagedRanges).equals(ranges);
    }

    private boolean hasRepairableRanges() {
        List<AddressRange> primaryRanges = primary.getCopy().listKnownRanges();
        return !primaryRanges.isEmpty()
                && !AddressRange.subtractRanges(damagedRanges, primaryRanges).isEmpty();
    }

    /** Returns whether the follower needs entries or blocks that the primary cannot read. */
    boolean isBlockedByDamage() {
        return (logSender != null && logSender.hasFailed()) || (copySender != null && copySender.hasFailed());
    }

    boolean isWaitingForWindow() {
        return logSender != null && logSender.isWaitingForWindow();
    }

    boolean isStalledForSpace() {
        return waitStartTick != NOT_WAITING && context.getTickCount() - waitStartTick >= REPORT_DELAY_TICKS;
    }

    /** Commits wait for a joiner that is close, which could otherwise trail continuous writes forever. */
    boolean isNearlyCaughtUp() {
        return logSender != null && logSender.hasReachedEnd();
    }

    RepairProgress describeRepair() {
        long remainingBytes = needsCopy() ? estimateCopyBytes() : log.estimateBytes(getHeldIndex(), log.getLastIndex());
        return meter.describeProgress(
                node.name(),
                findRepairPhase(),
                copySender == null ? remainingBytes : copySender.estimateRemainingBytes(),
                mayHoldLostBlock && needsCopy());
    }

    private RepairProgress.Phase findRepairPhase() {
        if (waitStartTick != NOT_WAITING) {
            return RepairProgress.Phase.WAITING_FOR_SPACE;
        } else if (copySender != null && copySender.hasStarted()) {
            return RepairProgress.Phase.COPYING;
        }
        return getMatchIndex() > 0 ? RepairProgress.Phase.CATCHING_UP : RepairProgress.Phase.QUEUED;
    }

    long computeMaxCommitIndex() {
        if (copyPacer != null && !isNearlyCaughtUp()) {
            return copyPacer.computeMaxCommitIndex(context.getTickCount());
        }
        return isNearlyCaughtUp() ? getMatchIndex() : pacer.computeMaxCommitIndex();
    }

    /** Returns whether the follower holds every committed entry, and keeps it for as long as this version stands. */
    boolean isAdmissible(int placementVersion) {
        return logSender != null
                && !needsCopy()
                && logSender.getAckedPlacementVersion() == placementVersion
                && logSender.getMatchIndex() >= Math.max(primary.getCommitIndex(), primary.getTermStartIndex());
    }

    void receive(FollowerMessage message) {
        if (waitStartTick != NOT_WAITING
                && message.sessionId() >= firstWaitSessionId
                && message instanceof RejectSession rejection) {
            // This answers probeStaging, which compares no logs, so diverged is false even for a diverged follower.
            stagedBytes = rejection.stagedBytes();
            return;
        }
        if (message.sessionId() != sessionId) {
            return;
        }
        replied = true;
        if (message instanceof RejectSession rejection) {
            handleRejection(rejection);
        } else if (message instanceof AppendAck ack && logSender != null) {
            if (hasReportedDamageInSession && !ack.damaged()) {
                // Only a new session tells the end of the damage from a delayed acknowledgement.
                startLogSession(log.getLastIndex());
                return;
            }
            hasReportedDamageInSession = ack.damaged();
            damaged = ack.damaged();
            mayHoldLostBlock &= damaged;
            damagedBlockCount = ack.damagedBlockCount();
            damagedRanges = ack.damagedRanges();
            long previousIndex = getMatchIndex();
            logSender.recordAck(ack);
            reportedIndex = Math.max(reportedIndex, getMatchIndex());
            if (previousIndex > 0 && !primary.isRequired(node)) {
                recordSentBytes(log.estimateBytes(previousIndex, getMatchIndex()));
            }
        } else if (message instanceof PayloadAck ack && logSender != null) {
            logSender.getPayloads().recordAck(ack);
        } else if (message instanceof CopyProgress progress && copySender != null) {
            recordSentBytes(copySender.recordProgress(progress));
        }
    }

    @Nullable
    LogSender findLogSender() {
        return logSender;
    }

    void sendUpdates() {
        if (logSender != null) {
            logSender.sendUpdates();
        }
    }

    void reconcileState() {
        pacer.recordProgress(context.getTickCount(), isCatchingUp() ? getMatchIndex() : 0, primary.getCommitIndex());
        if (copySender == null
                && !primary.isRequired(node)
                && context.getAvailableBytes(node) < computeRequiredBytes(needsCopy())) {
            isReceivingRanges = false;
            waitForSpace();
            return;
        }
        waitStartTick = NOT_WAITING;
        if (isNearlyCaughtUp() || (copySender != null && copySender.hasFailed())) {
            hasOutlastedLog = false;
            copyPacer = null;
            releaseFinishedCopy();
        }
        if (isReceivingRanges && hasRangeCopyFailed()) {
            // A damaged primary cannot send a full image instead, so the follower rejoins as it is.
            isReceivingRanges = false;
            nextRangeCopyTick = context.getTickCount() + RANGE_RETRY_TICKS;
            startLogSession(log.getLastIndex());
        } else if (copySender != null && mayRejoinAsSource()) {
            // The primary has turned out to be damaged since it started the copy.
            startLogSession(log.getLastIndex());
        } else if (copySender != null) {
            isReplicaUnusable |= copySender.isCancelled();
            if (copySender.isRetryDue() || copySender.isCancelled()) {
                startLogSession(log.getLastIndex());
            } else {
                copySender.probeIfIdle();
            }
        } else if (needsCopy() && !primary.isRequired(node)) {
            // A copy discards the follower's log, so the placement must first stop vouching for it.
            if (context.getTickCount() >= nextCopyTick
                    && (canSendChanges() || !primary.getFollowers().awaitsIntactSource())) {
                startCopy();
            } else if (logSender != null) {
                logSender.probeIfIdle();
            }
        } else if (logSender == null
                || logSender.isBehindRetainedLog()
                || (logSender.hasFailed() && !primary.getCopy().isDamaged())) {
            startLogSession(log.getLastIndex());
        } else if (!tryReplaceLogWithChanges()) {
            logSender.probeIfIdle();
        }
    }

    boolean isIdle() {
        return logSender != null && logSender.isIdle() && finishedCopy == null && !needsCopy();
    }

    void close() {
        endSession();
        releaseFinishedCopy();
    }

    private boolean hasRangeCopyFailed() {
        return copySender == null
                ? !primary.isRequired(node) && !canSendChanges()
                : copySender.hasFailed() || copySender.isCancelled();
    }

    private void recordSentBytes(long byteCount) {
        meter.addBytes(byteCount);
        if (copyPacer != null) {
            copyPacer.recordProgress(context.getTickCount(), byteCount, primary.getCommitIndex());
        }
    }

    private void releaseFinishedCopy() {
        if (finishedCopy != null) {
            finishedCopy.close();
            finishedCopy = null;
        }
    }

    private void endSession() {
        if (logSender != null) {
            logSender.close();
            logSender = null;
        }
        if (copySender != null) {
            copySender.stopSending();
            finishedCopy = copySender;
            copySender = null;
        }
    }

    private void recordEndOfCopy(CopySender sender, RejectSession rejection) {
        mayHoldLostBlock = rejection.mayHoldLostBlock();
        if (mayHoldLostBlock) {
            LOG.warn(
                    "groupId={}: the replica on node={} stays out of sync, because it may have a block intact that its image has lost",
                    primary.getGroupId(),
                    node.name());
            nextCopyTick = context.getTickCount() + Math.max(REFUSED_COPY_RETRY_TICKS, 4 * sender.countSendingTicks());
            copyPacer = null;
            close();
        } else if (sender.hasSentLastChunk()) {
            primary.getLostBlocks().removeRefusals(node);
        }
    }

    private void handleRejection(RejectSession rejection) {
        if (copySender != null) {
            recordEndOfCopy(copySender, rejection);
        }
        long previousIndex = Math.min(rejection.hintIndex(), log.getLastIndex());
        while (previousIndex >= log.getFirstIndex() - 1 && log.getTerm(previousIndex) > rejection.hintTerm()) {
            previousIndex--;
        }
        damaged = rejection.damaged();
        damagedBlockCount = rejection.damagedBlockCount();
        damagedRanges = rejection.damagedRanges();
        isReceivingRanges = false;
        hintIndex = rejection.hintIndex();
        reportedIndex = rejection.hintIndex();
        hasDiverged = rejection.diverged();
        stagedBytes = rejection.stagedBytes();
        isReplicaUnusable =
                rejection.diverged() || (isReplicaUnusable && (copySender == null || !copySender.hasSentLastChunk()));
        beyondLogRepair = rejection.diverged() || previousIndex < log.getFirstIndex() - 1;
        if (beyondLogRepair) {
            CopySender lastCopy = copySender == null ? finishedCopy : copySender;
            hasOutlastedLog |= lastCopy != null && lastCopy.hasSentLastChunk();
            close();
        } else {
            startLogSession(previousIndex);
        }
    }

    private void startLogSession(long previousIndex) {
        endSession();
        hasReportedDamageInSession = false;
        sessionId = primary.createSessionId();
        logSender = new LogSender(context, primary, node, sessionId, previousIndex);
    }

    private boolean isCatchingUp() {
        return getMatchIndex() > 0 && !isNearlyCaughtUp() && !primary.isRequired(node);
    }

    /** Starts a copy if the entries that the follower lacks overwrite each other. */
    private boolean tryReplaceLogWithChanges() {
        if (!isCatchingUp()
                || !canSendChanges()
                || primary.getCopy().isDamaged()
                || lastComparisonTick == context.getTickCount()) {
            return false;
        }
        lastComparisonTick = context.getTickCount();
        long logBytes = store.estimateAvoidableLogBytes(getMatchIndex());
        if (logBytes == 0) {
            return false;
        } else if (logBytes > maxAvoidedLogBytes) {
            // Otherwise another round would start once the catch-up itself had halved the log, and undo its progress.
            maxAvoidedLogBytes = 0;
            return false;
        }
        maxAvoidedLogBytes = logBytes / 2;
        startCopy();
        return true;
    }

    private void startCopy() {
        sessionId = primary.createSessionId();
        // An outdated copy, or an absent member, may hold the range that the primary cannot read.
        boolean skipsDamage = isEmpty() && primary.getFollowers().isEveryMemberDamaged();
        var plan = new CopySender.Plan(
                sessionId, estimateCopyBytes(), canSendChanges(), skipsDamage, isEmpty(), hasOutlastedLog);
        close();
        meter.startCopy(stagedBytes);
        copySender = new CopySender(context, primary, node, plan);
        if (hasOutlastedLog) {
            copyPacer = new CopyPacer(
                    log::estimateBytes, log::getLastIndex, context.getTickCount(), primary.getCommitIndex());
        }
    }

    /** This only sizes a copy. Its export checks the follower's log position. */
    private boolean canSendChanges() {
        return (!damaged || damagedBlockCount > 0)
                && !isReplicaUnusable
                && getHeldIndex() > 0
                && store.getChanges().isTrackedSince(getHeldIndex());
    }

    private long getHeldIndex() {
        return getMatchIndex() > 0 ? getMatchIndex() : hintIndex;
    }

    /** An interrupted copy either continues or is deleted, so its bytes are not needed twice. */
    private long estimateCopyBytes() {
        long damagedBytes = Math.min(damagedBlockCount, store.estimateCopyBytes() / BLOCK_BYTES) * BLOCK_BYTES;
        long byteCount = canSendChanges()
                ? Math.min(
                        store.estimateCopyBytes(), store.getChanges().estimateBytesSince(getHeldIndex()) + damagedBytes)
                : store.estimateCopyBytes();
        return Math.max(0, byteCount - stagedBytes);
    }

    private long computeRequiredBytes(boolean includesCopy) {
        return primary.getFollowers().computeJoinMarginBytes() + (includesCopy ? estimateCopyBytes() : 0);
    }

    /** Ends the session, so that commits no longer wait for the follower. */
    private void waitForSpace() {
        close();
        copyPacer = null;
        sessionId = primary.createSessionId();
        if (waitStartTick == NOT_WAITING) {
            waitStartTick = context.getTickCount();
            lastStagingProbeTick = waitStartTick;
            firstWaitSessionId = sessionId;
            LOG.warn(
                    "groupId={}: the replica on node={} stays out of sync until it has {} bytes available",
                    primary.getGroupId(),
                    node.name(),
                    computeRequiredBytes(needsCopy()));
        } else if (isDiscardDue()) {
            lastDiscardTick = context.getTickCount();
            reportedIndex = 0;
            // Without its copy, the follower needs a full image, however few changes it lacks now.
            long requiredBytes = computeRequiredBytes(false) + Math.max(0, store.estimateCopyBytes() - stagedBytes);
            context.outbox()
                    .send(node, new DiscardCopy(primary.getGroupId(), primary.getTerm(), sessionId, requiredBytes));
        } else if (needsCopy()
                && context.getTickCount() - Math.max(lastStagingProbeTick, lastDiscardTick) >= STAGING_PROBE_TICKS) {
            probeStaging();
        }
    }

    /** The follower rejects the probe of a session that has no copy, and the rejection has its {@code stagedBytes}. */
    private void probeStaging() {
        lastStagingProbeTick = context.getTickCount();
        context.outbox().send(node, new CopyProbe(primary.getGroupId(), primary.getTerm(), sessionId, 0, 1));
    }

    private boolean isDiscardDue() {
        long elapsedTicks = context.getTickCount() - Math.max(waitStartTick, lastDiscardTick);
        if (mayHoldLostBlock) {
            return false;
        }
        return primary.getFollowers().isCopyDispensable(node)
                ? elapsedTicks >= DISCARD_INTERVAL_TICKS
                : elapsedTicks >= STALLED_DISCARD_DELAY_TICKS
                        && primary.getFollowers().getSecondCopySpace().mayDiscardCopy(this);
    }
}
