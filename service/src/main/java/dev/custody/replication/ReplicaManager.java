package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.Continuation;
import dev.custody.replication.ReplicationMessage.ContinuationRequest;
import dev.custody.replication.ReplicationMessage.CopyAnswer;
import dev.custody.replication.ReplicationMessage.CopyQuery;
import dev.custody.replication.ReplicationMessage.EncodedPayload;
import dev.custody.replication.ReplicationMessage.ExtentReply;
import dev.custody.replication.ReplicationMessage.ExtentRequest;
import dev.custody.replication.ReplicationMessage.FollowerMessage;
import dev.custody.replication.ReplicationMessage.HandoverRequest;
import dev.custody.replication.ReplicationMessage.LeaseReply;
import dev.custody.replication.ReplicationMessage.LeaseRequest;
import dev.custody.replication.ReplicationMessage.LeaseRevoked;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.replication.ReplicationMessage.PayloadEnd;
import dev.custody.replication.ReplicationMessage.PayloadRequest;
import dev.custody.replication.ReplicationMessage.PrimaryMessage;
import dev.custody.replication.ReplicationMessage.RepairBlocks;
import dev.custody.replication.ReplicationMessage.RepairDelay;
import dev.custody.replication.ReplicationMessage.RepairRefusal;
import dev.custody.replication.ReplicationMessage.RepairRequest;
import dev.custody.replication.ReplicationMessage.ReplicaMessage;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.replication.ReplicationMessage.RevokeLease;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.ShardStore;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's replicas of one shard's groups, with one timer and one heartbeat per node pair for all of them. The
 * protocol is described in docs/internals/replication.md.
 */
public final class ReplicaManager {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);
    private static final int MAX_CONCURRENT_COPY_COUNT = 2;

    private final Network network;
    private final StateMachine.Factory factory;
    private final ReplicationContext context;
    private final Map<UUID, Replica> replicas = new LinkedHashMap<>();

    /** Stored groups whose placement has not been seen. They are left alone, because the catalog may be loading. */
    private final Set<UUID> unplacedGroups = new HashSet<>();

    private final LocalHealth health;
    private List<String> failingNodes = List.of();

    public ReplicaManager(
            EventLoop loop,
            Network network,
            Catalog catalog,
            ShardStore store,
            IntakeCredit intake,
            StateMachine.Factory factory) {
        this.network = network;
        this.factory = factory;
        var reconcileTask = new CoalescedTask(loop, () -> replicas.values().forEach(Replica::reconcileState));
        var detector = new FailureDetector(loop, network, reconcileTask::scheduleRun);
        health = new LocalHealth(store, detector, catalog);
        var outbox = new Outbox(loop, network, store, detector);
        context = new ReplicationContext(
                network.getLocalNode(),
                loop,
                catalog,
                store,
                detector,
                new LeaseTable(loop, detector, outbox),
                outbox,
                new PayloadServer(network, detector::getTickCount),
                intake,
                new PermitQueue(loop, MAX_CONCURRENT_COPY_COUNT),
                new PermitQueue(loop, MAX_CONCURRENT_COPY_COUNT),
                new HandoverPacer(loop),
                new CopySurveys(loop, network, this::describeCopy),
                new LinkedHashSet<>());
    }

    /** Must be called once, on the event loop. */
    public void start() {
        unplacedGroups.addAll(context.store().listGroups());
        context.store().setDamageListener(this::reportDamage);
        network.registerHandler(ReplicationMessage.class, this::receiveMessage);
        context.catalog().addListener(this::updatePlacement);
        context.loop().scheduleRepeatedly(FailureDetector.TICK_INTERVAL, this::handleTick);
    }

    /**
     * Starts to hand over this node's primaries and to leave the in-sync sets, so that no group has to wait for the
     * failure detector after the exit. It cannot be undone. Exiting at any point is as safe as a crash.
     */
    public void beginShutdown() {
        context.detector().markLocalNodeStopping();
    }

    /** Counts the groups that still wait for this node, although they could commit without it. */
    public int countPendingHandovers() {
        return (int) replicas.values().stream()
                .map(Replica::getPlacement)
                .filter(placement -> placement.inSync().contains(context.localNode()))
                .filter(placement -> countRemainingMembers(placement) >= Placements.getMinInSyncCount(placement))
                .count();
    }

    public List<StoredCopy> listStoredCopies() {
        Duration uptime = FailureDetector.TICK_INTERVAL.multipliedBy(context.getTickCount());
        return replicas.values().stream()
                .map(replica -> replica.getCopy().describeStorage(uptime))
                .toList();
    }

    /** Lists the stored groups without a placement, by name or, if the copy has none, by {@link #formatUnnamedGroup}. */
    public List<String> listUnlistedCopies() {
        List<String> groupNames = new ArrayList<>();
        for (UUID groupId : unplacedGroups) {
            GroupStore store = context.store().openGroup(groupId);
            Lineage lineage = LocalCopy.readState(store).lineage();
            if (store.getLog().getLastIndex() > 0) {
                groupNames.add(lineage == null ? formatUnnamedGroup(groupId) : lineage.groupName());
            }
        }
        return groupNames;
    }

    /** The result is no valid name of a group. */
    public static String formatUnnamedGroup(UUID groupId) {
        return "id:" + groupId;
    }

    /** Lists the copies that wait for space, of the groups whose primary is here. */
    public List<WaitingCopy> listWaitingCopies() {
        return context.unsettledReplicas().stream()
                .flatMap(replica -> replica.listWaitingCopies().stream())
                .toList();
    }

    /** Asks {@code nodeNames} what they hold of a group. The result has the reports that arrive within 5 s, by node. */
    public CompletableFuture<Map<String, CopyReport>> surveyCopies(Placement placement, List<String> nodeNames) {
        return context.surveys().collectReports(placement, nodeNames);
    }

    /** Returns the state machine of this node's replica, which is a new one after each rebuild. */
    public @Nullable StateMachine findStateMachine(UUID groupId) {
        Replica replica = replicas.get(groupId);
        return replica == null ? null : replica.getCopy().getStateMachine();
    }

    /** See {@link Replica#findRepairs}. */
    public @Nullable List<RepairProgress> findRepairs(UUID groupId) {
        Replica replica = replicas.get(groupId);
        return replica == null ? null : replica.findRepairs();
    }

    /** See {@link Primary#hasQuorumWithoutSpace}. Such a primary may not serve yet. */
    public boolean leadsQuorumWithoutSpace(UUID groupId) {
        Replica replica = replicas.get(groupId);
        return replica != null && replica.leadsQuorumWithoutSpace();
    }

    /** Like {@link ReplicatedLog#reportDamage}, for a replica in any role. Returns whether a later read of it may succeed. */
    public boolean reportDamage(UUID groupId, CorruptDataException cause) {
        Replica replica = replicas.get(groupId);
        return replica != null && replica.getRepairer().startRepair(cause);
    }

    /** Keeps {@code blocks}, which have entered the region here, for the primary's offer. */
    public void cachePayload(UUID payloadId, BlockBatch blocks) {
        context.payloadServer().cachePayload(payloadId, blocks);
    }

    /** Returns whether this shard has stopped answering because its disk has. Thread-safe. */
    public boolean isDiskHung() {
        return health.isDiskHung();
    }

    public long getCachedPayloadBytes() {
        return context.payloadServer().getCachedBytes();
    }

    private long countRemainingMembers(Placement placement) {
        return placement.inSync().stream()
                .filter(member -> context.detector().isAlive(member)
                        && !context.detector().isStopping(member))
                .count();
    }

    private void updatePlacement(Placement placement) {
        UUID groupId = placement.groupId();
        boolean involved = Placements.listInvolvedNodes(placement)
                .contains(context.localNode().name());
        boolean stored = unplacedGroups.remove(groupId) || replicas.containsKey(groupId);
        // A node whose kept copy is gone must withdraw it.
        boolean isKeptHere =
                placement.recovery().keptTerms().containsKey(context.localNode().name());
        if (!involved && !stored && !isKeptHere) {
            return;
        }
        Replica replica = replicas.computeIfAbsent(groupId, _ -> new Replica(context, placement, factory));
        replica.updatePlacement(placement);
        deleteIfObsolete(replica);
    }

    private void deleteIfObsolete(Replica replica) {
        if (replica.isObsolete()) {
            Placement placement = replica.getPlacement();
            LOG.info(
                    "group={} has moved to {}; deleting the local replica",
                    placement.groupName(),
                    placement.replicas());
            replicas.remove(placement.groupId());
            replica.close();
            context.store().deleteGroup(placement.groupId());
        }
    }

    private @Nullable LogReport describeCopy(UUID groupId) {
        if (isDiskHung()) {
            return null;
        }
        Replica replica = replicas.get(groupId);
        if (replica != null) {
            return replica.createReport();
        }
        Placement placement = context.catalog().findPlacement(groupId);
        return placement == null ? null : new LogReport(groupId, placement.version(), 0, 0, 0, false, false, false, 0);
    }

    private void handleTick() {
        network.deliverBatchedMessages();
        health.advanceTick();
        boolean hasNewSuspect = context.detector().advanceTick();
        context.leases().removeReplacedBoots();
        context.outbox().handleTick();
        context.payloadServer().evictPayloads();
        context.surveys().sendQueries();
        List<String> previousFailingNodes = failingNodes;
        failingNodes = context.catalog().listFailingNodes();
        boolean affectsAllGroups = hasNewSuspect || !failingNodes.equals(previousFailingNodes);
        for (Replica replica : List.copyOf(affectsAllGroups ? replicas.values() : context.unsettledReplicas())) {
            replica.reconcileState();
            deleteIfObsolete(replica);
        }
    }

    private void receiveMessage(NodeId sender, ReplicationMessage message) {
        // A survey from this node must find that it is the silent one, not the others.
        if (isDiskHung() && !(message instanceof CopyAnswer)) {
            return;
        }
        long bootId = context.localNode().bootId();
        if (message instanceof LeaseRequest request) {
            context.detector().recordRequest(sender);
            LeaseReply reply = context.leases()
                    .answerRequest(
                            sender, request, context.store(), context.catalog().isConnected());
            boolean isUrgent = context.outbox().recordReportedSpace(sender, reply.availableBytes());
            context.detector().sendMessage(sender.name(), reply, request.batched() && !isUrgent);
        } else if (message instanceof LeaseReply reply && reply.requesterBootId() == bootId) {
            context.leases().recordReply(sender, reply);
            if (reply.stateUsage() != null) {
                context.store().getStateBudget().recordRemoteUsage(sender.name(), reply.stateUsage());
            }
            // A batch, which reports the space too, overtakes a batched reply.
            if (!reply.request().batched() || context.detector().isIdle(sender.name())) {
                context.outbox().recordAvailableBytes(sender, reply.availableBytes(), reply.extendedBytes());
            }
            context.detector().recordReply(sender, reply);
        } else if (message instanceof ReplicationBatch batch && batch.receiverBootId() == bootId) {
            batch.messages().forEach(replicaMessage -> receiveReplicaMessage(sender, replicaMessage));
            context.outbox().recordBatch(sender, batch);
        } else if (message instanceof CopyQuery query) {
            context.surveys().answerQuery(sender, query);
        } else if (message instanceof CopyAnswer answer) {
            context.surveys().receiveAnswer(sender, answer);
        } else if (message instanceof PayloadRequest request) {
            context.payloadServer().answerRequest(sender.name(), request);
        } else if (message instanceof BulkPayload payload) {
            runOnReplica(
                    payload.request().groupId(),
                    replica -> replica.receivePayload(payload.request(), payload.blocks()));
        } else if (message instanceof EncodedPayload payload) {
            runOnReplica(
                    payload.request().groupId(),
                    replica -> replica.receiveEncoding(payload.request(), payload.encoding()));
        } else if (message instanceof PayloadEnd end) {
            runOnReplica(end.request().groupId(), replica -> replica.receivePayload(end.request(), null));
        }
    }

    private void receiveReplicaMessage(NodeId sender, ReplicaMessage message) {
        UUID groupId = message.groupId();
        switch (message) {
            case PrimaryMessage request ->
                runOnReplica(groupId, replica -> replica.receiveFromPrimary(sender, request));
            case FollowerMessage reply -> runOnReplica(groupId, replica -> replica.receiveFromFollower(sender, reply));
            case LogReport report -> runOnReplica(groupId, replica -> replica.receiveReport(sender, report));
            case RepairRequest request ->
                runOnReplica(groupId, replica -> replica.getRepairer().answerRequest(sender, request));
            case RepairBlocks reply ->
                runOnReplica(groupId, replica -> replica.getRepairer().receiveBlocks(sender, reply));
            case RepairRefusal refusal ->
                runOnReplica(groupId, replica -> replica.getRepairer().receiveRefusal(sender, refusal));
            case RepairDelay delay ->
                runOnReplica(groupId, replica -> replica.getRepairer().receiveDelay(delay.range()));
            case ContinuationRequest request ->
                runOnReplica(groupId, replica -> replica.getGapFiller().answerRequest(sender, request));
            case Continuation reply ->
                runOnReplica(groupId, replica -> replica.getGapFiller().appendEntries(reply));

            case ExtentRequest request ->
                runOnReplica(groupId, replica -> replica.getHoleVerifier().answerRequest(sender, request));
            case ExtentReply reply ->
                runOnReplica(groupId, replica -> replica.getHoleVerifier().receiveReply(sender, reply));
            case HandoverRequest request ->
                runOnReplica(groupId, replica -> replica.receiveHandoverRequest(sender, request.term()));
            case RevokeLease revocation -> {
                runOnReplica(groupId, replica -> replica.raiseTerm(revocation.term()));
                context.outbox().send(sender, new LeaseRevoked(groupId, revocation.term()));
            }
            case LeaseRevoked confirmation -> {
                context.leases().recordRevocation(sender, confirmation);
                runOnReplica(groupId, Replica::reconcileState);
            }
        }
    }

    private void runOnReplica(UUID groupId, Consumer<Replica> action) {
        Replica replica = replicas.get(groupId);
        if (replica != null) {
            replica.markUnsettled();
            action.accept(replica);
        }
    }
}
