package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which restores, drills, copies, deletions, resizes, plans, failovers and automatic takeovers overlap
 * faults and splits. A client writes to the group, to its restored clone and to its drill in each region.
 */
final class OperationsSimulation implements SeededRun {
    static final String GROUP_NAME = "orders";
    static final String CLONE_NAME = "restored";
    private static final String DRILL_NAME = Names.formatDrillName(GROUP_NAME);
    private static final List<String> MIRRORED_NAMES = List.of(GROUP_NAME, CLONE_NAME);
    private static final long RPO_MILLIS = 6_000;

    private record ClientKey(String regionName, String groupName) {}

    private final GroupOracle versions = new GroupOracle(GROUP_NAME, RPO_MILLIS);
    private final BackupCatalog backups = new BackupCatalog(versions);
    private final Map<ClientKey, SessionRecorder> recorders = new HashMap<>();
    private final List<String> completedActions = new ArrayList<>();
    private final Deployment deployment;
    private final RandomGenerator random;
    private final List<Site> sites;
    private final GroupSpec spec;
    private List<SilenceMonitor> monitors;

    OperationsSimulation(long seed) {
        this(seed, true);
    }

    OperationsSimulation(long seed, boolean mayBeManaged) {
        deployment = new Deployment(seed, List.of());
        random = deployment.scheduler.getRandom();
        sites = deployment.sites;
        GroupSpec manual = Deployment.createSpec(GROUP_NAME, RPO_MILLIS, random.nextBoolean() && mayBeManaged);
        spec = Deployment.replaceServers(manual, manual.servers(), random.nextBoolean() ? Long.valueOf(4_000) : null);
        for (Site site : sites) {
            List.of(GROUP_NAME, CLONE_NAME, DRILL_NAME).forEach(groupName -> startClient(site, groupName));
        }
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    List<String> listCompletedActions() {
        return completedActions;
    }

    @Override
    public void run() {
        List<StaleClient> staleClients = sites.stream()
                .flatMap(site -> site.clients().keySet().stream().map(groupName -> new StaleClient(site, groupName)))
                .toList();
        createGroupWithBackup();
        Administrator administrator = runRandomOperations();
        staleClients.forEach(StaleClient::stopClient);
        settleJobs();
        if (staleClients.stream().anyMatch(StaleClient::hasRefusedWrite)) {
            completedActions.add("REFUSED_STALE_WRITE");
        }
        if (sites.stream()
                .flatMap(site -> site.operator().listJobs().stream())
                .anyMatch(job -> RegionRecord.getAction(job) != JobAction.FAILOVER
                        && RegionRecord.getResult(job).reason() == RefusalReason.CLIENTS_ATTACHED)) {
            completedActions.add("REFUSED_NAME_REUSE");
        }
        staleClients.forEach(StaleClient::clearEntries);
        sites.forEach(site -> site.operator().checkServersStarted());
        checkGroups();
        administrator.checkPredictions();
        new PeerLossScenario(deployment, GROUP_NAME).run();
    }

    Deployment getDeployment() {
        return deployment;
    }

    BackupCatalog getBackups() {
        return backups;
    }

    RandomOperations createOperations() {
        return new RandomOperations(deployment, backups, spec, CLONE_NAME);
    }

    /** Leaves the group protected and active in south, with a backup in north. */
    void createGroupWithBackup() {
        deployment.applySpec(deployment.north, spec);
        monitors =
                sites.stream().map(site -> new SilenceMonitor(site, GROUP_NAME)).toList();
        createFirstBackup();
    }

    void settleJobs() {

        deployment.stopFaults();
        sites.forEach(site -> site.clients().values().forEach(DiskClient::stopWriting));
        MIRRORED_NAMES.forEach(this::resumeMirror);
        sites.forEach(Site::awaitJobs);
        sites.forEach(this::stopDrill);
    }

    void checkGroups() {
        for (String groupName : MIRRORED_NAMES) {
            if (isCreated(groupName)) {
                checkProtection(groupName);
                sites.forEach(site -> readBackups(site, groupName));
            }
        }

        ContentOracle origin = checkGroup(GROUP_NAME, null);
        checkGroup(CLONE_NAME, null);
        checkGroup(DRILL_NAME, origin);
        if (monitors.stream()
                        .mapToInt(monitor -> monitor.checkTakeovers(spec.autoTakeoverMillis(), sites))
                        .sum()
                > 0) {
            completedActions.add("AUTOMATIC_TAKEOVER");
        }
        sites.forEach(this::checkBackupsAreDeletable);
    }

    private void startClient(Site site, String groupName) {
        var recorder = new SessionRecorder(deployment.scheduler);
        recorders.put(new ClientKey(site.region().getName(), groupName), recorder);
        site.clients()
                .put(groupName, new DiskClient(deployment.scheduler, site.region(), groupName, versions, recorder));
    }

    private void createFirstBackup() {
        deployment.resolveGroup(GROUP_NAME);
        deployment.runUpTo(3_000);
        deployment.south.forceTakeover(GROUP_NAME);
        deployment.runUpTo(3_000);
        deployment.resolveGroup(GROUP_NAME);
    }

    private Administrator runRandomOperations() {
        if (random.nextBoolean()) {
            deployment.link.setFaultProbabilities(
                    random.nextDouble(0.1), random.nextDouble(0.2), random.nextDouble(0.2));
        }
        Duration maxFaultInterval = Duration.ofSeconds(5 + random.nextInt(50));
        sites.forEach(site -> site.faults().start(maxFaultInterval));
        var administrator = new Administrator(deployment, MIRRORED_NAMES);
        administrator.start();
        RandomOperations operations = createOperations();
        if (random.nextBoolean()) {
            // North's client is stale since the first stand-down. Random steps seldom fail back before it stops.
            deployment.north.operator().submitJob(JobAction.TAKEOVER, true, deployment.north.awaitStatus(GROUP_NAME));
        }
        for (int remaining = 20 + random.nextInt(50); remaining > 0; remaining--) {
            operations.runStep();
            deployment.runUpTo(random.nextBoolean() ? 100 : 2_500);
        }
        administrator.stop();
        return administrator;
    }

    /** A pause that is still queued must act first. A copy may wait for the mirror, so it is not awaited. */
    private void resumeMirror(String groupName) {
        for (Site site : sites) {
            site.awaitJobs(JobAction.PAUSE_MIRROR);
            if (RandomOperations.isPlaced(site, groupName)) {
                runUntilSettled(site, groupName, JobAction.RESUME_MIRROR);
            }
        }
    }

    private void stopDrill(Site site) {
        if (RandomOperations.isPlaced(site, DRILL_NAME)
                && site.awaitStatus(DRILL_NAME).state() == CustodyState.ACTIVE) {
            site.awaitVerifiedDisks(DRILL_NAME);
            CommandResult result = runUntilSettled(site, DRILL_NAME, JobAction.STOP_DRILL);
            assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        }
    }

    /** Submits again if a late failover interrupts the job, or another job changes the epoch first. */
    private CommandResult runUntilSettled(Site site, String groupName, JobAction action) {
        CommandResult result;
        do {
            site.operator().submitJob(action, false, site.awaitStatus(groupName));
            site.awaitJobs(action);
            result = site.operator().getLatestResult();
        } while (result.outcome() == Outcome.INTERRUPTED || result.reason() == RefusalReason.EPOCH_CHANGED);
        return result;
    }

    private boolean isCreated(String groupName) {
        return sites.stream()
                .anyMatch(site -> RandomOperations.isPlaced(site, groupName)
                        && site.awaitStatus(groupName).epoch() > 0);
    }

    /** After a cut and a takeover, the standby must have the active region's disks and spec. */
    private void checkProtection(String groupName) {
        deployment.resolveGroup(groupName);
        Site active = findActiveSite(groupName);
        if (active.awaitStatus(groupName).deleted()) {
            deployment.applySpec(active, Deployment.createSpec(groupName, RPO_MILLIS, false));
        }
        Version survivor = active.awaitVerifiedDisks(groupName);
        GroupSpec survivingSpec = active.awaitDetail(groupName).spec();
        deployment.awaitZeroLag(active, groupName);
        deployment.awaitSecondCopies(groupName);
        deployment.cutLink();
        Site standby = deployment.getPeer(active);
        // The administrator's last change may still be delayed, and act in whichever region is active.
        assertThat(standby.awaitDetail(groupName).spec())
                .as("spec of the standby")
                .isIn(survivingSpec, active.awaitDetail(groupName).spec());
        standby.forceTakeover(groupName);
        assertThat(standby.awaitVerifiedDisks(groupName))
                .as("standby of %s", groupName)
                .isEqualTo(survivor);
        deployment.healLink();
    }

    private Site findActiveSite(String groupName) {
        return deployment.north.awaitStatus(groupName).state() == CustodyState.ACTIVE
                ? deployment.north
                : deployment.south;
    }

    private ContentOracle checkGroup(String groupName, ContentOracle origin) {
        List<RegionRecord> regions =
                sites.stream().map(site -> readRecord(site, groupName)).toList();
        for (RegionRecord region : regions) {
            deployment.record("history of %s in %s: %s"
                    .formatted(
                            groupName,
                            region.regionName(),
                            region.detail().history().stream()
                                    .map(event -> event.action() + "@" + event.epoch() + " " + event.requestId())
                                    .toList()));
            region.listDoneJobs(JobAction.values())
                    .forEach(job -> completedActions.add(
                            (job.definition().groups().getFirst().planned() == null ? "" : "PLANNED_")
                                    + RegionRecord.getAction(job)));
        }
        new RequestOracle(regions.getFirst(), regions.getLast(), backups).checkRequests();
        new RequestOracle(regions.getLast(), regions.getFirst(), backups).checkRequests();
        new BranchOracle(regions.getFirst(), regions.getLast(), backups).checkBranches();
        new BranchOracle(regions.getLast(), regions.getFirst(), backups).checkBranches();
        var oracle = new ContentOracle(regions, backups, versions.getInitialVersion(), origin);
        oracle.checkImages();
        return oracle;
    }

    private RegionRecord readRecord(Site site, String groupName) {
        site.region().placeGroup(groupName);
        site.checkAuditTrail(groupName);
        Detail detail = site.awaitDetail(groupName);
        SessionRecorder recorder = recorders.get(new ClientKey(site.region().getName(), groupName));
        return new RegionRecord(
                site.region().getName(),
                detail,
                recorder.listSessions(site.clients().get(groupName)),
                recorder.listClaims(),
                recorder.listBranchClaims(),
                site.operator().listJobs());
    }

    private void readBackups(Site site, String groupName) {
        for (Backup backup : site.awaitDetail(groupName).backups()) {
            assertThat(backups.tryRead(site, backup))
                    .as("%s is readable", backup.id())
                    .isTrue();
        }
    }

    /** Every clone is complete or gone by now, so none may still pin its source. */
    private void checkBackupsAreDeletable(Site site) {
        for (String groupName : MIRRORED_NAMES) {
            Detail detail = site.awaitDetail(groupName);
            Status status = detail.status();
            var attempt = new GroupRequest.Attempt(
                    "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "simulator", true);
            for (Backup backup : detail.backups()) {
                var deletion =
                        new GroupRequest.Change(attempt, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backup.id()));
                assertThat(site.awaitReply(groupName, deletion).result().reason())
                        .as("refusal to delete %s", backup)
                        .isEqualTo(backup.held() ? RefusalReason.BACKUP_HELD : null);
            }
        }
    }
}
