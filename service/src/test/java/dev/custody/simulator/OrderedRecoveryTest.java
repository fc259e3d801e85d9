package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobOrder;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.model.Shards;
import dev.custody.servers.FakeCommands;
import dev.custody.servers.ServerInstance;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three tiers and an unrelated group, with the production supervisor in both regions. */
class OrderedRecoveryTest {
    private static final Duration BOOT_DURATION = Duration.ofSeconds(20);
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);
    private static final String DIRECTORY = chooseName("directory");
    private static final String DATABASE = chooseName("database");
    private static final String WEB = chooseName("web");
    private static final String OTHER = chooseName("other");
    private static final List<String> ALL_GROUPS = List.of(DIRECTORY, DATABASE, WEB, OTHER);

    /** {@code readyGroups} and {@code runningGroups} are those of the same region at that time. */
    private record Step(
            String region, String group, String server, Set<String> readyGroups, Set<String> runningGroups) {}

    private final List<Step> starts = new ArrayList<>();
    private final List<Step> stops = new ArrayList<>();
    private final Map<UUID, Long> startMillisByInstance = new HashMap<>();
    private final Map<String, Map<String, SimulatedHost>> hostsByRegion = new HashMap<>();
    private final Set<String> brokenGroups = new HashSet<>();
    private PairFixture pair;
    private int jobCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void failoverStopsBackwardsStartsForwardsAndCountsDowntimeUntilReadiness(long seed) {
        createTiers(seed);

        Map<String, CommandResult> results = runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);

        assertThat(results.values()).extracting(CommandResult::outcome).containsOnly(Outcome.DONE);
        assertStopOrder(results);
        assertStartOrder("");
        assertThat(results.get(WEB).downtimeMillis())
                .isBetween(3 * BOOT_DURATION.toMillis(), 3 * BOOT_DURATION.toMillis() + 25_000);
        assertThat(results.get(OTHER).downtimeMillis())
                .isBetween(BOOT_DURATION.toMillis(), BOOT_DURATION.toMillis() + 10_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void keepsTheOrderAndRunsEveryHookWhileNodesFail(long seed) {
        createTiers(seed);
        // A hook that takes time can lose its primary before its result is logged.
        Set<String> hookedGroups = new HashSet<>();
        hostsByRegion
                .get("south")
                .values()
                .forEach(host -> host.commands.hookResult = () -> {
                    String groupName = host.commands.hookRuns.getLast().event().groupName();
                    assertThat(listReadyGroups("south")).contains(groupName);
                    SimulatedEventLoop loop = host.getLoop();
                    var result = new CompletableFuture<Optional<String>>();
                    loop.schedule(Duration.ofSeconds(8), () -> {
                        hookedGroups.add(groupName);
                        result.complete(Optional.empty());
                    });
                    return result;
                });
        for (int faultIndex = 0; faultIndex < 24; faultIndex++) {
            Site site = faultIndex % 2 == 0 ? pair.south : pair.north;
            pair.scheduler.schedule(
                    pair.scheduler.drawDuration(
                            Duration.ofSeconds(faultIndex * 4L), Duration.ofSeconds(faultIndex * 4L + 4)),
                    site.faults()::injectSingleFault);
        }

        Map<String, CommandResult> results = runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);
        assertStopOrder(results);
        for (int attempt = 0; attempt < 10; attempt++) {
            List<String> remainingNames = ALL_GROUPS.stream()
                    .filter(name -> pair.north.awaitStatus(name).state() == CustodyState.ACTIVE)
                    .toList();
            remainingNames.forEach(name -> pair.awaitMirrored(pair.north, name));
            if (!remainingNames.isEmpty()) {
                runJob(pair.north, JobAction.FAILOVER, false, remainingNames);
            }
        }

        pair.scheduler.runUntil(
                "every hook has run", () -> hookedGroups.containsAll(ALL_GROUPS), Duration.ofMinutes(10));
        // A dependency that the first job could not move still serves from north.
        assertThat(listStarts(DATABASE))
                .allMatch(start -> start.readyGroups().contains(DIRECTORY) || !hasMoved(results.get(DIRECTORY)));
        assertThat(listStarts(WEB))
                .allMatch(start -> start.readyGroups().contains(DATABASE) || !hasMoved(results.get(DATABASE)));
    }

    @Test
    void takeoverIsImmediateAndOnlyTheServersWait() {
        createTiers(1);

        String requestId = submitJob(pair.south, JobAction.TAKEOVER, true, ALL_GROUPS);
        pair.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(ALL_GROUPS).allMatch(name -> pair.south.awaitStatus(name).state() == CustodyState.ACTIVE);
        assertThat(getCondition(WEB).state()).isEqualTo(ServerCondition.State.WAITING);
        assertThat(getCondition(WEB).message())
                .startsWith("start_after %s -> %s: server main".formatted(DATABASE, DIRECTORY));
        assertThat(awaitJob(pair.south, requestId).values())
                .extracting(CommandResult::outcome)
                .containsOnly(Outcome.DONE);
        assertStartOrder("");
    }

    @Test
    void automaticTakeoverFollowsTheGraph() {
        createTiers(1, 15_000L);

        pair.north.region().listNodes().forEach(SimulatedNode::crash);

        awaitReadiness(WEB);
        assertStartOrder("");
    }

    @Test
    void drillWaitsOnlyForTheDrillsOfItsJobAndStopsBackwards() {
        createTiers(1);
        runJob(pair.south, JobAction.START_DRILL, false, List.of(DATABASE, WEB));

        assertThat(listStarts(WEB + ".drill"))
                .singleElement()
                .matches(start -> start.readyGroups().equals(Set.of(DATABASE + ".drill")));
        pair.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(listHookRuns()).containsExactlyInAnyOrder(DATABASE + ".drill", WEB + ".drill");

        runJob(pair.south, JobAction.STOP_DRILL, false, List.of(DATABASE + ".drill", WEB + ".drill"));
        assertThat(stops).extracting(Step::group).containsExactly(WEB + ".drill", DATABASE + ".drill");
        assertThat(stops.getLast().runningGroups()).containsExactly(DATABASE + ".drill");

        // The stopped drill of the database is a deleted group, and must not count as ready.
        starts.clear();
        runJob(pair.south, JobAction.START_DRILL, false, ALL_GROUPS);
        assertStartOrder(".drill");
    }

    @Test
    void failedDependencyBlocksOnlyItsDependantsUntilItIsReady() {
        createTiers(1);
        brokenGroups.add(DIRECTORY);

        Map<String, CommandResult> results = runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);

        assertThat(results.get(OTHER).outcome()).isEqualTo(Outcome.DONE);
        assertThat(results.get(WEB).reason()).isEqualTo(RefusalReason.SERVERS_NOT_RUNNING);
        assertThat(results.get(WEB).downtimeMillis()).isNull();
        assertThat(results.get(WEB).message())
                .contains(
                        "blocked (start_after %s -> %s: server main".formatted(DATABASE, DIRECTORY),
                        "not ready after 90s; ready_command: exit code 1");
        assertThat(starts).extracting(Step::group).containsExactlyInAnyOrder(DIRECTORY, OTHER);
        assertThat(listHookRuns()).containsExactly(OTHER);
        pair.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(pair.south.region().listAuditEvents(WEB))
                .extracting(AuditEvent::action)
                .contains("await_dependencies");
        assertThat(runJob(pair.south, JobAction.START_SERVERS, false, List.of(WEB))
                        .get(WEB)
                        .reason())
                .isEqualTo(RefusalReason.SERVERS_NOT_RUNNING);

        brokenGroups.clear();

        awaitReadiness(WEB);
        assertStartOrder("");
    }

    @Test
    void overrideStartsOneGroupAndOutlastsARestartOfTheRegion() {
        createTiers(1);
        brokenGroups.add(DIRECTORY);
        runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);

        assertThat(runJob(pair.south, JobAction.START_SERVERS, true, List.of(DATABASE))
                        .get(DATABASE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
        awaitReadiness(WEB);
        pair.restartRegion(pair.south, _ -> {});
        hostsByRegion
                .get("south")
                .values()
                .forEach(host -> host.listAdoptedInstances().forEach(host::killInstance));

        awaitReadiness(DATABASE);
        assertThat(listStarts(DATABASE)).hasSize(2);
    }

    /** Each failed hook adds a note to the activation. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void overrideOutlastsATakeoverByTheActiveRegion(int failingHookCount) {
        createTiers(1);
        hostsByRegion.get("south").values().forEach(host -> {
            host.commands.hookNames = IntStream.range(0, failingHookCount)
                    .mapToObj(index -> "hook-" + index)
                    .toList();
            host.commands.hookResult = () -> CompletableFuture.completedFuture(Optional.of("exit code 7"));
        });
        brokenGroups.add(DIRECTORY);
        runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);
        runJob(pair.south, JobAction.START_SERVERS, true, List.of(DATABASE));
        runJob(pair.south, JobAction.TAKEOVER, false, List.of(DATABASE));
        pair.scheduler.runFor(Duration.ofSeconds(5));

        cutPower();

        awaitReadiness(DATABASE);
    }

    @Test
    void startsAtOnceIfTheDependencyStaysInThePeerOrIsDeleted() {
        createTiers(1);

        assertThat(runJob(pair.north, JobAction.FAILOVER, false, List.of(WEB))
                        .get(WEB)
                        .downtimeMillis())
                .isLessThan(BOOT_DURATION.toMillis() + 10_000);

        runJob(pair.north, JobAction.DELETE_GROUP, false, List.of(DIRECTORY));
        assertThat(runJob(pair.north, JobAction.FAILOVER, false, List.of(DATABASE))
                        .get(DATABASE)
                        .downtimeMillis())
                .isLessThan(BOOT_DURATION.toMillis() + 10_000);
    }

    @Test
    void namesADependencyThatWasLeftInTheLostRegion() {
        createTiers(1);
        pair.north.region().listNodes().forEach(SimulatedNode::crash);

        CommandResult result =
                runJob(pair.south, JobAction.TAKEOVER, true, List.of(WEB)).get(WEB);

        assertThat(result.message())
                .contains("start_after %s: it is not active in south, after 1m".formatted(DATABASE));
        assertThat(starts).isEmpty();
    }

    @Test
    void reportsACycleThatEscapedTheApply() {
        createTiers(1);
        applySpec(pair.north.awaitDetail(DIRECTORY).spec().withStartAfter(List.of(WEB)));

        Map<String, CommandResult> results = runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);

        assertThat(results.get(WEB).message()).contains("start_after forms a cycle");
        assertThat(results.get(OTHER).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void standDownWaitsNeitherForAHungProbeNorForADependant() {
        createTiers(1);
        hostsByRegion.get("south").values().forEach(host -> host.commands.hangsProbes = true);
        submitJob(pair.south, JobAction.TAKEOVER, true, ALL_GROUPS);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        runJob(pair.north, JobAction.TAKEOVER, true, ALL_GROUPS);
        long startMillis = pair.scheduler.getTimeMillis();

        Map<String, CommandResult> results = runJob(pair.south, JobAction.RESYNC, false, List.of(DIRECTORY, WEB));

        assertThat(results.values()).extracting(CommandResult::outcome).containsOnly(Outcome.DONE);
        assertThat(pair.scheduler.getTimeMillis() - startMillis).isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bootOrderWaitsForReadiness(boolean exitsOnce) {
        createTiers(1);
        if (exitsOnce) {
            hostsByRegion
                    .get("south")
                    .values()
                    .forEach(host -> host.startListener = host.startListener.andThen(instance -> {
                        if (listStarts(OTHER).size() == 1) {
                            pair.scheduler.schedule(Duration.ofSeconds(1), () -> host.killInstance(instance));
                        }
                    }));
        }
        GroupSpec spec = pair.north.awaitDetail(OTHER).spec();
        var second =
                new ServerSpec("second", 2, SimulatedHost.DRIVER_NAME, Map.of(), Map.of("south", "south-1"), List.of());
        applySpec(spec.withServers(
                OTHER, Stream.concat(spec.servers().stream(), Stream.of(second)).toList()));

        runJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        pair.scheduler.runFor(BOOT_DURATION.multipliedBy(2));

        assertThat(listStarts(OTHER).stream().skip(exitsOnce ? 1 : 0))
                .extracting(Step::server, Step::readyGroups)
                .containsExactly(tuple("main", Set.of()), tuple("second", Set.of(OTHER)));
    }

    @Test
    void repeatsAFailedHookUntilItSucceedsAndThenNeverAgain() {
        createTiers(1);
        hostsByRegion
                .get("south")
                .values()
                .forEach(host -> host.commands.hookResult = () -> CompletableFuture.completedFuture(
                        listHookRuns().size() < 3 ? Optional.of("exit code 7") : Optional.empty()));

        runJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        pair.scheduler.runFor(Duration.ofSeconds(30));
        pair.restartRegion(pair.south, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(listHookRuns()).hasSize(3);
        assertThat(pair.south.region().listAuditEvents(OTHER))
                .extracting(AuditEvent::detail)
                .containsSubsequence("hook dns failed: exit code 7", "hook dns succeeded");
    }

    @Test
    void runsTheHooksOfASplitsSurvivorAgainWithoutRestartingIt() {
        createTiers(1);
        pair.cutLink();
        runJob(pair.south, JobAction.TAKEOVER, true, List.of(OTHER));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        long epoch = runJob(pair.north, JobAction.TAKEOVER, false, List.of(OTHER))
                .get(OTHER)
                .epoch();
        pair.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(hostsByRegion.get("north").values().stream()
                        .flatMap(host -> host.commands.hookRuns.stream())
                        .map(FakeCommands.HookRun::event))
                .filteredOn(event -> event.groupName().equals(OTHER))
                .extracting(event -> event.epoch())
                .containsExactlyInAnyOrder(1L, epoch);
        assertThat(starts).extracting(Step::region).containsOnly("south");
    }

    @Test
    void takeoverByTheOlderSideOfASplitWaitsForTheServerThatItRestarts() {
        crashServerOnOlderSide();

        assertThat(takeOverInNorth().outcome()).isEqualTo(Outcome.DONE);

        assertThat(listReadyGroups("north")).contains(OTHER);
    }

    @Test
    void takeoverByTheOlderSideFailsIfTheServerThatItRestartsKeepsCrashing() {
        crashServerOnOlderSide();
        hostsByRegion
                .get("north")
                .values()
                .forEach(host -> host.startListener = host.startListener.andThen(instance ->
                        pair.scheduler.schedule(Duration.ofMillis(500), () -> host.killInstance(instance))));

        assertThat(takeOverInNorth().reason()).isEqualTo(RefusalReason.SERVERS_NOT_RUNNING);

        assertThat(pair.north.awaitStatus(OTHER).epoch()).isEqualTo(3);
    }

    @Test
    void takeoverOutsideASplitWaitsForNoCrashedServer() {
        createTiers(1);
        brokenGroups.add(OTHER);
        killNorthServers();
        pair.scheduler.runFor(Duration.ofMillis(400));

        assertThat(runJob(pair.north, JobAction.TAKEOVER, true, List.of(OTHER))
                        .get(OTHER)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    @Test
    @ExpectedToFail(value = "the restarted servers are not in the group's log", withExceptions = AssertionError.class)
    void takeoverByTheOlderSideWaitsThroughAChangeOfPrimary() {
        crashServerOnOlderSide();
        brokenGroups.add(OTHER);
        String requestId = submitJob(pair.north, JobAction.TAKEOVER, false, List.of(OTHER));
        pair.scheduler.runFor(Duration.ofSeconds(5));

        pair.restartRegion(pair.north, _ -> {});

        assertThat(awaitJob(pair.north, requestId).get(OTHER).outcome()).isNotEqualTo(Outcome.DONE);
    }

    private CommandResult takeOverInNorth() {
        return runJob(pair.north, JobAction.TAKEOVER, false, List.of(OTHER)).get(OTHER);
    }

    private void crashServerOnOlderSide() {
        createTiers(1);
        runJob(pair.south, JobAction.TAKEOVER, true, List.of(OTHER));
        killNorthServers();
        pair.scheduler.runFor(Duration.ofSeconds(10));
    }

    private void killNorthServers() {
        hostsByRegion
                .get("north")
                .values()
                .forEach(host -> host.listAdoptedInstances().stream()
                        .filter(instance -> instance.groupName().equals(OTHER))
                        .forEach(host::killInstance));
    }

    @Test
    void runsTheHooksAgainOnceAServerIsReadyOnAnotherHost() {
        createTiers(1);
        String requestId = submitJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        awaitJob(pair.north, requestId);
        pair.scheduler.runUntil("the first hook has run", () -> !listHookRuns().isEmpty(), Duration.ofMinutes(1));
        var findTimeline = new GroupRequest.FindTimeline(requestId);
        Long readyMillis =
                pair.south.awaitReply(OTHER, findTimeline).timeline().startup().readyMillis();
        List<String> announcedHosts = new ArrayList<>();
        hostsByRegion
                .get("south")
                .values()
                .forEach(host -> host.commands.hookResult = () -> {
                    assertThat(listReadyGroups("south")).contains(OTHER);
                    announcedHosts.add(
                            host.commands.hookRuns.getLast().event().hosts().get("main"));
                    return CompletableFuture.completedFuture(Optional.empty());
                });
        List<String> idleHosts = hostsByRegion.get("south").entrySet().stream()
                .filter(entry -> entry.getValue().listAdoptedInstances().isEmpty())
                .map(Map.Entry::getKey)
                .toList();

        for (String host : idleHosts) {
            GroupSpec spec = pair.south.awaitDetail(OTHER).spec();
            List<ServerSpec> servers = List.of(
                    spec.servers().getFirst().withHost("south", host),
                    spec.servers().getLast());
            pair.south.awaitReply(OTHER, new GroupRequest.ApplySpec(spec.withServers(OTHER, servers), false));
            pair.scheduler.runFor(Duration.ofMinutes(1));
        }

        assertThat(announcedHosts).isNotEmpty().isEqualTo(idleHosts);
        assertThat(pair.south
                        .awaitReply(OTHER, findTimeline)
                        .timeline()
                        .startup()
                        .readyMillis())
                .isEqualTo(readyMillis);
    }

    @Test
    void serverThatIsManagedLaterIsNoPartOfAnEarlierTakeover() {
        createTiers(1);
        String name = PairFixture.GROUP_NAME;
        String requestId = submitJob(pair.south, JobAction.TAKEOVER, true, List.of(name));
        awaitJob(pair.south, requestId);
        GroupSpec spec = pair.south.awaitDetail(name).spec();
        var server = new ServerSpec("main", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), List.of());

        pair.south.awaitReply(
                name,
                new GroupRequest.ApplySpec(
                        spec.withServers(name, List.of(spec.servers().getFirst(), server)), false));

        pair.scheduler.runUntil("its hook has run", () -> listHookRuns().contains(name), Duration.ofMinutes(1));
        assertThat(pair.south
                        .awaitReply(name, new GroupRequest.FindTimeline(requestId))
                        .timeline()
                        .startup()
                        .readyMillis())
                .isNull();
    }

    @Test
    void stopsADependencyFiveMinutesAfterADependantThatDoesNotAnswer() {
        createTiers(1);
        var status = pair.north.awaitStatus(OTHER);
        List<JobDefinition.Group> groups = List.of(
                new JobDefinition.Group(OTHER, status.epoch(), status.requestRecordCount()),
                new JobDefinition.Group("unplaced", 1L, 0).withJobDependencies(List.of(OTHER)));
        var parameters = new JobParameters(JobAction.RELEASE, false, "");
        JobStore store = pair.north.region().getJobStore();
        new JobSubmitter(store)
                .submitJob(
                        "release", parameters, null, () -> new JobDefinition("release", parameters, "ann", 0, groups));

        pair.scheduler.runFor(Duration.ofSeconds(290));
        assertThat(stops).isEmpty();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(store.findJob("release").groups().getFirst().result().message())
                .endsWith("dependants that were not done: unplaced");
    }

    @Test
    void failoverFailsIfItsTargetGivesTheGroupUpBeforeTheServerIsReady() {
        createTiers(1);
        brokenGroups.add(OTHER);
        String requestId = submitJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        pair.scheduler.runFor(Duration.ofSeconds(15));

        runJob(pair.south, JobAction.RELEASE, false, List.of(OTHER));

        CommandResult result = awaitJob(pair.north, requestId).get(OTHER);
        assertThat(result.reason()).isEqualTo(RefusalReason.SERVERS_NOT_RUNNING);
        assertThat(result.downtimeMillis()).isNull();
    }

    @Test
    void dependencyThatIsStoppingInThePeerDoesNotCountAsReady() {
        createTiers(1);
        delayStop(DATABASE, Duration.ofSeconds(30));
        submitJob(pair.north, JobAction.FAILOVER, false, List.of(DATABASE));
        pair.scheduler.runFor(Duration.ofSeconds(2));

        runJob(pair.north, JobAction.FAILOVER, false, List.of(WEB));

        assertThat(listStarts(WEB))
                .singleElement()
                .matches(start -> start.readyGroups().contains(DATABASE));
    }

    @Test
    void slowStopOfADependencyDoesNotCountAgainstItsStart() {
        createTiers(1);
        delayStop(DATABASE, Duration.ofSeconds(70));
        hostsByRegion.get("south").values().forEach(host -> host.commands.readyTimeout = null);

        assertThat(runJob(pair.north, JobAction.FAILOVER, false, List.of(DATABASE, WEB))
                        .values())
                .extracting(CommandResult::outcome)
                .containsOnly(Outcome.DONE);
    }

    @Test
    void asksReadyDependenciesAgainAfterWaitingForAnother() {
        createTiers(1);
        applySpec(pair.north.awaitDetail(WEB).spec().withStartAfter(List.of(DIRECTORY, OTHER)));
        runJob(pair.north, JobAction.FAILOVER, false, List.of(DIRECTORY));
        brokenGroups.add(OTHER);
        runJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER, WEB));
        runJob(pair.south, JobAction.RELEASE, false, List.of(DIRECTORY));

        brokenGroups.clear();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(listStarts(WEB)).isEmpty();
        runJob(pair.south, JobAction.TAKEOVER, false, List.of(DIRECTORY));
        awaitReadiness(WEB);
    }

    @Test
    void startsABlockedDrillOnRequest() {
        createTiers(1);
        brokenGroups.add(DATABASE + ".drill");
        runJob(pair.south, JobAction.START_DRILL, false, List.of(DATABASE, WEB));

        runJob(pair.south, JobAction.START_SERVERS, true, List.of(WEB + ".drill"));

        assertThat(listStarts(WEB + ".drill")).hasSize(1);
    }

    @Test
    void retriesNoHookWhileAMovedServerIsNotReady() {
        createTiers(1);
        hostsByRegion
                .get("south")
                .values()
                .forEach(host ->
                        host.commands.hookResult = () -> CompletableFuture.completedFuture(Optional.of("exit code 7")));
        runJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        String idleHost = hostsByRegion.get("south").entrySet().stream()
                .filter(entry -> entry.getValue().listAdoptedInstances().isEmpty())
                .findFirst()
                .orElseThrow()
                .getKey();
        brokenGroups.add(OTHER);

        pair.south.awaitReply(
                OTHER,
                new GroupRequest.ChangeServer(
                        "main", ServerAction.RESTART, idleHost, "move", Long.MAX_VALUE, false, null, false));
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(hostsByRegion.get("south").values().stream().flatMap(host -> host.commands.hookRuns.stream()))
                .isNotEmpty()
                .noneMatch(run -> run.event().hosts().containsValue(idleHost));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void startsInOrderAfterAPowerLoss(long seed) {
        createTiers(seed);
        runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);

        cutPower();

        awaitReadiness(WEB);
        assertStartOrder("");
    }

    @Test
    void namesTheDependencyThatBlocksARestartAndStartsOnRequest() {
        createTiers(1);
        runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);
        brokenGroups.add(DIRECTORY);

        cutPower();
        pair.scheduler.runFor(READY_TIMEOUT.plusSeconds(20));

        assertThat(getCondition(WEB).formatText())
                .contains("blocked (start_after %s -> %s".formatted(DATABASE, DIRECTORY));
        runJob(pair.south, JobAction.START_SERVERS, true, List.of(DATABASE));
        awaitReadiness(WEB);
    }

    @Test
    void restartsACrashedServerUnderANewPrimaryDespiteAFailedDependency() {
        createTiers(1);
        runJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);
        brokenGroups.add(DATABASE);
        pair.restartRegion(pair.south, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(10));

        killServers(Set.of(WEB));

        awaitReadiness(WEB);
    }

    @Test
    void interruptsTheDependenciesOfAnInterruptedGroup() {
        createTiers(1);
        delayStop(WEB, Duration.ofSeconds(30));
        String requestId = submitJob(pair.north, JobAction.FAILOVER, false, ALL_GROUPS);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        pair.restartRegion(pair.north, _ -> {});

        Map<String, CommandResult> results = awaitJob(pair.north, requestId);
        assertThat(List.of(WEB, DATABASE, DIRECTORY))
                .allMatch(name -> results.get(name).outcome() == Outcome.INTERRUPTED);
        assertThat(stops).extracting(Step::group).doesNotContain(DATABASE, DIRECTORY);
    }

    @Test
    void startsOnceTheFailoverOfItsDependencyIsRefused() {
        createTiers(1);
        delayStop(WEB, Duration.ofSeconds(15));
        String requestId = submitJob(pair.north, JobAction.FAILOVER, false, List.of(DATABASE, WEB));
        pair.scheduler.runFor(Duration.ofSeconds(2));
        runJob(pair.north, JobAction.PAUSE_MIRROR, false, List.of(DATABASE));

        pair.scheduler.runFor(Duration.ofSeconds(25));

        assertThat(listStarts(WEB)).hasSize(1);
        assertThat(awaitJob(pair.north, requestId).get(DATABASE).reason()).isEqualTo(RefusalReason.NOT_PROTECTED);
    }

    @Test
    void startsOnceTheTakeoverOfItsDependencyIsRefused() {
        createTiers(1);
        runJob(pair.north, JobAction.RELEASE, false, List.of(WEB));
        String requestId = submitJob(pair.south, JobAction.TAKEOVER, false, List.of(DATABASE, WEB));

        pair.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(listStarts(WEB)).hasSize(1);
        assertThat(awaitJob(pair.south, requestId).get(DATABASE).reason()).isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    /** One apply creates both groups, in any order. If the second creation fails, the dependency stays deleted. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newGroupWaitsForTheNewCreationOfADeletedDependency(boolean isCreated) {
        createTiers(1);
        GroupSpec database = pair.north.awaitDetail(DATABASE).spec();
        GroupSpec web = pair.north.awaitDetail(WEB).spec();
        runJob(pair.north, JobAction.DELETE_GROUP, false, List.of(DATABASE, WEB));
        pair.scheduler.runFor(Duration.ofSeconds(10));

        applySpec(web);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        if (isCreated) {
            applySpec(database);
        }
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(starts)
                .filteredOn(start -> start.group().equals(WEB))
                .singleElement()
                .matches(start -> start.readyGroups().contains(DATABASE) == isCreated);
    }

    @Test
    void restoredGroupStartsAtOnceWithoutADeletedDependency() {
        createTiers(1);
        String backupId = runJob(pair.north, JobAction.CREATE_BACKUP, false, List.of(WEB))
                .get(WEB)
                .backupId();
        runJob(pair.north, JobAction.DELETE_GROUP, false, List.of(DATABASE));
        long startMillis = pair.scheduler.getTimeMillis();

        pair.north.runJob(WEB, JobAction.RESTORE_IN_PLACE, false, JobTarget.selectBackup(backupId));

        assertThat(starts).hasSize(1);
        assertThat(pair.scheduler.getTimeMillis() - startMillis).isLessThan(BOOT_DURATION.toMillis() + 20_000);
    }

    /** A paused node's hook goes on, like this one of a crashed node. */
    @Test
    void publishesTheNewHostAfterTheHookOfAnEarlierPrimaryHasEnded() {
        createTiers(1);
        List<String> publishedHosts = new ArrayList<>();
        List<String> slowHookNodes = new ArrayList<>();
        hostsByRegion
                .get("south")
                .forEach((nodeName, host) -> host.commands.hookResult = () -> {
                    String serverHost =
                            host.commands.hookRuns.getLast().event().hosts().get("main");
                    if (!slowHookNodes.isEmpty()) {
                        publishedHosts.add(serverHost);
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    slowHookNodes.add(nodeName);
                    pair.scheduler.schedule(
                            FakeCommands.HOOK_TIMEOUT.minusSeconds(1), () -> publishedHosts.add(serverHost));
                    return new CompletableFuture<>();
                });
        runJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        pair.scheduler.runUntil("the first hook runs", () -> !slowHookNodes.isEmpty(), Duration.ofMinutes(1));
        pair.restartRegion(pair.south, _ -> {});
        String idleHost = hostsByRegion.get("south").entrySet().stream()
                .filter(entry -> entry.getValue().listAdoptedInstances().isEmpty())
                .findFirst()
                .orElseThrow()
                .getKey();

        pair.south.awaitReply(
                OTHER,
                new GroupRequest.ChangeServer(
                        "main", ServerAction.RESTART, idleHost, "move", Long.MAX_VALUE, false, null, false));
        pair.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(publishedHosts).endsWith(idleHost).hasSizeLessThan(6);
    }

    @Test
    void startsAQueuedHookOnlyUnderTheLease() {
        createTiers(1);
        Map<String, SimulatedHost> hosts = hostsByRegion.get("south");
        Map<String, CompletableFuture<Optional<String>>> queuedRuns = new HashMap<>();
        hosts.forEach((nodeName, host) -> host.commands.hookResult = () -> {
            queuedRuns.put(nodeName, new CompletableFuture<>());
            return queuedRuns.get(nodeName);
        });
        runJob(pair.north, JobAction.FAILOVER, false, List.of(OTHER));
        pair.scheduler.runUntil("the hook is queued", () -> !queuedRuns.isEmpty(), Duration.ofMinutes(1));
        String primaryName = queuedRuns.keySet().iterator().next();
        FakeCommands commands = hosts.get(primaryName).commands;

        queuedRuns.remove(primaryName).cancel(false);
        pair.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(queuedRuns).as("the repetition of the cancelled run").containsOnlyKeys(primaryName);

        var confirmationUnderLease = commands.confirmLastHookStart.get();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        hosts.keySet().stream().filter(name -> !name.equals(primaryName)).forEach(name -> {
            pair.south.region().getNetwork().blockRoute(primaryName, name);
            pair.south.region().getNetwork().blockRoute(name, primaryName);
        });
        pair.scheduler.runFor(Duration.ofSeconds(3));
        var confirmationInIsolation = commands.confirmLastHookStart.get();
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(confirmationUnderLease).isCompletedWithValue(true);
        assertThat(confirmationInIsolation).isCompletedWithValue(false);
    }

    @Test
    void restoresADeletedGroupWithItsDependencies() {
        createTiers(1);
        String backupId = runJob(pair.north, JobAction.DELETE_GROUP, false, List.of(WEB))
                .get(WEB)
                .backupId();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        pair.north.runJob(WEB, JobAction.RESTORE_AS_GROUP, false, new JobTarget(backupId, WEB, true));

        assertThat(pair.north.awaitDetail(WEB).spec().startAfter()).containsExactly(DATABASE);
    }

    /** Ends all nodes and servers of south, and starts the nodes again. */
    private void cutPower() {
        starts.clear();
        pair.restartRegion(pair.south, _ -> killServers(Set.copyOf(ALL_GROUPS)));
    }

    private void killServers(Set<String> groupNames) {
        hostsByRegion
                .get("south")
                .values()
                .forEach(host -> host.listAdoptedInstances().stream()
                        .filter(instance -> groupNames.contains(instance.groupName()))
                        .forEach(host::killInstance));
    }

    /** The group's servers in north exit {@code stopDuration} after their signal, and all others at once. */
    private void delayStop(String groupName, Duration stopDuration) {
        hostsByRegion.get("north").values().forEach(host -> {
            host.ignoresStop = true;
            host.stopGrace = stopDuration.multipliedBy(2);
            host.stopRequestListener = instance -> pair.scheduler.schedule(
                    instance.groupName().equals(groupName) ? stopDuration : Duration.ZERO,
                    () -> host.killInstance(instance));
        });
    }

    /** A simulated node has one shard, whose supervisor adopts only the servers of its own groups and drills. */
    private static String chooseName(String prefix) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + index)
                .filter(name -> Shards.getShardIndex(Names.deriveGroupId(name))
                        == Shards.getShardIndex(Names.deriveGroupId(PairFixture.GROUP_NAME)))
                .findFirst()
                .orElseThrow();
    }

    private void createTiers(long seed) {
        createTiers(seed, null);
    }

    private void createTiers(long seed, Long autoTakeoverMillis) {
        pair = new PairFixture(seed, 1 << 20);
        for (Site site : List.of(pair.north, pair.south)) {
            String region = site.region().getName();
            hostsByRegion.put(region, SimulatedHost.installHosts(site, PairFixture.GROUP_NAME));
            hostsByRegion.get(region).values().forEach(host -> {
                host.commands.readyTimeout = READY_TIMEOUT;
                host.commands.isReady = this::isReady;
                host.commands.hookNames = List.of("dns");
                host.stopRequestListener = instance -> stops.add(describeStep(region, instance));
                host.startListener = instance -> {
                    starts.add(describeStep(region, instance));
                    startMillisByInstance.put(instance.instanceId(), pair.scheduler.getTimeMillis());
                };
            });
            pair.restartRegion(site, _ -> {});
        }
        Map<String, List<String>> dependencies = Map.of(DATABASE, List.of(DIRECTORY), WEB, List.of(DATABASE));
        List<ServerSpec> servers = List.of(
                new ServerSpec("main", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), List.of()),
                new ServerSpec("storage", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("data", 1 << 20))));
        for (String name : ALL_GROUPS) {
            pair.north.region().placeGroup(name);
            applySpec(new GroupSpec(
                            name, 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), servers, autoTakeoverMillis, true)
                    .withStartAfter(dependencies.getOrDefault(name, List.of())));
        }
        pair.scheduler.runUntil(
                "north is ready", () -> listReadyGroups("north").containsAll(ALL_GROUPS), Duration.ofMinutes(5));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        starts.clear();
    }

    private void applySpec(GroupSpec spec) {
        assertThat(pair.north
                        .awaitReply(spec.name(), new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
        pair.awaitMirrored(pair.north, spec.name());
    }

    private boolean isReady(ServerInstance instance) {
        return !brokenGroups.contains(instance.groupName())
                && pair.scheduler.getTimeMillis() - startMillisByInstance.get(instance.instanceId())
                        >= BOOT_DURATION.toMillis();
    }

    private Stream<ServerInstance> streamInstances(String region) {
        return hostsByRegion.get(region).values().stream().flatMap(host -> host.listAdoptedInstances().stream());
    }

    private Set<String> listReadyGroups(String region) {
        return streamInstances(region)
                .filter(this::isReady)
                .map(ServerInstance::groupName)
                .collect(Collectors.toSet());
    }

    private Step describeStep(String region, ServerInstance instance) {
        return new Step(
                region,
                instance.groupName(),
                instance.serverName(),
                listReadyGroups(region),
                streamInstances(region).map(ServerInstance::groupName).collect(Collectors.toSet()));
    }

    private List<Step> listStarts(String groupName) {
        return starts.stream()
                .filter(start -> start.region().equals("south") && start.group().equals(groupName))
                .toList();
    }

    private List<String> listHookRuns() {
        return hostsByRegion.get("south").values().stream()
                .flatMap(host -> host.commands.hookRuns.stream())
                .map(run -> run.event().groupName())
                .toList();
    }

    private ServerCondition getCondition(String groupName) {
        return pair.south.awaitStatus(groupName).serversNotRunning().getFirst();
    }

    private void awaitReadiness(String groupName) {
        pair.scheduler.runUntil(
                groupName + " is ready in south",
                () -> listReadyGroups("south").contains(groupName),
                Duration.ofMinutes(5));
    }

    private void assertStartOrder(String suffix) {
        assertThat(listStarts(DATABASE + suffix))
                .singleElement()
                .matches(start -> start.readyGroups().contains(DIRECTORY + suffix));
        assertThat(listStarts(WEB + suffix))
                .singleElement()
                .matches(start -> start.readyGroups().contains(DATABASE + suffix));
    }

    /** A group goes ahead only of a dependant that the job has not moved. */
    private void assertStopOrder(Map<String, CommandResult> results) {
        Map.of(DIRECTORY, DATABASE, DATABASE, WEB).forEach((name, dependant) -> {
            if (hasMoved(results.get(dependant))) {
                assertThat(stops)
                        .filteredOn(stop -> stop.group().equals(name))
                        .noneMatch(stop -> stop.runningGroups().contains(dependant));
            } else if (results.get(name).outcome() == Outcome.DONE) {
                assertThat(results.get(name).message())
                        .endsWith("ahead of dependants that were not done: " + dependant);
            }
        });
    }

    private static boolean hasMoved(CommandResult result) {
        return result.outcome() == Outcome.DONE || result.reason() == RefusalReason.SERVERS_NOT_RUNNING;
    }

    private Map<String, CommandResult> runJob(Site site, JobAction action, boolean force, List<String> groupNames) {
        return awaitJob(site, submitJob(site, action, force, groupNames));
    }

    private String submitJob(Site site, JobAction action, boolean force, List<String> groupNames) {
        List<JobDefinition.Group> groups = groupNames.stream()
                .map(site::awaitStatus)
                .map(status -> new JobDefinition.Group(status.name(), status.epoch(), status.requestRecordCount())
                        .withJobDependencies(status.startAfter()))
                .toList();
        String requestId = "job-" + jobCount++;
        var parameters =
                new JobParameters(action, force, requestId, new JobTarget(null, null, action == JobAction.START_DRILL));
        new JobSubmitter(site.region().getJobStore())
                .submitJob(
                        requestId,
                        parameters,
                        null,
                        () -> new JobDefinition(
                                requestId, parameters, "ann", 0, JobOrder.arrangeGroups(action, groups)));
        return requestId;
    }

    private Map<String, CommandResult> awaitJob(Site site, String requestId) {
        JobStore store = site.region().getJobStore();
        pair.scheduler.runUntil(
                requestId + " ends", () -> store.findJob(requestId).isFinished(), Duration.ofMinutes(15));
        Job job = store.findJob(requestId);
        return IntStream.range(0, job.groups().size())
                .boxed()
                .collect(Collectors.toMap(
                        job::getGroupName, index -> job.groups().get(index).result()));
    }
}
