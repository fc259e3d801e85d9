package dev.custody.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.primary.ServerSupervisor.Goal;
import dev.custody.group.primary.ServerSupervisor.Plan;
import dev.custody.model.DiskSpec;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.model.Shards;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.WireCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ShardSupervisorTest {
    private static final UUID GROUP_ID = Names.deriveGroupId("orders");
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(20);
    private static final ServerSpec DB = createServer("db", 1, "b", FakeDriver.NAME);
    private static final ServerSpec APP = createServer("app", 2, "c", FakeDriver.NAME);
    private static final ServerSpec WEB = createServer("web", 3, "b", FakeDriver.NAME);
    private static final List<ServerSpec> SERVERS = List.of(WEB, DB, APP);

    private final List<String> events = new ArrayList<>();
    private final List<List<String>> stopResults = new ArrayList<>();
    private final List<String> killedNames = new ArrayList<>();
    private final Map<String, FakeDriver> drivers = new HashMap<>();
    private final Map<String, SimulatedEventLoop> loops = new HashMap<>();
    private final Map<String, ShardSupervisor> supervisors = new HashMap<>();
    private InMemoryOwnerLog ownerLog = new InMemoryOwnerLog();
    private Scheduler scheduler;
    private NetworkFabric fabric;
    private long sequence;

    @BeforeEach
    void startRegion() {
        startRegion(1);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void followsBootOrderAcrossHostsDespiteMessageFaults(long seed) {
        startRegion(seed);
        fabric.setFaultProbabilities(0.1, 0.2, 0.2);

        applyPlan("a", 1, 1, Goal.RUNNING, SERVERS);
        assertThat(supervisors.get("a").listRunningServers(GROUP_ID)).containsExactly("app", "db", "web");
        applyPlan("a", 1, 1, Goal.STOPPED, SERVERS);

        assertThat(events)
                .containsExactly("start db@1", "start app@1", "start web@1", "stop web", "stop app", "stop db");
        assertThat(stopResults).containsExactly(List.of());
        assertThat(supervisors.get("a").listRunningServers(GROUP_ID)).isEmpty();
    }

    @Test
    void usesHomeNodeWithoutHostForThisRegion() {
        var server = new ServerSpec("db", 1, FakeDriver.NAME, Map.of(), Map.of("south", "b"), List.of());
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(server));

        assertThat(drivers.get("c").instances).hasSize(1);
    }

    @Test
    void sendsNothingForGroupWithoutManagedServers() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of());
        applyPlan("a", 1, 1, Goal.STOPPED, List.of());

        assertThat(stopResults).containsExactly(List.of());
        assertThat(fabric.getSentMessageCount()).isZero();
    }

    @Test
    void adoptsServersAfterEveryNodeRestarts() {
        startServers();
        NODES.forEach(this::startNode);
        applyPlan("b", 2, 1, Goal.RUNNING, SERVERS);

        assertThat(events).isEmpty();
        assertThat(supervisors.get("b").listRunningServers(GROUP_ID)).containsExactly("app", "db", "web");
    }

    @Test
    void restartsExitedServerAfterItsHostRestarts() {
        startServers();
        drivers.get("c").instances.clear();
        startNode("c");
        scheduler.runFor(SETTLE_DURATION);

        assertThat(events).containsExactly("start app@1");
    }

    @Test
    void resumesStopWithFullGraceAfterHostRestart() {
        startServers();
        drivers.get("b").serversIgnoringStop.add("web");
        submitPlan("a", 1, 1, Goal.STOPPED, SERVERS);
        scheduler.runFor(FakeDriver.STOP_GRACE.dividedBy(2));

        NODES.forEach(this::startNode);
        submitPlan("a", 2, 1, Goal.RUNNING, SERVERS);
        scheduler.runFor(FakeDriver.STOP_GRACE.minusMillis(1));
        assertThat(events).isEmpty();
        assertThat(listConditions()).containsExactly("web on b: pending (stopping the previous instance)");
        scheduler.runFor(SETTLE_DURATION);

        assertThat(events).containsExactly("kill web", "start web@1");
        assertThat(listConditions()).isEmpty();
    }

    @Test
    void neitherSignalsNorKillsBeforeTheCommitAndTimesNoHostOutMeanwhile() {
        startServers();
        drivers.get("c").serversIgnoringStop.add("app");
        ownerLog.commitsStops = false;
        applyPlan("a", 1, 1, Goal.STOPPED, SERVERS);
        assertThat(events).isEmpty();

        ownerLog.commitsStops = true;
        scheduler.runFor(FakeDriver.STOP_GRACE.dividedBy(2));
        ownerLog.commitsStops = false;
        scheduler.runFor(SETTLE_DURATION);
        assertThat(events).containsExactly("stop web");

        ownerLog.commitsStops = true;
        scheduler.runFor(SETTLE_DURATION);
        assertThat(events).containsExactly("stop web", "kill app", "stop db");
        assertThat(stopResults).containsExactly(List.of());
        assertThat(killedNames).containsExactly("app");
    }

    @Test
    void restartsCrashingServerWithGrowingBackoff() {
        startServers();
        for (int secondCount = 0; secondCount < 120; secondCount++) {
            drivers.get("c").instances.clear();
            scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(events).containsOnly("start app@1").hasSizeBetween(5, 8);
    }

    @Test
    void neitherStartsNorStopsWhileGoalIsUnchanged() {
        startServers();
        applyPlan("a", 1, 1, Goal.UNCHANGED, SERVERS);
        drivers.get("c").instances.clear();
        scheduler.runFor(SETTLE_DURATION);

        assertThat(events).isEmpty();
        assertThat(supervisors.get("a").listRunningServers(GROUP_ID)).containsExactly("db", "web");
    }

    @Test
    void replacesServersOfLowerEpoch() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        applyPlan("a", 1, 3, Goal.RUNNING, List.of(DB));

        assertThat(events).containsExactly("start db@1", "stop db", "start db@3");
    }

    @Test
    void ignoresStalePrimaryEvenAfterHostRestart() {
        applyPlan("a", 2, 1, Goal.RUNNING, List.of(DB));
        supervisors.get("a").withdrawPlan(GROUP_ID);
        startNode("b");
        ownerLog.isTermCurrent = false;
        applyPlan("c", 1, 1, Goal.STOPPED, List.of(DB));

        assertThat(events).containsExactly("start db@1");
        assertThat(stopResults).containsExactly(List.of("db"));
    }

    @Test
    void killsAfterGraceAndReportsServerThatSurvives() {
        startServers();
        drivers.get("b").serversIgnoringStop.add("web");
        drivers.get("b").serversIgnoringKill.add("web");
        drivers.get("c").serversIgnoringStop.add("app");
        applyPlan("a", 1, 1, Goal.STOPPED, SERVERS);

        assertThat(events).containsExactly("kill app", "stop db");
        assertThat(stopResults).containsExactly(List.of("web"));
        assertThat(killedNames).containsExactly("app");
    }

    @Test
    void endsStopWithoutUnreachableHostWhichStopsOnReturn() {
        startServers();
        fabric.partitionNodes(List.of("b"), List.of("a", "c"));
        submitPlan("a", 1, 1, Goal.STOPPED, SERVERS);
        // The host has two stages, and is waited for once.
        scheduler.runFor(PlanExecution.STOP_RESPONSE_TIMEOUT.plusSeconds(2));
        assertThat(stopResults).containsExactly(List.of("db", "web"));

        fabric.healPartitions();
        scheduler.runFor(SETTLE_DURATION);
        assertThat(events).containsExactlyInAnyOrder("stop app", "stop web", "stop db");
        assertThat(stopResults).hasSize(1);
    }

    @Test
    void startsOtherServersDespiteUnknownDriverAndHost() {
        var unknownDriver = createServer("first", 0, "b", "absent");
        var unknownHost = createServer("second", 1, "z", FakeDriver.NAME);
        submitPlan("a", 1, 1, Goal.RUNNING, List.of(unknownDriver, unknownHost, APP));
        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(events).containsExactly("start app@1");
    }

    @Test
    void stopsMovedServerBeforeNextStage() {
        startServers();
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB, createServer("app", 2, "a", FakeDriver.NAME)));

        assertThat(events).containsExactlyInAnyOrder("stop web", "stop app", "start app@1");
        assertThat(events).endsWith("start app@1");
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void stopsMovedOrRemovedServersInDescendingBootOrderUnderNewPrimary(long seed) {
        startRegion(seed);
        startServers();
        supervisors.get("a").withdrawPlan(GROUP_ID);
        fabric.setFaultProbabilities(0.1, 0.2, 0.2);
        List<ServerSpec> movedServers =
                SERVERS.stream().map(server -> server.withHost("north", "a")).toList();

        applyPlan("c", 2, 1, Goal.RUNNING, seed % 2 == 0 ? movedServers : List.of());
        scheduler.runFor(SETTLE_DURATION);

        assertThat(events).startsWith("stop web", "stop app", "stop db").hasSize(seed % 2 == 0 ? 6 : 3);
    }

    @Test
    void movesServersDespiteAnUnkillableOneAndASilentHostAndListsThemMeanwhile() {
        startServers();
        drivers.get("b").serversIgnoringStop.add("web");
        drivers.get("b").serversIgnoringKill.add("web");
        fabric.partitionNodes(List.of("c"), List.of("a", "b"));

        submitPlan(
                "a",
                1,
                1,
                Goal.RUNNING,
                SERVERS.stream().map(server -> server.withHost("north", "a")).toList());
        scheduler.runFor(FakeDriver.STOP_GRACE);
        assertThat(listConditions()).hasSize(SERVERS.size());
        assertThat(events).isEmpty();
        scheduler.runFor(Duration.ofMinutes(2));

        assertThat(events).containsExactly("stop db", "start db@1", "start app@1", "start web@1");
    }

    @Test
    void stopsRemovedServerOnHostUnknownToNewPrimary() {
        startServers();
        supervisors.get("a").withdrawPlan(GROUP_ID);
        applyPlan("b", 2, 1, Goal.RUNNING, List.of(DB, WEB));
        scheduler.runFor(Duration.ofMinutes(1));

        assertThat(events).containsExactly("stop app");
    }

    @Test
    void answersEveryRepeatedStop() {
        startServers();
        submitPlan("a", 1, 1, Goal.STOPPED, SERVERS);
        scheduler.runUntil("two servers have stopped", () -> events.size() == 2, SETTLE_DURATION);
        sequence--;
        submitPlan("a", 1, 1, Goal.STOPPED, SERVERS);
        applyPlan("a", 1, 1, Goal.STOPPED, SERVERS);

        assertThat(stopResults).containsExactly(List.of(), List.of(), List.of());
    }

    @Test
    void leavesServersAndDropsCallbackOfWithdrawnPlan() {
        startServers();
        submitPlan("a", 1, 1, Goal.STOPPED, SERVERS);
        supervisors.get("a").withdrawPlan(GROUP_ID);
        scheduler.runFor(Duration.ofMinutes(2));

        assertThat(events).isEmpty();
        assertThat(stopResults).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"db, c", "renamed, b", "renamed, c"})
    void startsSuccessorOnlyAfterEarlierInstanceHasExitedEvenUnderNewPrimary(String serverName, String host) {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        drivers.get("b").serversIgnoringStop.add("db");
        supervisors.get("a").withdrawPlan(GROUP_ID);

        applyPlan("c", 2, 1, Goal.RUNNING, List.of(createServerWithDisks(serverName, host, "db")));

        assertThat(events).containsExactly("start db@1", "kill db", "start %s@1".formatted(serverName));
    }

    @Test
    void restartsServerThatLostDiskBeforeItsNewOwnerStarts() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(createServerWithDisks("db", "b", "db", "logs")));
        drivers.get("b").serversIgnoringStop.add("db");

        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB, createServerWithDisks("archiver", "c", "logs")));

        assertThat(events).startsWith("start db@1", "kill db");
        assertThat(events.subList(2, events.size())).containsExactlyInAnyOrder("start db@1", "start archiver@1");
    }

    @Test
    void fencesInstanceOnSilentHostAndReplacesItWhenServerMovesBack() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        fabric.partitionNodes(List.of("b"), List.of("a", "c"));
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(createServerWithDisks("db", "c", "db")));
        assertThat(ownerLog.getOwnerTable().owners().get("db").instanceId())
                .isEqualTo(drivers.get("c").instances.getFirst().instanceId());

        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        fabric.healPartitions();
        scheduler.runFor(SETTLE_DURATION);

        assertThat(events).containsExactly("start db@1", "start db@1", "stop db", "stop db", "start db@1");
        assertThat(ownerLog.getOwnerTable().owners().get("db").instanceId())
                .isEqualTo(drivers.get("b").instances.getFirst().instanceId());
    }

    @Test
    void releasesDiskOfServerThatIsNoLongerManagedAfterItExits() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        drivers.get("b").serversIgnoringStop.add("db");

        submitPlan("a", 1, 1, Goal.RUNNING, List.of());
        scheduler.runUntil(
                "the disk has no owner", () -> ownerLog.getOwnerTable().owners().isEmpty(), SETTLE_DURATION);

        assertThat(events).containsExactly("start db@1", "kill db");
    }

    @Test
    void reportsFailedStartCrashAndSilentHostUntilEachEnds() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB, createServer("app", 2, "c", "absent")));
        assertThat(listConditions()).singleElement().asString().contains("app on c: failed", "driver=absent");

        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB, APP));
        assertThat(listConditions()).isEmpty();

        drivers.get("c").instances.clear();
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(listConditions()).singleElement().asString().startsWith("app on c: crashed");

        fabric.partitionNodes(List.of("b"), List.of("a", "c"));
        scheduler.runFor(SETTLE_DURATION);
        assertThat(listConditions()).containsExactly("db on b: unknown (the host does not answer)");
        assertThat(supervisors.get("a").listRunningServers(GROUP_ID)).containsExactly("app");

        fabric.healPartitions();
        scheduler.runFor(SETTLE_DURATION);
        assertThat(listConditions()).isEmpty();
    }

    @Test
    void repeatsAStopSignalThatFailed() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        drivers.get("b").failingStopCount = 3;

        applyPlan("a", 1, 1, Goal.STOPPED, List.of(DB));

        assertThat(events).containsExactly("start db@1", "stop db");
        assertThat(killedNames).isEmpty();
    }

    @Test
    void namesAKillOnlyInTheResultOfItsOwnStop() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        drivers.get("b").serversIgnoringStop.add("db");
        applyPlan("a", 1, 1, Goal.STOPPED, List.of(DB));
        drivers.get("b").serversIgnoringStop.clear();

        applyPlan("a", 1, 3, Goal.RUNNING, List.of(DB));
        applyPlan("a", 1, 3, Goal.STOPPED, List.of(DB));

        assertThat(killedNames).containsExactly("db");
        assertThat(ownerLog.getOwnerTable().instanceIds()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"db, c", "renamed, b", "renamed, c"})
    void startsSuccessorWithoutDisksOnlyAfterEarlierInstanceHasExited(String serverName, String host) {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(createServerWithDisks("db", "b")));
        drivers.get("b").serversIgnoringStop.add("db");
        supervisors.get("a").withdrawPlan(GROUP_ID);

        applyPlan("c", 2, 1, Goal.RUNNING, List.of(createServerWithDisks(serverName, host)));

        assertThat(events).containsExactly("start db@1", "kill db", "start %s@1".formatted(serverName));
    }

    @Test
    void namesUnmanagedServerOfSilentHostUnderNewPrimary() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        supervisors.get("a").withdrawPlan(GROUP_ID);
        fabric.partitionNodes(List.of("b"), List.of("a", "c"));

        applyPlan("c", 2, 1, Goal.STOPPED, List.of());

        assertThat(stopResults).containsExactly(List.of("db"));
    }

    @Test
    void obeysPrimaryWhoseTermWasRolledBack() {
        applyPlan("a", 7, 1, Goal.RUNNING, List.of(DB));
        NODES.forEach(this::startNode);
        ownerLog = new InMemoryOwnerLog();

        applyPlan("a", 2, 1, Goal.STOPPED, List.of(DB));
        applyPlan("a", 2, 3, Goal.RUNNING, List.of(DB));

        assertThat(events).containsExactly("start db@1", "stop db", "start db@3");
        assertThat(stopResults).containsExactly(List.of());
    }

    @Test
    void stopsMovedServerOnItsFormerHostInBootOrderUnderNewPrimary() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB, APP));
        supervisors.get("a").withdrawPlan(GROUP_ID);
        drivers.get("c").serversIgnoringStop.add("app");
        drivers.get("b").serversIgnoringStop.add("db");

        submitPlan("c", 2, 1, Goal.STOPPED, List.of(createServer("db", 1, "a", FakeDriver.NAME), APP));
        scheduler.runUntil("app has stopped", () -> events.contains("kill app"), SETTLE_DURATION);
        scheduler.runFor(FakeDriver.STOP_GRACE.dividedBy(2));
        assertThat(events).doesNotContain("kill db");
        scheduler.runUntil("the stop has ended", () -> !stopResults.isEmpty(), SETTLE_DURATION);

        assertThat(events).endsWith("kill app", "kill db");
    }

    /** QEMU's monitor does not answer until its disks are attached. */
    @Test
    void confirmsAStartOnlyByASuccessfulInspection() {
        drivers.get("b").failsInspections = true;

        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));
        assertThat(listConditions()).singleElement().asString().contains("pending", "starting");
        scheduler.runFor(Duration.ofMinutes(1));
        assertThat(listConditions()).singleElement().asString().contains("failed", "the monitor does not answer");
        assertThat(supervisors.get("a").listRunningServers(GROUP_ID)).isEmpty();
        drivers.get("b").failsInspections = false;
        scheduler.runFor(SETTLE_DURATION);

        assertThat(listConditions()).isEmpty();
        assertThat(events).containsExactly("start db@1");
    }

    @Test
    void doesNotCountAnAdoptedInstanceAsRunningWhileItsInspectionsFail() {
        drivers.get("b").failsInspections = true;
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));

        startNode("b");
        scheduler.runFor(Duration.ofSeconds(70));

        assertThat(listConditions()).singleElement().asString().contains("failed", "the monitor does not answer");
        drivers.get("b").failsInspections = false;
        scheduler.runFor(SETTLE_DURATION);
        assertThat(listConditions()).isEmpty();
        assertThat(events).containsExactly("start db@1");
    }

    @Test
    void givesEachHostTheOrderOfItsServers() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB, APP));

        assertThat(drivers.get("b").startOrder)
                .isEqualTo(new ServerDriver.StartOrder(Map.of("db", DB.bootOrder()), List.of("storage")));
    }

    @Test
    void doesNotCountAServerAsRunningOnceItsInspectionsFail() {
        applyPlan("a", 1, 1, Goal.RUNNING, List.of(DB));

        drivers.get("b").failsInspections = true;
        scheduler.runFor(Duration.ofSeconds(15));

        assertThat(listConditions()).singleElement().asString().contains("paused", "the monitor does not answer");
        drivers.get("b").failsInspections = false;
        scheduler.runFor(SETTLE_DURATION);
        assertThat(listConditions()).isEmpty();
    }

    private void startRegion(long seed) {
        scheduler = new Scheduler(seed);
        fabric = new NetworkFabric(scheduler);
        fabric.setCodec(new WireCodec(List.of(ServerMessage.class)));
        for (String node : NODES) {
            drivers.put(node, new FakeDriver(scheduler, events));
            startNode(node);
        }
    }

    private void startNode(String node) {
        var loop = new SimulatedEventLoop(scheduler);
        SimulatedEventLoop previousLoop = loops.put(node, loop);
        if (previousLoop != null) {
            previousLoop.kill();
        }
        var network = fabric.attachNode(new NodeId(node, scheduler.getRandom().nextLong()), loop, NODES);
        var supervisor = new ShardSupervisor(
                loop,
                network,
                "north",
                Shards.getShardIndex(GROUP_ID),
                drivers.get(node),
                new FakeCommands(),
                List::of);
        supervisor.start();
        supervisors.put(node, supervisor);
    }

    private void startServers() {
        applyPlan("a", 1, 1, Goal.RUNNING, SERVERS);
        assertThat(events).hasSize(SERVERS.size());
        events.clear();
    }

    private void applyPlan(String primary, long term, long epoch, Goal goal, List<ServerSpec> servers) {
        submitPlan(primary, term, epoch, goal, servers);
        scheduler.runFor(SETTLE_DURATION);
    }

    private void submitPlan(String primary, long term, long epoch, Goal goal, List<ServerSpec> servers) {
        var plan = new Plan(GROUP_ID, "orders", term, ++sequence, epoch, goal, servers, "c", List.of("storage"));
        supervisors.get(primary).applyPlan(plan, ownerLog, result -> {
            stopResults.add(result.unstoppedNames());
            killedNames.addAll(result.killedNames());
        });
    }

    private static ServerSpec createServer(String name, int bootOrder, String host, String driver) {
        return new ServerSpec(
                name, bootOrder, driver, Map.of(), Map.of("north", host), List.of(new DiskSpec(name, 512)));
    }

    private static ServerSpec createServerWithDisks(String name, String host, String... diskNames) {
        List<DiskSpec> disks = Stream.of(diskNames)
                .map(diskName -> new DiskSpec(diskName, 512))
                .toList();
        return new ServerSpec(name, 1, FakeDriver.NAME, Map.of(), Map.of("north", host), disks);
    }

    private List<String> listConditions() {
        return supervisors.get("a").listServersNotRunning(GROUP_ID).stream()
                .map(ServerCondition::formatText)
                .toList();
    }
}
