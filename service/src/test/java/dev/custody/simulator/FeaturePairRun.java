package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.OperationsSimulation.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.ServerSpec;
import dev.custody.simulation.Scheduler;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Overlaps two {@link Feature}s on a group that starts active in north, under {@link OperationsSimulation}'s load and oracles. */
final class FeaturePairRun implements SeededRun {
    private static final String MANAGED_NAME = "managed";
    private static final String DAMAGED_NAME = "damaged";

    final Deployment deployment;
    final Site north;
    final Site south;
    private final OperationsSimulation simulation;
    private final RandomOperations operations;
    private final Scheduler scheduler;
    private final List<Feature> features;
    private final List<Runnable> repairs = new ArrayList<>();
    private final Map<String, SimulatedHost> hosts = new TreeMap<>();

    /** The seed decides the order of two {@code features}. A single one overlaps the permanent loss of a region. */
    FeaturePairRun(long seed, List<Feature> features) {
        // The production supervisor would fence the group's clients from the disks of a restored managed server.
        simulation = new OperationsSimulation(seed, !features.contains(Feature.SERVER_MOVE));
        operations = simulation.createOperations();
        deployment = simulation.getDeployment();
        scheduler = deployment.scheduler;
        north = deployment.north;
        south = deployment.south;
        this.features = new ArrayList<>(features);
        Collections.shuffle(this.features, scheduler.getRandom());
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    @Override
    public void run() {
        simulation.createGroupWithBackup();
        failOverToNorth();
        features.stream().sorted().forEach(feature -> feature.preparation.accept(this));
        if (features.size() == 1) {
            Feature feature = features.getFirst();
            new PeerLossScenario(deployment, GROUP_NAME)
                    .run(_ -> feature.step.accept(this), simulation.getBackups(), this::stopManagedWrites);
        } else {
            overlapFeatures();
            simulation.settleJobs();
            checkManagedServer();
            simulation.checkGroups();
        }
    }

    private void overlapFeatures() {
        boolean stallsTransfers = scheduler.getRandom().nextInt(3) == 0;
        deployment.link.setDropFilter(message -> stallsTransfers && message instanceof MirrorMessage.DeltaChunk);
        for (Feature feature : features) {
            deployment.record("start " + feature);
            feature.step.accept(this);
            deployment.runUpTo(scheduler.getRandom().nextBoolean() ? 300 : 2_000);
        }
        deployment.runUpTo(20_000);
        deployment.link.setDropFilter(_ -> false);
        repairs.forEach(Runnable::run);
    }

    void splitGroup() {
        GroupReply.Status status = south.tryCall(GROUP_NAME, new GroupRequest.GetStatus());
        if (status != null) {
            south.operator().submitJob(JobAction.TAKEOVER, true, status);
        }
    }

    void submitJob(JobAction action) {
        operations.submitInBothRegions(GROUP_NAME, action);
    }

    void awaitJobsBriefly() {
        scheduler.tryRunUntil(
                () -> north.operator().isIdle() && south.operator().isIdle(), Duration.ofSeconds(6));
    }

    void applyPlan() {
        operations.applyPlan(north, GROUP_NAME);
    }

    void useBackup(JobAction action, JobTarget target) {
        deployment.sites.forEach(site -> operations.useNewestBackup(site, action, false, target));
    }

    void restoreInPlace(boolean force) {
        operations.useNewestBackup(north, JobAction.RESTORE_IN_PLACE, force, JobTarget.NONE);
    }

    void changeSpec(UnaryOperator<GroupSpec> change) {
        for (Site site : deployment.sites) {
            GroupReply.Detail detail = site.tryCall(GROUP_NAME, new GroupRequest.GetDetail(null));
            if (detail != null && detail.spec() != null && !detail.status().deleted()) {
                site.tryCall(GROUP_NAME, new GroupRequest.ApplySpec(change.apply(detail.spec()), false));
            }
        }
    }

    /** Adds or replaces a server, which has one disk of the same name. */
    void putServer(String name, String driverName, Map<String, String> hostsByRegion) {
        var server = new ServerSpec(
                name, 1, driverName, Map.of(), hostsByRegion, List.of(new DiskSpec(name, BackupFixture.DISK_BYTES)));
        changeSpec(spec -> Deployment.replaceServers(
                spec,
                Stream.concat(
                                spec.servers().stream()
                                        .filter(other -> !other.name().equals(name)),
                                Stream.of(server))
                        .toList(),
                spec.autoTakeoverMillis()));
    }

    void startManagedServer() {
        changeSpec(spec -> Deployment.createSpec(GROUP_NAME, spec.rpoMillis(), false));
        deployment.sites.forEach(site -> hosts.putAll(SimulatedHost.installHosts(site, GROUP_NAME)));
        restartNodes(_ -> {});
        deployment.sites.forEach(Site::awaitFullReplication);
        deployment.resolveGroup(GROUP_NAME);
        moveManagedServer(1);
        scheduler.runFor(Duration.ofSeconds(5));
    }

    void moveManagedServer(int nodeNumber) {
        putServer(
                MANAGED_NAME,
                SimulatedHost.DRIVER_NAME,
                Map.of("north", "north-" + nodeNumber, "south", "south-" + nodeNumber));
    }

    private void stopManagedWrites() {
        hosts.values().forEach(host -> host.listLiveAppenders().forEach(RecordAppender::stopAppending));
    }

    /**
     * The server must come to run only where the surviving spec puts it, and be able to write there. Only a recovery
     * without {@code startServers} removes its driver, and then it must run nowhere.
     */
    private void checkManagedServer() {
        if (hosts.isEmpty()) {
            deployment.sites.forEach(site -> site.operator().checkServersStarted());
            return;
        }
        deployment.resolveGroup(GROUP_NAME);
        Site active = north.awaitStatus(GROUP_NAME).state() == CustodyState.ACTIVE ? north : south;
        boolean isRecovered = active.operator().listJobs().stream()
                .anyMatch(
                        job -> GROUP_NAME.equals(RegionRecord.getTarget(job).newGroup()) && RegionRecord.hasActed(job));
        List<ServerSpec> servers = active.awaitDetail(GROUP_NAME).spec().servers().stream()
                .filter(server -> server.name().equals(MANAGED_NAME))
                .toList();
        assertThat(servers).allMatch(server -> server.driver() != null || isRecovered);
        List<SimulatedHost> expectedHosts = servers.stream()
                .filter(server -> server.driver() != null)
                .map(server -> hosts.get(server.hosts().get(active.region().getName())))
                .toList();
        scheduler.runUntil(
                "the managed server writes on its host alone",
                () -> hosts.values().stream()
                        .allMatch(host -> host.listLiveAppenders().size() == (expectedHosts.contains(host) ? 1 : 0)
                                && host.listLiveAppenders().stream()
                                        .noneMatch(appender -> appender.getAcknowledgedRecords()
                                                .isEmpty())),
                Site.RECOVERY_TIMEOUT);
    }

    /** Gives north a newest backup of which one block is lost on every replica. */
    void createDamagedBackup() {
        putServer(DAMAGED_NAME, null, Map.of());
        south.forceTakeover(GROUP_NAME);
        var disk = new ModelDisk(
                north, new ExportName(GROUP_NAME, DAMAGED_NAME, null, null), new byte[BackupFixture.DISK_BYTES]);
        disk.writeDenseRange(0, BackupFixture.LOSER_BYTES);
        disk.close();
        deployment.resolveGroup(GROUP_NAME);
        failOverToNorth();
        scheduler.runFor(Duration.ofSeconds(20));
        StoredBlocks.flipBlock(north.region().listNodes(), Arrays.copyOf(disk.copyContent(), BLOCK_BYTES));
        simulation.getBackups().recordDamage(new LostRange(DAMAGED_NAME, 0, BLOCK_BYTES));
    }

    void exhaustStateBudget() {
        restartNodes(node -> node.setMaxStateBytes(1));
        deployment.sites.forEach(Site::awaitFullReplication);
        repairs.add(() -> restartNodes(node -> node.setMaxStateBytes(StorageOptions.SMALL.maxStateBytes())));
    }

    void crashNodes(Site site, int nodeCount) {
        for (SimulatedNode node : listNodesFromPrimary(site, nodeCount)) {
            node.crash();
            repairs.add(node::start);
        }
    }

    void loseQuorum(Site site) {
        for (String nodeName : site.region().listNodeNames()) {
            site.region().getCatalog().setConnected(nodeName, false);
            repairs.add(() -> site.region().getCatalog().setConnected(nodeName, true));
        }
        crashNodes(site, 2);
    }

    void fillVolumes(Site site, int nodeCount) {
        for (SimulatedNode node : listNodesFromPrimary(site, nodeCount)) {
            node.fillVolume();
            repairs.add(node::freeVolume);
        }
    }

    private static List<SimulatedNode> listNodesFromPrimary(Site site, int nodeCount) {
        NodeId primary = site.region()
                .getCatalog()
                .getPlacement(Names.deriveGroupId(GROUP_NAME))
                .primary();
        return site.region().listNodes().stream()
                .sorted(Comparator.comparing(node -> !node.getName().equals(primary.name())))
                .limit(nodeCount)
                .toList();
    }

    private void restartNodes(Consumer<SimulatedNode> configure) {
        for (Site site : deployment.sites) {
            site.region().listNodes().forEach(SimulatedNode::crash);
            site.region().listNodes().forEach(configure.andThen(SimulatedNode::start));
        }
    }

    private void failOverToNorth() {
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        deployment.resolveGroup(GROUP_NAME);
    }
}
