package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PointSchedule;
import dev.custody.model.RefusalReason;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which a schedule takes points through node faults, cuts, splits, failovers and restores. A third of the seeds
 * also step wall clocks, and a third fill volumes. Requests lock points, and try to remove them early.
 */
final class ScheduledPointSimulation implements SeededRun {
    private static final String GROUP_NAME = "orders";
    private static final long RPO_MILLIS = 12_000;
    private static final List<PointSchedule> SCHEDULES =
            List.of(new PointSchedule(5_000, 30_000), new PointSchedule(20_000, 600_000));

    private final GroupOracle versions = new GroupOracle(GROUP_NAME, RPO_MILLIS);
    private final GroupSpec spec =
            Deployment.createSpec(GROUP_NAME, RPO_MILLIS, false).withRecoveryPoints(SCHEDULES);
    private final Map<String, SessionRecorder> recordersByRegionName = new HashMap<>();
    private final Deployment deployment;
    private final RandomGenerator random;
    private final PointOracle oracle;
    private final RandomOperations operations;
    private final boolean stepsClocks;
    private final boolean fillsVolumes;

    ScheduledPointSimulation(long seed) {
        deployment = new Deployment(seed, List.of());
        random = deployment.scheduler.getRandom();
        oracle = new PointOracle(deployment, versions, SCHEDULES.getFirst().keepMillis());
        operations =
                new RandomOperations(deployment, new BackupCatalog(versions), spec, OperationsSimulation.CLONE_NAME);
        stepsClocks = random.nextInt(3) == 0;
        fillsVolumes = random.nextInt(3) == 0;
        for (Site site : deployment.sites) {
            var recorder = new SessionRecorder(deployment.scheduler);
            recordersByRegionName.put(site.region().getName(), recorder);
            site.clients()
                    .put(
                            GROUP_NAME,
                            new DiskClient(deployment.scheduler, site.region(), GROUP_NAME, versions, recorder));
        }
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    @Override
    public void run() {
        deployment.applySpec(deployment.north, spec);
        deployment.resolveGroup(GROUP_NAME);
        deployment.sites.forEach(site -> site.faults().start(Duration.ofSeconds(10 + random.nextInt(50))));
        for (int remaining = 30 + random.nextInt(20); remaining > 0; remaining--) {
            Site site = deployment.sites.get(random.nextInt(2));
            runStep(site);
            deployment.runUpTo(4_000);
            oracle.checkContents(site, listSessions());
        }
        deployment.sites.forEach(site -> site.region().listNodes().forEach(SimulatedNode::freeVolume));
        deployment.stopFaults();
        deployment.sites.forEach(Site::awaitJobs);
        deployment.resolveGroup(GROUP_NAME);
        deployment.sites.forEach(site -> site.clients().get(GROUP_NAME).stopWriting());
        deployment.scheduler.runUntil(
                "both regions have had each point", oracle::hasCopiedAllPoints, Site.RECOVERY_TIMEOUT);
        for (Site site : deployment.sites) {
            oracle.checkContents(site, listSessions());
            if (site.awaitStatus(GROUP_NAME).state() == CustodyState.ACTIVE) {
                checkSelections(site);
            }
        }
        deployment.sites.forEach(oracle::checkLocks);
        checkExpiry();
    }

    private void runStep(Site site) {
        switch (random.nextInt(20)) {
            case 0, 1 -> deployment.cutLink();
            case 2, 3, 4, 5 -> deployment.healLink();
            case 6, 7 -> operations.submitJob(site, GROUP_NAME, JobAction.TAKEOVER);
            case 8, 9 -> operations.submitInBothRegions(GROUP_NAME, JobAction.RESYNC);
            case 10 -> operations.submitInBothRegions(GROUP_NAME, JobAction.FAILOVER);
            case 11 ->
                submitJob(
                        site,
                        JobAction.RESTORE_IN_PLACE,
                        selectTime(SimulatedEventLoop.WALL_CLOCK_ORIGIN_MILLIS
                                + deployment.scheduler.getTimeMillis()
                                - random.nextInt(30_000)));
            case 12, 13 ->
                changeRandomPoint(
                        site, JobAction.HOLD_BACKUP, JobTarget.describeHold(true, null, 40L + random.nextInt(60)));
            case 14 -> changeRandomPoint(site, JobAction.DELETE_BACKUP, JobTarget.NONE);
            case 15 ->
                site.tryCall(
                        GROUP_NAME,
                        new GroupRequest.ApplySpec(
                                spec.withRecoveryPoints(List.of(new PointSchedule(5_000, 5_000))), false));
            case 16, 17 -> stepClock(site.region().chooseNode());
            default -> fillVolumes(site);
        }
    }

    private void stepClock(SimulatedNode node) {
        if (stepsClocks) {
            Duration step = Duration.ofSeconds(random.nextInt(-20, 20) * (random.nextBoolean() ? 1L : 600L));
            deployment.record("step the clock of %s by %s".formatted(node.getName(), step));
            oracle.recordClockStep();
            node.getProcess().loop().stepWallClock(step);
        }
    }

    private void fillVolumes(Site site) {
        if (fillsVolumes) {
            deployment.record("fill the volumes of " + site.region().getName());
            oracle.recordSpaceShortage();
            site.region().listNodes().forEach(SimulatedNode::fillVolume);
            deployment.runUpTo(8_000);
            site.region().listNodes().forEach(SimulatedNode::freeVolume);
        }
    }

    private void changeRandomPoint(Site site, JobAction action, JobTarget target) {
        List<Backup> points = oracle.listPoints(site);
        if (!points.isEmpty()) {
            submitJob(
                    site,
                    action,
                    target.withBackup(points.get(random.nextInt(points.size())).id()));
        }
    }

    private static void submitJob(Site site, JobAction action, JobTarget target) {
        GroupReply.Status status = site.tryCall(GROUP_NAME, new GroupRequest.GetStatus());
        if (status != null) {
            site.operator()
                    .submitJob(
                            new JobParameters(action, BackupFixture.checksClients(action), GROUP_NAME, target),
                            status,
                            null);
        }
    }

    static JobTarget selectTime(long timeMillis) {
        return JobTarget.NONE.withPointTime(new JobTarget.PointTime(timeMillis, null));
    }

    private void checkSelections(Site active) {
        Version live = active.awaitVerifiedDisks(GROUP_NAME);
        GroupReply.Status status = active.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "simulator", true);
        for (Backup point : oracle.listPoints(active)) {
            long timeMillis = point.sealTimeMillis() - random.nextInt(2);
            JobTarget target = new JobTarget(null, OperationsSimulation.CLONE_NAME, false)
                    .withPointTime(selectTime(timeMillis).at());
            CommandResult result = active.awaitReply(
                            GROUP_NAME, new GroupRequest.Change(attempt, JobAction.RESTORE_AS_GROUP, target))
                    .result();
            List<Backup> stored =
                    active.awaitReply(GROUP_NAME, PointOracle.LIST_REQUEST).backups();
            Backup selected = stored.stream()
                    .filter(backup -> backup.id().equals(result.backupId()))
                    .findFirst()
                    .orElse(null);
            if (selected != null || result.reason() == RefusalReason.NO_RECOVERY_POINT) {
                oracle.checkSelection(selected, timeMillis, stored, live, listSessions());
            } else {
                assertThat(result.outcome() == Outcome.DONE
                                || (stepsClocks && result.reason() == RefusalReason.AMBIGUOUS_RECOVERY_POINT))
                        .as("%s", result)
                        .isTrue();
            }
        }
    }

    /** A point that replaces a deleted one starts the retention of another, so one period is not enough. */
    private void checkExpiry() {
        for (int round = 0; round < 4; round++) {
            oracle.recordSkippedTime(Duration.ofDays(2));
            deployment.sites.forEach(site -> site.region()
                    .listNodes()
                    .forEach(node -> node.getProcess().loop().skipTime(Duration.ofDays(2))));
            deployment.scheduler.runFor(Duration.ofSeconds(10));
        }
        deployment.sites.forEach(site -> assertThat(oracle.listPoints(site))
                .as("points of an idle group in %s", site.region().getName())
                .hasSize(1));
    }

    private List<SessionRecorder.Session> listSessions() {
        return deployment.sites.stream()
                .flatMap(site ->
                        recordersByRegionName
                                .get(site.region().getName())
                                .listSessions(site.clients().get(GROUP_NAME))
                                .stream())
                .toList();
    }
}
