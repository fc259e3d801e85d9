package dev.custody.node;

import static java.util.Objects.requireNonNull;

import dev.custody.control.ReplicaStatusCollector;
import dev.custody.control.Worker;
import dev.custody.control.ZooKeeperRegion;
import dev.custody.gateway.Gateway;
import dev.custody.group.Shard;
import dev.custody.group.delta.EncoderResources;
import dev.custody.group.delta.TransferOptions;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.primary.AuditSink;
import dev.custody.group.primary.NodeBranchLoad;
import dev.custody.group.primary.ShardContext;
import dev.custody.group.rpc.AttachmentLister;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.rpc.ShardedGroupClient;
import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.Shards;
import dev.custody.model.Units;
import dev.custody.nbd.NbdServer;
import dev.custody.nbd.SpillDirectory;
import dev.custody.node.monitoring.ShardInstruments;
import dev.custody.replication.Catalog;
import dev.custody.replication.CopyReport;
import dev.custody.replication.ReplicaManager;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.security.ChannelSecurity;
import dev.custody.security.NbdUrls;
import dev.custody.security.NodeTls;
import dev.custody.security.ServerCredentials;
import dev.custody.servers.ShardSupervisor;
import dev.custody.servers.process.ProcessCommands;
import dev.custody.servers.process.ProcessDriver;
import dev.custody.storage.ShardStore;
import dev.custody.storage.engine.ShardDirectory;
import dev.custody.storage.log.WriteActivity;
import dev.custody.transport.Network;
import dev.custody.transport.RelayingNetwork;
import dev.custody.transport.Transport;
import dev.custody.witness.WitnessAgent;
import dev.custody.witness.process.WitnessConnection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of a node that runs on the shards' event loops: stores, groups, server supervisors, gateways and sockets. */
final class DataPlane implements GroupClient, AttachmentLister, ReplicaStatusCollector {
    private record StartedShard(
            GroupClient client, AttachmentLister attachments, ReplicaManager replicas, Gateway gateway) {}

    private final NodeConfiguration configuration;
    private final NodeSecurity security;
    private final DataDirectory directory;
    private final Consumer<Throwable> fatalHandler;
    private final ShardLoops loops;
    private final Transport regionTransport;
    private final Transport linkTransport;
    private final List<CompletableFuture<ShardStore>> stores;
    private final IntakeCredit intake = new IntakeCredit();
    private final LinkCoordinator linkCoordinator;
    private final ChannelSecurity nbdSecurity;
    private final ProcessDriver serverDriver;
    private final ProcessCommands hostCommands;
    private final ShardInstruments instruments = new ShardInstruments();
    private final NodeBranchLoad branchLoad = new NodeBranchLoad();
    private final GracefulShutdown shutdown = new GracefulShutdown();
    private final CompletableFuture<GroupClient> groupClient = new CompletableFuture<>();
    private final CompletableFuture<List<AttachmentLister>> attachmentListers = new CompletableFuture<>();
    private final CompletableFuture<List<ReplicaManager>> replicaManagers = new CompletableFuture<>();

    /** Binds the node and link ports, and starts to recover the stores in the background. */
    DataPlane(
            NodeConfiguration configuration,
            Supplier<ReloadedSettings> settings,
            NodeSecurity security,
            NodeId nodeId,
            DataDirectory directory,
            Consumer<Throwable> fatalHandler)
            throws IOException {
        this.configuration = configuration;
        this.security = security;
        this.directory = directory;
        this.fatalHandler = fatalHandler;
        loops = new ShardLoops(fatalHandler);
        linkCoordinator = new LinkCoordinator(
                loops.createLoop("link"), () -> settings.get().linkBytesPerSecond());
        Duration scrubInterval = Units.parseDuration(configuration.scrubInterval());
        WriteActivity writeActivity = new WriteActivity();
        stores = IntStream.range(0, Shards.COUNT)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> ShardDirectory.openStore(
                                loops.getLoop(index),
                                directory.getShardPath(index),
                                Runtime.getRuntime().maxMemory(),
                                scrubInterval,
                                writeActivity),
                        loops.getLoop(index)))
                .toList();
        regionTransport = new Transport(
                loops,
                Transport.Scope.REGION,
                nodeId,
                NodeMessages.TYPES,
                security.createChannelSecurity(NodeTls::createRegionSecurity));
        linkTransport = new Transport(
                loops,
                Transport.Scope.LINK,
                nodeId,
                NodeMessages.TYPES,
                instruments.meterLinkChannels(security.createChannelSecurity(NodeTls::createLinkSecurity)));
        regionTransport.start(getBindAddress(configuration.nodePort()));
        linkTransport.start(getBindAddress(configuration.linkPort()));
        ServerCredentials serverCredentials = security.tls() == null
                ? null
                : ServerCredentials.open(directory.getPath().resolve("server-tls"), configuration.name());
        serverDriver = ProcessDriver.open(
                directory.getPath(),
                configuration.region(),
                NbdUrls.createServerUrl(
                                configuration.formatAdvertisedAddress(configuration.nbdPort()),
                                configuration.tlsDirectory())
                        .toString(),
                serverCredentials,
                () -> settings.get().drivers());
        nbdSecurity = security.createChannelSecurity(tls -> tls.createNbdSecurity(requireNonNull(serverCredentials)));
        hostCommands = new ProcessCommands(
                directory.getPath(),
                configuration.region(),
                () -> settings.get().probesByDriver(),
                () -> settings.get().hooks(),
                () -> settings.get().freezesByDriver());
    }

    /** The agent shares the first shard's loop, where it sees the link, and {@link #start} starts it. */
    WitnessAgent createWitnessAgent(ZooKeeperRegion region) {
        var connection = new WitnessConnection(new Worker("witness", fatalHandler), security.tls());
        return new WitnessAgent(loops.getLoop(0), region.getWitnessStore(), connection, region::findRegionPair);
    }

    /** Blocks until the shards run and the NBD server listens. {@code region} must be connected. */
    void start(ZooKeeperRegion region, AuditSink audit, WitnessAgent witness) throws IOException {
        List<CompletableFuture<StartedShard>> startups = IntStream.range(0, Shards.COUNT)
                .mapToObj(index -> {
                    Catalog catalog = region.createCatalog(index, loops.getLoop(index));
                    return stores.get(index)
                            .thenApplyAsync(
                                    store -> startShard(index, store, catalog, region, audit, witness),
                                    loops.getLoop(index));
                })
                .toList();
        List<StartedShard> shards =
                startups.stream().map(CompletableFuture::join).toList();
        attachmentListers.complete(
                shards.stream().map(StartedShard::attachments).toList());
        replicaManagers.complete(shards.stream().map(StartedShard::replicas).toList());
        groupClient.complete(
                new ShardedGroupClient(shards.stream().map(StartedShard::client).toList()));
        new Routes(region, security, regionTransport, linkTransport).start(new Worker("routes", fatalHandler));
        List<SpillDirectory> spillDirectories = new ArrayList<>();
        for (int index = 0; index < Shards.COUNT; index++) {
            spillDirectories.add(SpillDirectory.openDirectory(
                    loops.getLoop(index),
                    directory.getSpillPath(index),
                    stores.get(index).join()::getAvailableBytes));
        }
        var nbdServer = new NbdServer(
                loops, shards.stream().map(StartedShard::gateway).toList(), spillDirectories, nbdSecurity);
        nbdServer.start(getBindAddress(configuration.nbdPort()));
        serverDriver.bindGatewaySocket(nbdServer::listenOnUnixSocket);
    }

    ShardInstruments getInstruments() {
        return instruments;
    }

    /** Blocks until the process may exit. */
    void handOverGroups() {
        shutdown.handOverGroups();
    }

    /** Returns a loop for work that belongs to no shard. */
    EventLoop createLoop(String threadName) {
        return loops.createLoop(threadName);
    }

    /** A shard may call another while that is starting, and must not block. Such a call cannot be cancelled. */
    @Override
    public <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout) {
        return groupClient.isDone()
                ? groupClient.join().call(groupId, request, timeout)
                : groupClient.thenCompose(client -> client.call(groupId, request, timeout));
    }

    /** Blocks until the shards run. */
    @Override
    public CompletableFuture<RegionAttachments> listAttachments(@Nullable String groupName) {
        return attachmentListers.join().stream()
                .map(shard -> shard.listAttachments(groupName))
                .reduce(
                        CompletableFuture.completedFuture(RegionAttachments.NONE),
                        (first, second) -> first.thenCombineAsync(second, RegionAttachments::mergeWith));
    }

    @Override
    public CompletableFuture<Map<String, CopyReport>> surveyCopies(Placement placement, List<String> nodeNames) {
        int shardIndex = Shards.getShardIndex(placement.groupId());
        return replicaManagers.thenComposeAsync(
                managers -> managers.get(shardIndex).surveyCopies(placement, nodeNames), loops.getLoop(shardIndex));
    }

    private StartedShard startShard(
            int shardIndex,
            ShardStore store,
            Catalog catalog,
            ZooKeeperRegion region,
            AuditSink audit,
            WitnessAgent witness) {
        EventLoop loop = loops.getLoop(shardIndex);
        RelayingNetwork regionNetwork =
                NodeMessages.createRelayingNetwork(loop, regionTransport.getNetwork(shardIndex));
        Network linkNetwork = linkTransport.getNetwork(shardIndex);
        var supervisor = new ShardSupervisor(
                loop, regionNetwork, configuration.region(), shardIndex, serverDriver, hostCommands, region::listHosts);
        supervisor.start();
        var context = new ShardContext(
                loop,
                regionNetwork,
                linkNetwork,
                catalog,
                supervisor,
                _ -> this,
                region::findRegionPair,
                audit,
                witness);
        var transfers = new TransferScheduler(
                loop,
                linkNetwork,
                linkCoordinator.attachShard(shardIndex, loop, regionNetwork),
                intake,
                TransferOptions.DEFAULT,
                EncoderResources.computeForMachine(
                        Runtime.getRuntime().availableProcessors(),
                        Runtime.getRuntime().maxMemory()));
        Shard shard = new Shard(context, store, transfers, branchLoad);
        shard.start();
        instruments.probeLoop(loop);
        instruments.sampleBacklog(loop, store::measureBacklog);
        instruments.addIsolationDetector(regionNetwork.startIsolationDetector());
        instruments.addHungDiskDetector(shard.getReplicaManager()::isDiskHung);
        instruments.addWaitTimes(shard.getWriteWaitTimes(), transfers.getWaitTimes());
        shutdown.addShard(loop, shard.getReplicaManager());
        region.followStoredCopies(
                regionNetwork.getLocalNode(), shardIndex, loop, shard.getReplicaManager()::listStoredCopies);
        region.followUnlistedCopies(shardIndex, loop, shard.getReplicaManager()::listUnlistedCopies);
        region.followWaitingCopies(shardIndex, loop, shard.getReplicaManager()::listWaitingCopies);
        if (shardIndex == 0) {
            region.startPeerDirectory(loop, linkNetwork);
            witness.start(() -> linkNetwork.listNodes().stream().anyMatch(linkNetwork::isReachable));
            region.followReachability(loop, regionNetwork);
        }
        return new StartedShard(
                shard.getClient(),
                shard.getAttachmentLister(),
                shard.getReplicaManager(),
                new Gateway(
                        regionNetwork.getLocalNode().name(),
                        loop,
                        instruments.meterDiskRequests(shard.getClient()),
                        catalog,
                        shard.getLocalClients()));
    }

    private InetSocketAddress getBindAddress(int port) {
        return new InetSocketAddress(configuration.bindHost(), port);
    }
}
