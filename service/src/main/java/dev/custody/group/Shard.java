package dev.custody.group;

import dev.custody.custody.PeerRecord;
import dev.custody.group.delta.ChunkRelay;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.io.ReadCredits;
import dev.custody.group.io.WriteCredits;
import dev.custody.group.peer.OutageMonitor;
import dev.custody.group.peer.PathMessage;
import dev.custody.group.peer.PathMonitor;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.NodeBranchLoad;
import dev.custody.group.primary.PrimaryTicker;
import dev.custody.group.primary.ReadinessQueries;
import dev.custody.group.primary.ScanQueue;
import dev.custody.group.primary.ShardContext;
import dev.custody.group.primary.ShardSpace;
import dev.custody.group.primary.WriteAdmission;
import dev.custody.group.rpc.AttachmentLister;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.LocalClients;
import dev.custody.group.rpc.RoutingGroupClient;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.link.LinkMessage;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicaManager;
import dev.custody.replication.ReplicationMessage;
import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.storage.ShardStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Runs the groups of one shard on one node: their replicas, their primaries, and calls to primaries elsewhere. */
public final class Shard {
    /** The sealed types that the codec of both networks must know. */
    public static final List<Class<?>> MESSAGE_TYPES = List.of(
            GroupMessage.class, MirrorMessage.class, LinkMessage.class, PathMessage.class, ReplicationMessage.class);

    private final ShardContext context;
    private final ShardServices services;
    private final RoutingGroupClient client;
    private final ReplicaManager replicaManager;
    private final ChunkRelay chunkRelay;
    private final SnapshotDigests digests;
    private final LocalClients localClients = new LocalClients();

    public Shard(ShardContext context, ShardStore store, TransferScheduler transfers, NodeBranchLoad branchLoad) {
        this.context = context;
        Map<UUID, GroupPrimary> primaries = new LinkedHashMap<>();
        DeferredTasks deferredTasks = new DeferredTasks(context.loop());
        this.client = new RoutingGroupClient(context.loop(), deferredTasks, context.regionNetwork(), context.catalog());
        var ticker = new PrimaryTicker(context.loop(), deferredTasks, primaries.values());
        GroupClient groups = context.createCrossShardClient().apply(client);
        this.services = new ShardServices(
                context,
                store,
                groups,
                new AttachmentQueries(context.loop(), context.regionNetwork(), localClients),
                new ReadinessQueries(context.loop(), groups),
                transfers,
                new WriteAdmission(context.loop(), store, transfers.getWaitTimes()),
                deferredTasks,
                new ScanQueue(context.loop(), store),
                new ReadCredits(context.loop()),
                new ReadCredits(context.loop()),
                WriteCredits.createPool(context.loop()),
                new ShardSpace(context, store),
                new BranchBudget(context.loop(), branchLoad),
                ticker,
                new PathMonitor(context, ticker, deferredTasks, transfers),
                new OutageMonitor(context, ticker, transfers, this::leadsGroup),
                primaries);

        this.replicaManager = new ReplicaManager(
                context.loop(),
                context.regionNetwork(),
                context.catalog(),
                services.store(),
                transfers.getIntake(),
                (groupId, layers, encodedState) -> new GroupReplica(groupId, layers, encodedState, services));
        this.digests = new SnapshotDigests(services, replicaManager);
        this.chunkRelay = new ChunkRelay(context.regionNetwork(), replicaManager, transfers);
    }

    /** Prepares the codec of log entries, so that no event loop does so during the first custody change. */
    public static void prepareCommandCodec() {
        GroupState.CODEC.prepareRecordTypes();
    }

    /** Starts serving. Call it on the shard's event loop. */
    public void start() {
        context.regionNetwork().registerHandler(GroupMessage.class, this::handleGroupMessage);
        context.linkNetwork().registerHandler(MirrorMessage.class, this::handleMirrorMessage);
        context.regionNetwork().registerHandler(PathMessage.class, this::handlePathMessage);
        context.linkNetwork().registerHandler(PathMessage.class, this::handlePathMessage);
        replicaManager.start();
        services.ticker().start(services.paths()::samplePaths);
        services.space().start();
    }

    public ReplicaManager getReplicaManager() {
        return replicaManager;
    }

    public WaitTimes getWriteWaitTimes() {
        return services.admission().getWriteWaitTimes();
    }

    public GroupClient getClient() {
        return client;
    }

    /** Returns the table in which the shard's gateway records its clients. */
    public LocalClients getLocalClients() {
        return localClients;
    }

    public AttachmentLister getAttachmentLister() {
        return services.attachments();
    }

    private void handleGroupMessage(NodeId sender, GroupMessage message) {
        switch (message) {
            case GroupMessage.Call call when call.request().isDiskRequest() -> handleCall(sender, call);
            case GroupMessage.Call call ->
                services.deferredTasks().addTask(Priority.HIGH, () -> handleCall(sender, call));
            case GroupMessage.Response response -> client.handleResponse(response);
            case GroupMessage.RetryLater retry -> client.handleRetryLater(retry);
            case GroupMessage.WriteOffer offer -> handleWriteOffer(sender, offer);
            case GroupMessage.WriteGrant grant -> client.handleGrant(sender.name(), grant.offer());
            case GroupMessage.CreditReturn credit -> handleCreditReturn(credit.offer());
            case GroupMessage.ClientsQuery query -> services.attachments().answerQuery(sender.name(), query);
            case GroupMessage.ClientsAnswer answer -> services.attachments().handleAnswer(sender.name(), answer);
            case GroupMessage.RelayedChunk relayed -> deliverToPrimary(relayed.peerNode(), relayed.chunk());
            case GroupMessage.ForwardedQuery(String peerNode, CustodyQuery query) ->
                deferReport(query, () -> deliverToPrimary(peerNode, query));
            case GroupMessage.SpaceReservation request ->
                services.space().selectReservations(request.isLock()).handleReservation(sender.name(), request);
            case GroupMessage.SpaceAnswer answer ->
                services.space().selectReservations(answer.isLock()).handleAnswer(sender.name(), answer);
        }
    }

    private void handleCall(NodeId sender, GroupMessage.Call call) {
        GroupPrimary primary = services.primaries().get(call.groupId());
        if (call.request() instanceof GroupRequest.DigestRange range) {
            digests.handleCall(sender, call, range);
        } else if (primary != null) {
            primary.handleCall(sender, call);
        } else {
            context.regionNetwork().send(sender.name(), answerWithoutServingPrimary(call));
        }
        if (call.request() instanceof GroupRequest.Write write) {
            write.releaseBlocks();
        }
    }

    /** A primary serves only once it has a second copy, whose repair the status must show until then. */
    private GroupMessage answerWithoutServingPrimary(GroupMessage.Call call) {
        List<RepairProgress> repairs =
                call.request() instanceof GroupRequest.ListRepairs ? replicaManager.findRepairs(call.groupId()) : null;
        return repairs == null
                ? new GroupMessage.RetryLater(call.groupId(), call.callId())
                : new GroupMessage.Response(call.groupId(), call.callId(), new GroupReply.Repairs(repairs));
    }

    private void handleWriteOffer(NodeId sender, GroupMessage.WriteOffer offer) {
        GroupPrimary primary = services.primaries().get(offer.groupId());
        if (primary != null) {
            primary.handleWriteOffer(sender, offer);
        } else {
            context.regionNetwork().send(sender.name(), new GroupMessage.RetryLater(offer.groupId(), offer.callId()));
        }
    }

    private void handleCreditReturn(GroupMessage.WriteOffer offer) {
        GroupPrimary primary = services.primaries().get(offer.groupId());
        if (primary != null) {
            primary.handleCreditReturn(offer);
        }
    }

    /** Chunks and their feedback are not deferred, because their timing is the scheduler's measure of the link. */
    private void handleMirrorMessage(NodeId sender, MirrorMessage message) {
        if (message instanceof MirrorMessage.DeltaChunk chunk) {
            chunkRelay.relayChunk(sender.name(), chunk);
        }
        if (message instanceof CustodyQuery || message instanceof MirrorMessage.CustodyAnswer) {
            deferReport(message, () -> routeMirrorMessage(sender, message));
        } else {
            routeMirrorMessage(sender, message);
        }
    }

    /** Only a command in the peer region asks for a confirmed term. */
    private void deferReport(MirrorMessage report, Runnable handler) {
        GroupPrimary primary = services.primaries().get(report.groupId());
        boolean isAwaited = (report instanceof CustodyQuery query && query.confirmTerm())
                || (primary != null && primary.getPriority() == Priority.HIGH);
        services.deferredTasks().addTask(isAwaited ? Priority.HIGH : Priority.LOW, handler);
    }

    private void routeMirrorMessage(NodeId sender, MirrorMessage message) {
        if (deliverToPrimary(sender.name(), message)) {
            return;
        }
        Placement placement = context.catalog().findPlacement(message.groupId());
        if (message instanceof CustodyQuery query) {
            forwardToPrimary(placement, new GroupMessage.ForwardedQuery(sender.name(), query));
            if (query.mayBelongToTakeover()) {
                context.linkNetwork().send(sender.name(), new MirrorMessage.QueryReceipt(query.groupId()));
            }
            PeerRecord peer = query.report().record();
            // A standby too must learn that its peer has been replaced, and the replacement that the name is in use.
            if (placement == null && peer.custody().epoch() > 0) {
                context.catalog().requestPlacement(query.groupName());
                if (!peer.custody().isStandby()) {
                    services.outages().recordUnplacedGroup(query.groupId());
                }
            }
        }
    }

    private void forwardToPrimary(@Nullable Placement placement, GroupMessage message) {
        if (placement != null && placement.primary() != null) {
            context.regionNetwork().send(placement.primary().name(), message);
        }
    }

    private void handlePathMessage(NodeId sender, PathMessage message) {
        switch (message) {
            case PathMessage.NodePairMessage pairMessage -> services.paths().handleMessage(sender, pairMessage);
            case PathMessage.OutageMessage outageMessage -> services.outages().handleMessage(sender, outageMessage);
        }
    }

    /** A full standby is no cut, even if its new primary cannot commit. */
    private boolean leadsGroup(UUID groupId) {
        GroupPrimary primary = services.primaries().get(groupId);
        return primary != null ? primary.holdsLease() : replicaManager.leadsQuorumWithoutSpace(groupId);
    }

    private boolean deliverToPrimary(String peerNode, MirrorMessage message) {
        GroupPrimary primary = services.primaries().get(message.groupId());
        if (primary != null) {
            primary.handleMirrorMessage(peerNode, message);
        }
        return primary != null;
    }
}
