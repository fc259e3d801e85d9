package dev.custody.replication;

import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendAck;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.replication.ReplicationMessage.CopyProbe;
import dev.custody.replication.ReplicationMessage.DiscardCopy;
import dev.custody.replication.ReplicationMessage.PayloadOffer;
import dev.custody.replication.ReplicationMessage.PayloadProbe;
import dev.custody.replication.ReplicationMessage.PrimaryMessage;
import dev.custody.replication.ReplicationMessage.RejectSession;
import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.Changes;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaImport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the local log equal to that of one term's primary, and applies the entries that are committed. */
final class Follower implements Role {
    /** How long a follower reports the end of its damage, because any one acknowledgement may be lost. */
    private static final int REPAIR_REPORT_TICKS = 20;

    private final ReplicationContext context;
    private final Replica replica;
    private final LocalCopy copy;
    private final GroupLog log;
    private final NodeId primaryNode;
    private final long term;
    private final CoalescedTask ackTask;
    private final CoalescedTask applyTask;
    private final PayloadFetcher payloads;
    private long sessionId;

    /** The local log is known to equal the primary's up to this index. */
    private long matchIndex;

    private long durableMatchIndex;
    private long commitIndex;
    private long confirmationRound;
    private int ackedPlacementVersion;
    private long damageAckTick;
    private long damageReportEndTick;
    private @Nullable CopyReceiver copyReceiver;

    /** Whether this session's import has ended for {@link ReplicaImport#mayHoldLostBlock}. */
    private boolean mayHoldLostBlock;

    Follower(ReplicationContext context, Replica replica, NodeId primaryNode, long sessionId, long matchIndex) {
        this.context = context;
        this.replica = replica;
        this.primaryNode = primaryNode;
        this.sessionId = sessionId;
        this.matchIndex = matchIndex;
        copy = replica.getCopy();
        log = copy.getLog();
        term = copy.getTerm();
        ackedPlacementVersion = replica.getPlacement().version();
        ackTask = new CoalescedTask(context.loop(), this::sendAck);
        applyTask = new CoalescedTask(context.loop(), this::applyEntries);
        payloads = new PayloadFetcher(context, log, copy.getStateMachine(), primaryNode);
    }

    PayloadFetcher getPayloads() {
        return payloads;
    }

    NodeId getPrimaryNode() {
        return primaryNode;
    }

    void receive(PrimaryMessage message) {
        if (message.sessionId() < sessionId) {
            return;
        }
        if (message.sessionId() > sessionId) {
            abortImport();
            payloads.discardAllPayloads();
            sessionId = message.sessionId();
            mayHoldLostBlock = false;
            // An aborted import never resumes within its session, so delayed chunks cannot replace the copy.
            if (message instanceof CopyOffer offer) {
                commitSharedEntries(offer);
                copyReceiver = new CopyReceiver(context, primaryNode, offer, copy, commitIndex, this::installImport);
            } else if (message instanceof DiscardCopy request) {
                discardCopyIfUseful(request.requiredBytes());
                return;
            }
        }
        if (message instanceof AppendEntries append) {
            receiveEntries(append);
        } else if (message instanceof PayloadOffer offer) {
            payloads.receiveOffer(offer);
        } else if (message instanceof PayloadProbe probe) {
            payloads.receiveProbe(probe);
        } else if (copyReceiver == null) {
            rejectSession(log.getLastIndex(), false);
        } else if (message instanceof CopyChunk chunk) {
            copyReceiver.receiveChunk(chunk);
        } else if (message instanceof CopyProbe probe) {
            copyReceiver.receiveProbe(probe);
        } else if (message instanceof CopyOffer offer) {
            copyReceiver.receiveOffer(offer);
        }
    }

    @Override
    public void reconcileState() {
        payloads.reconcileState();
        if (copyReceiver != null && copyReceiver.isAbandoned()) {
            abortImport();
        } else if (copyReceiver != null) {
            copyReceiver.reconcileState();
        }
        // Admission needs an acknowledgement at the current version, and an idle primary sends nothing to answer.
        boolean awaitsAdmission =
                ackedPlacementVersion != replica.getPlacement().version()
                        && !replica.getPlacement().inSync().contains(context.localNode());
        if (copy.isDamaged()) {
            damageReportEndTick = context.getTickCount() + REPAIR_REPORT_TICKS;
        }
        boolean awaitsRepair = reportsDamage() && copyReceiver == null && damageAckTick != context.getTickCount();
        if (awaitsRepair && !copy.isDamaged()) {
            // An entry may have been unreadable.
            applyTask.scheduleRun();
        }
        if (awaitsAdmission) {
            // A member that has left the in-sync set may get no further entries, and may need the space to return.
            payloads.discardAllPayloads();
        }
        if (awaitsAdmission || awaitsRepair) {
            damageAckTick = context.getTickCount();
            ackTask.scheduleRun();
        }
    }

    @Override
    public boolean isIdle() {
        return copyReceiver == null && payloads.isEmpty() && !reportsDamage();
    }

    private boolean reportsDamage() {
        return context.getTickCount() < damageReportEndTick;
    }

    boolean isReceivingImage() {
        return copyReceiver != null;
    }

    void abortImport() {
        if (copyReceiver != null) {
            mayHoldLostBlock = copyReceiver.mayHoldLostBlock();
            copyReceiver.close();
            copyReceiver = null;
        }
    }

    @Override
    public void close() {
        abortImport();
        payloads.discardAllPayloads();
        ackTask.close();
        applyTask.close();
    }

    private void receiveEntries(AppendEntries append) {
        if (!holdsEntry(append.previousIndex(), append.previousTerm())) {
            rejectMismatch(append.previousIndex(), append.previousTerm());
            return;
        }
        matchIndex = Math.max(matchIndex, append.previousIndex());
        Map<Long, Long> payloadSequencesByIndex = new HashMap<>();
        append.references().forEach(reference -> payloadSequencesByIndex.put(reference.index(), reference.sequence()));
        for (LogEntry entry : append.entries()) {
            if (!storeEntry(entry, payloadSequencesByIndex.get(entry.index()), append.commitIndex())) {
                rejectSession(log.getLastIndex(), entry.index() <= copy.getAppliedIndex());
                return;
            }
        }
        payloads.discardPayloadsBefore(append.minPayloadSequence());
        commitIndex = Math.max(commitIndex, Math.min(append.commitIndex(), matchIndex));
        confirmationRound = Math.max(confirmationRound, append.confirmationRound());
        // The primary's commit index is meaningful only from the first entry of its term on.
        if (!copy.isComplete() && matchIndex >= append.commitIndex() && log.getTerm(matchIndex) == term) {
            copy.markComplete();
        }
        if (!append.entries().isEmpty() && !replica.getPlacement().inSync().contains(context.localNode())) {
            // A catch-up's window follows the network, and must not take a slow sync for a queue.
            ackTask.scheduleRun();
        }
        if (append.ackRequested()) {
            acknowledgeAfterSync(matchIndex);
        }
        applyTask.scheduleRun();
    }

    /** Applies the local entries that the primary has applied too. Later ones may be of a term that never committed them. */
    private void commitSharedEntries(CopyOffer offer) {
        for (long index = log.getLastIndex(); index > copy.getAppliedIndex(); index--) {
            if (Changes.containsPosition(offer.termEnds(), new LogPosition(log.getTerm(index), index))) {
                matchIndex = Math.max(matchIndex, index);
                commitIndex = Math.max(commitIndex, index);
                break;
            }
        }
        acknowledgeAfterSync(matchIndex);
    }

    private boolean holdsEntry(long index, long entryTerm) {
        return index <= matchIndex
                || (index >= log.getFirstIndex() - 1 && index <= log.getLastIndex() && log.getTerm(index) == entryTerm);
    }

    /** Returns false if {@code entry} conflicts with an applied entry, or refers to a payload that is not stored. */
    private boolean storeEntry(LogEntry entry, @Nullable Long payloadSequence, long primaryCommitIndex) {
        if (!holdsEntry(entry.index(), entry.term())) {
            if (entry.index() <= copy.getAppliedIndex()) {
                return false;
            }
            LocalPayload payload = payloadSequence == null ? null : payloads.takePayload(payloadSequence);
            if (payloadSequence != null && payload == null) {
                return false;
            }
            if (entry.index() <= log.getLastIndex()) {
                log.truncateAfter(entry.index() - 1);
            }
            if (payload == null) {
                log.append(entry);
            } else {
                entry = payload.appendEntry(entry.term(), entry.index(), entry.command());
            }
            if (entry.term() == term && entry.index() > primaryCommitIndex) {
                copy.getStateMachine().recordUncommittedEntry(entry);
            }
        }
        matchIndex = Math.max(matchIndex, entry.index());
        return true;
    }

    private void rejectMismatch(long previousIndex, long previousTerm) {
        long hintIndex = Math.min(previousIndex - 1, log.getLastIndex());
        while (hintIndex >= copy.getAppliedIndex() && log.getTerm(hintIndex) > previousTerm) {
            hintIndex--;
        }
        boolean diverged = hintIndex < copy.getAppliedIndex();
        rejectSession(diverged ? log.getLastIndex() : hintIndex, diverged);
    }

    private void rejectSession(long hintIndex, boolean diverged) {
        var rejection = new RejectSession(
                replica.getGroupId(),
                term,
                sessionId,
                hintIndex,
                log.getTerm(hintIndex),
                diverged,
                copy.isDamaged(),
                copy.getStore().getStaging().getStagedBytes(),
                copy.countDamagedBlocks(),
                copy.listKnownRanges(),
                mayHoldLostBlock);
        context.outbox().send(primaryNode, rejection);
    }

    private void acknowledgeAfterSync(long index) {
        context.store().sync(replica.getGroupId(), () -> {
            durableMatchIndex = index;
            ackTask.scheduleRun();
            applyTask.scheduleRun();
        });
    }

    private void sendAck() {
        ackedPlacementVersion = replica.getPlacement().version();
        var ack = new AppendAck(
                replica.getGroupId(),
                term,
                sessionId,
                durableMatchIndex,
                commitIndex,
                confirmationRound,
                ackedPlacementVersion,
                copy.isDamaged(),
                matchIndex,
                copy.countDamagedBlocks(),
                copy.listKnownRanges());
        context.outbox().send(primaryNode, ack);
    }

    private void applyEntries() {
        copy.applyEntries(Math.min(commitIndex, durableMatchIndex), () -> {}, applyTask::scheduleRun);
    }

    private void discardCopyIfUseful(long requiredBytes) {
        long missingBytes = requiredBytes - context.store().getAvailableBytes();
        if (missingBytes > 0 && missingBytes <= copy.getStore().estimateCopyBytes()) {
            replica.discardCopy(primaryNode, sessionId);
        }
    }

    private void installImport(ReplicaImport replicaImport) {
        Follower successor = replica.installImport(replicaImport, primaryNode, sessionId);
        successor.rejectSession(successor.matchIndex, false);
    }
}
