package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicationMessage.FollowerMessage;
import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaExport;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Leads one term: orders the entries, commits each once it is durable on every required member, and serves the state
 * machine. The term starts with an empty entry, whose commit also commits the entries of earlier terms.
 */
final class Primary implements Role, ReplicatedLog {
    private final ReplicationContext context;
    private final Replica replica;
    private final LocalCopy copy;
    private final GroupLog log;
    private final long term;
    private final long termStartIndex;
    private final FollowerSet followers;
    private final CoalescedTask progressTask;
    private final CallbackQueue commitCallbacks = new CallbackQueue();
    private final CallbackQueue leaseCallbacks = new CallbackQueue();
    private final CallbackQueue confirmationCallbacks = new CallbackQueue();
    private long syncRequestedIndex;
    private long durableIndex;
    private long commitIndex;
    private long confirmationRound;
    private long requestedConfirmationRound;
    private long lastSessionId;
    private long lastIndexWithBlocks;

    /** Whether the leases of all earlier primaries have ended. Until then nothing commits and no joiner is admitted. */
    private boolean exclusive;

    private boolean serving;
    private boolean closed;

    Primary(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        copy = replica.getCopy();
        log = copy.getLog();
        term = copy.getTerm();
        termStartIndex = log.getLastIndex() + 1;
        followers = new FollowerSet(context, replica, this);
        progressTask = new CoalescedTask(context.loop(), this::makeProgress);
        copy.markComplete();
        log.append(new LogEntry(term, termStartIndex, new byte[0], null));
        progressTask.scheduleRun();
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public long getLastIndex() {
        return log.getLastIndex();
    }

    @Override
    public long getAvailableBytes() {
        return followers.computeGroupAvailableBytes();
    }

    @Override
    public long getMinAvailableBytes() {
        return followers.findMinAvailableBytes();
    }

    @Override
    public long getMinExtendedBytes() {
        return followers.findMinExtendedBytes();
    }

    @Override
    public boolean requestSpace(long byteCount) {
        return !closed && followers.requestSpace(byteCount);
    }

    @Override
    public void append(byte[] command, @Nullable BlockBatch blocks) {
        if (closed) {
            throw new IllegalStateException("groupId=%s: append after term=%d ended".formatted(getGroupId(), term));
        }
        LogEntry entry = getPayloads().tryAppendReference(log.getLastIndex() + 1, command, blocks);
        if (entry == null) {
            entry = new LogEntry(term, log.getLastIndex() + 1, command, blocks);
            log.append(entry);
        }
        if (blocks != null) {
            lastIndexWithBlocks = entry.index();
        }
        copy.getStateMachine().recordUncommittedEntry(entry);
        progressTask.scheduleRun();
    }

    @Override
    public void replicatePayload(Payload payload, Runnable onReady) {
        getPayloads().addPayload(payload, onReady);
    }

    @Override
    public int getMaxPayloadBytes() {
        return getPayloads().getMaxPayloadBytes();
    }

    @Override
    public List<String> listEntryNodes() {
        return getPayloads().listEntryNodes();
    }

    @Override
    public List<String> listSuccessorNodes() {
        return Placements.listNames(followers.listSuccessors());
    }

    @Override
    public List<String> listIntactNodes() {
        List<String> nodeNames = new ArrayList<>(listSuccessorNodes());
        if (!copy.isDamaged()) {
            nodeNames.add(context.localNode().name());
        }
        nodeNames.removeIf(followers::hasPendingRebuild);
        return nodeNames;
    }

    @Override
    public void recordRebuildRequest(List<String> nodeNames) {
        followers.recordRebuildRequest(nodeNames);
    }

    @Override
    public boolean hasSpaceForSecondCopy(String sourceName) {
        return followers.getSecondCopySpace().hasSpaceBeside(sourceName);
    }

    @Override
    public List<String> listDamagedNodes() {
        return followers.listDamagedNodes();
    }

    @Override
    public List<RepairProgress> listRepairs() {
        return followers.listRepairs();
    }

    @Override
    public void requestHandover(List<String> nodeNames) {
        followers.requestHandover(nodeNames);
    }

    @Override
    public void runAfterCommit(Runnable callback) {
        if (!closed && copy.getAppliedIndex() == log.getLastIndex()) {
            commitCallbacks.runInOrder(callback);
        } else {
            commitCallbacks.addCallback(log.getLastIndex(), callback);
        }
    }

    @Override
    public void runUnderLease(Runnable callback) {
        if (!closed && followers.holdsAllLeases()) {
            leaseCallbacks.runInOrder(callback);
        } else {
            leaseCallbacks.addCallback(requestConfirmationRound(), callback);
        }
    }

    @Override
    public boolean holdsLease() {
        return !closed && followers.holdsAllLeases();
    }

    @Override
    public void confirmTerm(Runnable callback) {
        confirmationCallbacks.addCallback(requestConfirmationRound(), callback);
    }

    @Override
    public boolean reportDamage(CorruptDataException cause) {
        return closed
                || replica.getRepairer().startRepair(cause)
                || (copy.isDamaged()
                        && followers.hasSourceOf(cause.getDamagedBlocks() == null ? cause.listRanges() : List.of()));
    }

    @Override
    public boolean isLost(CorruptDataException.DamagedBlocks range) {
        return replica.getRepairer().isLost(range);
    }

    @Override
    public boolean isLostOnAllReplicas(CorruptDataException.DamagedBlocks range) {
        return replica.getRepairer().isLostOnAllReplicas(range);
    }

    @Override
    public void reconcileState() {
        exclusive = exclusive
                || !context.leases().hasOutstandingGrant(getGroupId(), Placements.isFirstTerm(replica.getPlacement()));
        followers.reconcileState(exclusive);
        if (copy.getAppliedIndex() < log.getLastIndex()
                || isReadyToServe()
                || !getPayloads().isEmpty()
                || !leaseCallbacks.isEmpty()
                || !confirmationCallbacks.isEmpty()) {
            progressTask.scheduleRun();
        }
    }

    @Override
    public boolean isIdle() {
        return exclusive
                && copy.getAppliedIndex() == log.getLastIndex()
                && leaseCallbacks.isEmpty()
                && confirmationCallbacks.isEmpty()
                && getPayloads().isEmpty()
                && followers.isIdle();
    }

    @Override
    public void close() {
        closed = true;
        progressTask.close();
        followers.close();
        getPayloads().close();
        if (serving) {
            copy.getStateMachine().stopPrimary();
        }
    }

    void receive(NodeId sender, FollowerMessage message) {
        if (followers.receive(sender, message)) {
            followers.reconcileState(exclusive);
        }
        progressTask.scheduleRun();
    }

    UUID getGroupId() {
        return replica.getGroupId();
    }

    LocalCopy getCopy() {
        return copy;
    }

    LostBlocks getLostBlocks() {
        return replica.getRepairer().getLostBlocks();
    }

    long getTermStartIndex() {
        return termStartIndex;
    }

    /** Returns false if no entry from {@code index} on has blocks. */
    boolean mayHaveBlocksFrom(long index) {
        return index < termStartIndex || index <= lastIndexWithBlocks;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getConfirmationRound() {
        return confirmationRound;
    }

    /** An image of a truncated base would count as intact, so it waits for the check while another member can answer it. */
    boolean canStartExport() {
        return !replica.getHoleVerifier().isPending() || !followers.mayHaveIndependentCopy();
    }

    /** Returns whether the commit of this term's first entry, which needs no joiner, may make one of {@code bases} usable. */
    boolean mayReachBasisSoon(List<CopyBasis> bases) {
        return copy.getAppliedIndex() < termStartIndex
                && followers.countIntactMembers() >= Placements.MIN_COPY_COUNT
                && !copy.isDamaged()
                && bases.stream().anyMatch(basis -> basis.position().index() > copy.getAppliedIndex());
    }

    ReplicaExport startExport(List<CopyBasis> bases) {
        ReplicaExport export = copy.getStore().startExport(bases);
        export.setLostAddresses(getLostBlocks()::containsAddress);
        return export;
    }

    /** Returns whether a quorum grants the lease, and a member is full, which can keep the term's first entry from committing. */
    boolean hasQuorumWithoutSpace() {
        Placement placement = replica.getPlacement();
        return holdsLease()
                && placement.inSync().size() >= Placements.getMinInSyncCount(placement)
                && getMinAvailableBytes() == 0;
    }

    boolean isServing() {
        return serving;
    }

    /** Returns whether a new entry would commit without a change to the in-sync set. */
    boolean isWritable() {
        Placement placement = replica.getPlacement();
        return serving
                && followers.countLiveMembers()
                        >= Math.max(placement.inSync().size(), Placements.getMinInSyncCount(placement));
    }

    boolean isRequired(NodeId node) {
        return followers.isRequired(node);
    }

    FollowerSet getFollowers() {
        return followers;
    }

    PayloadDistributor getPayloads() {
        return followers.getPayloads();
    }

    void scheduleProgress() {
        progressTask.scheduleRun();
    }

    long createSessionId() {
        return ++lastSessionId;
    }

    /** Returns a round that no follower has been sent yet, so its acknowledgements are newer than this call. */
    private long requestConfirmationRound() {
        requestedConfirmationRound = confirmationRound + 1;
        progressTask.scheduleRun();
        return requestedConfirmationRound;
    }

    private void makeProgress() {
        replica.markUnsettled();
        startServingIfReady();
        advanceCommitIndex();
        copy.applyEntries(commitIndex, this::handleAppliedEntry, progressTask::scheduleRun);
        getPayloads().advancePayloads();
        confirmationRound = requestedConfirmationRound;
        long confirmedRound = Math.min(confirmationRound, followers.findConfirmedRound());
        confirmationCallbacks.runCallbacks(confirmedRound);
        // A follower confirms a round only after its sync, which on a slow disk is long after the lease has returned.
        leaseCallbacks.runCallbacks(
                !leaseCallbacks.isEmpty() && followers.holdsAllLeases() ? confirmationRound : confirmedRound);
        followers.sendUpdates();
        requestSync();
    }

    private void advanceCommitIndex() {
        Placement placement = replica.getPlacement();
        long replicatedIndex = Math.min(durableIndex, followers.findReplicatedIndex());
        if (exclusive
                && replicatedIndex >= termStartIndex
                && placement.inSync().size() >= Placements.getMinInSyncCount(placement)) {
            commitIndex = Math.max(commitIndex, replicatedIndex);
        }
    }

    private void handleAppliedEntry() {
        startServingIfReady();
        commitCallbacks.runCallbacks(copy.getAppliedIndex());
    }

    private void startServingIfReady() {
        if (isReadyToServe()) {
            serving = true;
            copy.getStateMachine().startPrimary(this);
        }
    }

    /** A copy that may be truncated serves only if no other member can verify or replace it. */
    private boolean isReadyToServe() {
        return !serving
                && copy.getAppliedIndex() == termStartIndex
                && (!replica.getHoleVerifier().isPending()
                        || replica.getPlacement().inSync().size() == 1
                        || followers.isEveryMemberDamaged());
    }

    private void requestSync() {
        long lastIndex = log.getLastIndex();
        if (lastIndex > syncRequestedIndex) {
            syncRequestedIndex = lastIndex;
            context.store().sync(replica.getGroupId(), () -> {
                durableIndex = lastIndex;
                progressTask.scheduleRun();
            });
        }
    }
}
