package dev.custody.lab.scenarios;

import static dev.custody.lab.harness.JobAssertions.assertUnchangedByRetry;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static dev.custody.lab.scenarios.Scenario.KIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.orders.OrderClient;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Splits 5,000 groups again and again on one cluster, and each time kills nodes at one step of the first group's resync.
 * The property {@code scenarios.resync.victims} names the victims, such as {@code CONTROLLER,REGION}, for which every
 * step runs, or every step in {@code scenarios.resync.steps}. By default a subset runs.
 */
class CrashedResyncIT {
    /** Leaves enough queued after the controller has dispatched three windows of 512. */
    private static final int GROUP_COUNT = 5_000;

    private static final int MIN_QUEUED_COUNT = 3_000;
    private static final int MODELED_GROUP_STRIDE = 200;
    private static final int CONCURRENT_RETRY_COUNT = 6;

    /** Two such writes need several chunks of a delta. */
    private static final int SURVIVOR_WRITE_BYTES = 600 * KIB;

    /** North stands down. The source is the group's primary in south. */
    enum Victim {
        CONTROLLER,
        PRIMARY,
        REGION,
        SOURCE
    }

    private record KillPoint(ResyncStep step, Victim victim) {
        /** A complete peer branch leaves the reverse delta without data to stage, but it is still committed. */
        List<Boolean> listSplitMirroringSettings() {
            return switch (step) {
                case BEFORE_STAGING, AFTER_STAGING -> List.of(false);
                case BEFORE_DELTA_COMMIT, AFTER_DELTA_COMMIT -> List.of(false, true);
                default -> List.of(true);
            };
        }

        /** Returns whether the kill destroys the only copy of the command, or the term that it names. */
        boolean isAttemptLost() {
            return switch (step) {
                case BEFORE_JOB_RECORD -> victim == Victim.CONTROLLER || victim == Victim.REGION;
                case AFTER_DISPATCH_RECORD -> victim != Victim.SOURCE;
                case BEFORE_CHECK, BEFORE_POINT_OF_NO_RETURN -> victim == Victim.PRIMARY || victim == Victim.REGION;
                default -> false;
            };
        }
    }

    private static final List<KillPoint> DEFAULT_KILL_POINTS = List.of(
            new KillPoint(ResyncStep.AFTER_DISPATCH_RECORD, Victim.CONTROLLER),
            new KillPoint(ResyncStep.BEFORE_POINT_OF_NO_RETURN, Victim.REGION),
            new KillPoint(ResyncStep.AFTER_POINT_OF_NO_RETURN, Victim.PRIMARY),
            new KillPoint(ResyncStep.DURING_SERVER_STOP, Victim.REGION),
            new KillPoint(ResyncStep.BEFORE_DELTA_COMMIT, Victim.SOURCE));

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT
            .withNodeJvmOptions(FileFailpointHandler.JVM_OPTIONS)
            .withExtraDrivers(ManagedGroup.DRIVERS));

    private final Scenario scenario = new Scenario(cluster);
    private final List<String> groupNames = new ArrayList<>();
    private final List<GroupModel> models = new ArrayList<>();
    private final Map<JobRequest, JobView> finishedJobs = new LinkedHashMap<>();
    private ManagedGroup target;

    @Test
    void completesOrLeavesServersRunningAfterKillAtEachStep() throws IOException {
        target = new ManagedGroup(scenario);
        models.add(target.getModel());
        groupNames.add(ManagedGroup.NAME);
        List<GroupModel> queuedGroups = scenario.createGroups(Scenario.formatNames("queued", GROUP_COUNT - 1));
        groupNames.addAll(Scenario.listNames(queuedGroups));
        IntStream.iterate(0, index -> index < queuedGroups.size(), index -> index + MODELED_GROUP_STRIDE)
                .forEach(index -> models.add(queuedGroups.get(index)));

        for (KillPoint killPoint : listKillPoints()) {
            for (boolean splitMirroring : killPoint.listSplitMirroringSettings()) {
                System.out.printf("starting %s with splitMirroring=%b%n", killPoint, splitMirroring);
                splitGroups(splitMirroring);
                assertEarlierRequestsDoNotAct();
                crashAndFinishResync(killPoint);
            }
        }

        splitGroups(true);
        assertEarlierRequestsDoNotAct();
        assertOneBackupPerRequest();
        Scenario.runForEach(models, GroupModel::assertBackups);
    }

    private static List<KillPoint> listKillPoints() {
        String victims = System.getProperty("scenarios.resync.victims");
        if (victims == null) {
            return DEFAULT_KILL_POINTS;
        }
        String stepNames = System.getProperty("scenarios.resync.steps");
        List<ResyncStep> steps = stepNames == null
                ? List.of(ResyncStep.values())
                : Stream.of(stepNames.split(",")).map(ResyncStep::valueOf).toList();
        return Stream.of(victims.split(","))
                .flatMap(victim -> steps.stream().map(step -> new KillPoint(step, Victim.valueOf(victim))))
                .toList();
    }

    /** The standby's takeover also shows that the previous reverse delta was exact. */
    private void splitGroups(boolean targetUsesSplitMirroring) throws IOException {
        String standby = finishedJobs.isEmpty() ? SOUTH : NORTH;
        scenario.runUntilDone(standby, JobAction.TAKEOVER, groupNames, true);
        scenario.raiseEpochs(SOUTH, groupNames);
        // The previous round's writers have stopped, but those whose node was killed could not send DISC.
        scenario.runUntilDone(NORTH, JobAction.CLEAR_ATTACHMENTS, Scenario.listNames(models), false);
        REGIONS.forEach(region -> target.applyDefinition(region, targetUsesSplitMirroring));
        Scenario.runForEach(models, model -> {
            model.recordTakeover(standby);
            model.assertIdenticalRegions(getPeerRegion(standby));
            model.appendWrites(NORTH, 4, 5_000);
            model.appendWrites(SOUTH, 2, model == target.getModel() ? SURVIVOR_WRITE_BYTES : 5_000);
        });
        scenario.waitUntilSplit(groupNames);
    }

    private void crashAndFinishResync(KillPoint killPoint) throws IOException {
        Deadline time = new Deadline(null);
        JobRequest request = scenario.createRequest(JobAction.RESYNC, groupNames, false);
        Map<String, GroupView.Status> initialStatuses = scenario.readStatuses(NORTH, groupNames);
        try (OrderClient orders = target.startOrderClient();
                var load = new WriteLoad(NORTH, models, 100, Duration.ofMillis(100))) {
            separateControllerFromPrimary();
            ManagedGroup.waitForOrders(orders);
            load.waitForWrites();
            target.waitForHoldingServer();
            List<Long> serverPids = target.listServerPids(NORTH);
            List<Long> survivorPids = target.listServerPids(SOUTH);

            Set<String> queuedNames =
                    new ResyncCrash(scenario, target, request).killAtStep(killPoint.step(), killPoint.victim());
            assertThat(queuedNames.size()).as("groups behind the kill").isGreaterThanOrEqualTo(MIN_QUEUED_COUNT);
            scenario.getLocalCluster().startAllProcesses();

            Set<String> doneNames = assertStatesMatchJob(request, initialStatuses);
            if (doneNames.contains(ManagedGroup.NAME)) {
                assertThat(killPoint.isAttemptLost())
                        .as("a lost attempt has acted")
                        .isFalse();
                assertThat(target.listServerPids(NORTH)).isEmpty();
                scenario.waitUntilMirrored(SOUTH, List.copyOf(doneNames));
            } else {
                assertThat(killPoint.step().isBefore(ResyncStep.AFTER_POINT_OF_NO_RETURN))
                        .as("the resync may stay undone")
                        .isTrue();
                ManagedGroup.waitForOrders(orders);
                assertThat(target.listServerPids(NORTH)).hasSize(2).isEqualTo(serverPids);
            }
            if (scenario.getApi(NORTH).findJob(request.requestId()).isPresent()) {
                assertThat(doneNames.stream().filter(queuedNames::contains))
                        .as("groups that continued from the queue")
                        .isNotEmpty();
            }

            JobView job = retryUntilDone(request);
            finishedJobs.put(request, job);
            assertThat(target.listServerPids(NORTH)).isEmpty();
            assertThat(target.listServerPids(SOUTH)).containsAll(survivorPids);
            target.assertOrdersInBackup(job.results().getFirst().backupId(), orders.listAcknowledgedOrders());
            System.out.printf(
                    "%s: %d groups queued at the kill, %d done with no command, the first %s; %d s%n",
                    killPoint,
                    queuedNames.size(),
                    doneNames.size(),
                    doneNames.contains(ManagedGroup.NAME) ? "done" : "still running",
                    time.getElapsed().toSeconds());
        }
        models.forEach(model -> model.recordStandDown(
                NORTH, initialStatuses.get(model.getName()).epoch()));
        scenario.waitUntilMirrored(SOUTH, groupNames);
        Scenario.runForEach(models, GroupModel::assertNewestBackup);
    }

    /** Makes the two victims differ, and waits until a single kill cannot stall a group. */
    private void separateControllerFromPrimary() {
        Scenario.waitUntilAsserted(() -> {
            REGIONS.forEach(region -> scenario.waitUntilReplicated(region, groupNames));
            String primary = scenario.getPrimary(NORTH, ManagedGroup.NAME);
            String controller = scenario.getApi(NORTH).getStatus().controller();
            if (primary.equals(controller)) {
                scenario.getLocalCluster().pauseNode(primary);
                scenario.waitForGroups(NORTH, List.of(ManagedGroup.NAME), group -> !primary.equals(group.primary()));
                scenario.getLocalCluster().resumeNode(primary);
            }
            assertThat(controller).isNotNull().isNotEqualTo(primary);
        });
    }

    /** Asserts that each group has stood down if its result says so, and is otherwise unchanged. Returns the former. */
    private Set<String> assertStatesMatchJob(JobRequest request, Map<String, GroupView.Status> initialStatuses) {
        Set<String> doneNames = new HashSet<>();
        if (Scenario.retryWhileUnavailable(() -> scenario.getApi(NORTH).findJob(request.requestId()))
                .isPresent()) {
            for (JobView.Result result :
                    scenario.waitForJob(NORTH, request.requestId()).results()) {
                if (!Scenario.isRetryable(result)) {
                    assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
                    doneNames.add(result.group());
                }
            }
        }
        scenario.readStatuses(NORTH, groupNames).forEach((name, status) -> {
            if (doneNames.contains(name)) {
                assertThat(tuple(status.state(), status.splitBrainRisk()))
                        .as(name)
                        .isEqualTo(tuple(CustodyState.STANDBY, false));
            } else {
                assertThat(tuple(status.state(), status.splitBrainRisk(), status.epoch(), status.protection()))
                        .as(name)
                        .isEqualTo(tuple(
                                CustodyState.ACTIVE,
                                true,
                                initialStatuses.get(name).epoch(),
                                Protection.SPLIT));
            }
        });
        return doneNames;
    }

    private JobView retryUntilDone(JobRequest request) {
        scenario.waitUntilReplicated(NORTH, groupNames);
        var attempt = new AtomicInteger(1);
        Scenario.waitUntilAsserted(() -> {
            submitConcurrently(request, attempt.addAndGet(2));
            assertThat(scenario.waitForJob(NORTH, request.requestId()).results().stream()
                            .filter(Scenario::isRetryable))
                    .isEmpty();
        });
        JobView job = scenario.waitForJob(NORTH, request.requestId());
        assertThat(job.results().stream().filter(result -> result.outcome() != Outcome.DONE))
                .isEmpty();
        return job;
    }

    /** Each node gets the request twice, as {@code attempt} and as the one before it. */
    private void submitConcurrently(JobRequest request, int attempt) throws IOException {
        List<String> nodeNames = scenario.listNodeNames(NORTH);
        Scenario.runForEach(IntStream.range(0, CONCURRENT_RETRY_COUNT).boxed().toList(), index -> {
            ApiClient node = scenario.createNodeApi(nodeNames.get(index % nodeNames.size()));
            Scenario.retryWhileUnavailable(() -> node.submitJob(Scenario.createRetry(request, attempt - index % 2)));
        });
    }

    /** The groups are split again, so a request that acted twice would stand them down. */
    private void assertEarlierRequestsDoNotAct() throws IOException {
        for (var job : finishedJobs.entrySet().stream()
                .skip(Math.max(0, finishedJobs.size() - 2))
                .toList()) {
            submitConcurrently(job.getKey(), job.getValue().attempt() + 2);
            assertUnchangedByRetry(scenario.waitForJob(NORTH, job.getKey().requestId()), job.getValue());
        }
        assertThat(scenario.readStatuses(NORTH, groupNames).values().stream()
                        .map(GroupView.Status::state)
                        .distinct())
                .containsExactly(CustodyState.ACTIVE);
    }

    private void assertOneBackupPerRequest() throws IOException {
        Map<String, List<Tuple>> expectedByGroup = new HashMap<>();
        finishedJobs
                .values()
                .forEach(job -> job.results()
                        .forEach(result -> expectedByGroup
                                .computeIfAbsent(result.group(), _ -> new ArrayList<>())
                                .add(tuple(job.requestId(), result.backupId()))));
        Scenario.runForEach(groupNames, name -> {
            ApiClient north = scenario.getApi(NORTH);
            assertThat(Scenario.retryWhileUnavailable(() -> north.findGroup(name))
                            .orElseThrow()
                            .backups())
                    .extracting(BackupView::requestId, BackupView::id)
                    .containsExactlyElementsOf(expectedByGroup.get(name));
            assertThat(Scenario.retryWhileUnavailable(() -> north.findHistory(name))
                            .orElseThrow()
                            .events())
                    .filteredOn(event -> event.action().equals("stand_down"))
                    .hasSize(finishedJobs.size());
        });
    }
}
