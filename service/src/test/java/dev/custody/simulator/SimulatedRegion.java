package dev.custody.simulator;

import dev.custody.control.jobs.InMemoryJobStore;
import dev.custody.control.jobs.JobStore;
import dev.custody.group.primary.ServerSupervisor;
import dev.custody.group.primary.ShardContext;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.DriverType;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.RegionHosts;
import dev.custody.model.RegionPair;
import dev.custody.node.NodeMessages;
import dev.custody.simulation.CatalogStore;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A region's nodes, its network, and stand-ins for the parts that ZooKeeper provides. */
final class SimulatedRegion {
    private static final long SPACE_REPORT_DELAY_MILLIS = 3_000;
    private static final Duration AUDIT_DELAY = Duration.ofMillis(500);

    private final List<DiskSet> writableDiskSets = new ArrayList<>();
    private final List<String> unclearedGroupNames = new ArrayList<>();
    private final Set<AuditEvent> auditEvents = new LinkedHashSet<>();
    private static final int NODE_COUNT = 3;

    private final Scheduler scheduler;
    private RegionPair pair;
    private final NetworkFabric network;
    private final NetworkFabric link;
    private final CatalogStore catalog;
    private final SimulatedWitnessStore witnessStore;
    private final JobStore jobStore = new InMemoryJobStore();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<String> stoppedPeerNodeNames = new ArrayList<>();
    private SimulatedNode.NodeProcess controller;
    private Duration auditDelay = AUDIT_DELAY;
    private BiFunction<SimulatedEventLoop, Network, ServerSupervisor> supervisorFactory =
            (loop, _) -> new SimulatedServers(loop, this::listHosts);

    /** Changes the hosts that the region reports, as the removal of a node or of a driver does. */
    UnaryOperator<Stream<RegionHosts.Host>> editHosts = UnaryOperator.identity();

    SimulatedRegion(Scheduler scheduler, RegionPair pair, NetworkFabric link) {
        this.scheduler = scheduler;
        this.pair = pair;
        this.link = link;
        this.network = new NetworkFabric(scheduler);
        this.catalog = new CatalogStore(scheduler);
        this.witnessStore = new SimulatedWitnessStore(pair, catalog, nodes);
        catalog.setPlacementRequestHandler(this::placeGroup);
        listNodeNames().forEach(name -> nodes.add(new SimulatedNode(name, this, scheduler)));
        nodes.forEach(SimulatedNode::start);
        electController();
    }

    String getName() {
        return pair.localRegion();
    }

    RegionPair getPair() {
        return pair;
    }

    NetworkFabric getNetwork() {
        return network;
    }

    CatalogStore getCatalog() {
        return catalog;
    }

    SimulatedWitnessStore getWitnessStore() {
        return witnessStore;
    }

    JobStore getJobStore() {
        return jobStore;
    }

    List<SimulatedNode> listNodes() {
        return nodes;
    }

    List<String> listNodeNames() {
        return listNodeNames(pair.localRegion());
    }

    SimulatedNode chooseNode() {
        return nodes.get(scheduler.getRandom().nextInt(nodes.size()));
    }

    void placeGroup(String groupName) {
        List<String> replicas = new ArrayList<>(listNodeNames());
        Collections.shuffle(replicas, scheduler.getRandom());
        catalog.createPlacement(groupName, replicas);
    }

    List<RegionHosts.Host> listHosts() {
        return editHosts.apply(listAllHosts().stream()).toList();
    }

    private List<RegionHosts.Host> listAllHosts() {
        Map<String, DriverType> driverTypes = new TreeMap<>(Map.of(
                "process",
                DriverType.PROCESS,
                SimulatedHost.DRIVER_NAME,
                DriverType.PROCESS,
                SimulatedHost.FAILING_DRIVER_NAME,
                DriverType.PROCESS,
                "vm",
                DriverType.QEMU));
        return listNodes().stream()
                .map(node -> new RegionHosts.Host(node.getName(), true, node.isAlive(), driverTypes, false))
                .toList();
    }

    /** Applies to each node from its next start. */
    void setSupervisorFactory(BiFunction<SimulatedEventLoop, Network, ServerSupervisor> factory) {
        supervisorFactory = factory;
    }

    void setAuditDelay(Duration delay) {
        auditDelay = delay;
    }

    /** Makes {@code nodeNames}, which never run, addressable on the link. Applies to each node from its next start. */
    void addStoppedPeerNodes(List<String> nodeNames) {
        stoppedPeerNodeNames.addAll(nodeNames);
    }

    ShardContext connectNode(NodeId id, SimulatedEventLoop loop) {
        List<String> peerNodeNames = new ArrayList<>(listNodeNames(pair.peerRegion()));
        peerNodeNames.addAll(stoppedPeerNodeNames);
        Network regionNetwork = NodeMessages.createRelayingNetwork(loop, network.attachNode(id, loop, listNodeNames()));
        Network linkNetwork = link.attachNode(id, loop, peerNodeNames);
        return new ShardContext(
                loop,
                regionNetwork,
                linkNetwork,
                catalog.openView(id.name(), loop),
                supervisorFactory.apply(loop, regionNetwork),
                UnaryOperator.identity(),
                () -> pair,
                (events, onDurable) -> loop.schedule(auditDelay, () -> {
                    auditEvents.addAll(events);
                    onDurable.run();
                }),
                witnessStore.createAgent(id.name(), loop, linkNetwork));
    }

    /** Returns the group's distinct events. A submission is lost if its node crashes within {@link #AUDIT_DELAY}. */
    List<AuditEvent> listAuditEvents(String groupName) {
        return auditEvents.stream()
                .filter(event -> groupName.equals(event.group()))
                .toList();
    }

    /** Returns whether every group has all its replicas in sync, each as the process that now runs. */
    boolean isFullyReplicated() {
        return nodes.stream()
                .allMatch(node -> node.isAlive()
                        && catalog.listPlacements().stream()
                                .allMatch(placement -> placement
                                        .inSync()
                                        .contains(node.getProcess().id())));
    }

    /**
     * The result tells whether a write that is sent now may fail for lack of space: two nodes are full before it is
     * answered, or were so recently that the primary may not know otherwise.
     */
    BooleanSupplier watchSpaceShortage() {
        long startMillis = scheduler.getTimeMillis() - SPACE_REPORT_DELAY_MILLIS;
        return () ->
                nodes.stream().filter(node -> node.wasFullSince(startMillis)).count() >= 2;
    }

    /** Names a group once for each of the {@link FaultInjector}'s recoveries with data loss whose {@code attachment clear} is not done. */
    List<String> getUnclearedGroupNames() {
        return unclearedGroupNames;
    }

    /** Returns the writable connections that clients have opened, without those that are known to have ended. */
    List<DiskSet> getWritableDiskSets() {
        return writableDiskSets;
    }

    /** Sends a request through a random node. The future never completes if that node is or gets killed. */
    <R extends GroupReply> CompletableFuture<R> callGroup(String groupName, GroupRequest<R> request) {
        return chooseNode().getProcess().client().call(Names.deriveGroupId(groupName), request, Duration.ofSeconds(30));
    }

    /** Replaces a controller that is killed or paused. A paused one learns of it only after it resumes. */
    private void electController() {
        SimulatedNode.NodeProcess candidate = chooseNode().getProcess();
        if ((controller == null || !controller.loop().isRunning())
                && candidate.loop().isRunning()) {
            if (controller != null) {
                controller.loop().schedule(Duration.ofMillis(700), controller.jobs()::stopControlling);
                SimulatedNode.NodeProcess deposed = controller;
                deposed.loop().schedule(Duration.ofMillis(800), () -> resumeIfElected(deposed));
            }
            controller = candidate;
            controller.jobs().startControlling();
        }
        scheduler.schedule(Duration.ofMillis(500), this::electController);
    }

    private void resumeIfElected(SimulatedNode.NodeProcess process) {
        if (process.id().equals(controller.id())) {
            process.jobs().startControlling();
        }
    }

    private static List<String> listNodeNames(String regionName) {
        return IntStream.rangeClosed(1, NODE_COUNT)
                .mapToObj(number -> regionName + "-" + number)
                .toList();
    }

    void markReplaced() {
        pair = pair.markReplaced();
    }
}
