package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run of two regions: a split, a resync and a crash, then random faults and commands. After the faults stop,
 * every group must return to protection with nothing lost. It ends with the loss of a region. The same seed gives the
 * same run.
 */
final class Simulation implements SeededRun {
    /** The first has a managed server, so its stand-down has a stop phase. */
    private static final List<String> GROUP_NAMES = List.of("managed", "external");

    private static final List<JobAction> OTHER_ACTIONS =
            List.of(JobAction.RELEASE, JobAction.RESYNC, JobAction.RESEED, JobAction.FAILOVER);

    private static final long RPO_MILLIS = 6_000;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final NetworkFabric link;
    private final List<GroupOracle> groups =
            GROUP_NAMES.stream().map(name -> new GroupOracle(name, RPO_MILLIS)).toList();
    private final Deployment deployment;
    private final Site north;
    private final Site south;
    private final List<Site> sites;

    /** Empty, or the first failover job of each site. */
    private final List<Job> failovers = new ArrayList<>();

    Simulation(long seed) {
        deployment = new Deployment(seed, groups);
        scheduler = deployment.scheduler;
        random = scheduler.getRandom();
        link = deployment.link;
        north = deployment.north;
        south = deployment.south;
        sites = deployment.sites;
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    /** Passes every message that a node sends to {@code observer}. */
    void observeMessages(Consumer<Message> observer) {
        for (NetworkFabric network :
                List.of(link, north.region().getNetwork(), south.region().getNetwork())) {
            network.setDropFilter(message -> {
                observer.accept(message);
                return false;
            });
        }
    }

    @Override
    public void run() {
        GROUP_NAMES.forEach(this::createGroup);
        GROUP_NAMES.forEach(deployment::resolveGroup);
        String splitGroupName = chooseGroup();
        if (random.nextInt(3) == 0) {
            failOver(chooseGroup());
        }
        int initialBackupCount = countBackups(splitGroupName);
        if (random.nextInt(4) > 0) {
            link.setFaultProbabilities(random.nextDouble(0.1), random.nextDouble(0.2), random.nextDouble(0.2));
        }
        Duration maxFaultInterval = Duration.ofSeconds(4 + random.nextInt(30));
        sites.forEach(site -> site.faults().start(maxFaultInterval));
        Administrator administrator = new Administrator(deployment, GROUP_NAMES);
        administrator.start();
        runIncident(splitGroupName);
        for (int remaining = 5 + random.nextInt(30); remaining > 0; remaining--) {
            runRandomStep();
            deployment.runUpTo(random.nextBoolean() ? 200 : 3_000);
        }
        administrator.stop();
        deployment.stopFaults();
        sites.forEach(Site::awaitJobs);
        GROUP_NAMES.forEach(deployment::resolveGroup);
        checkFinalState();
        assertThat(countBackups(splitGroupName))
                .as("backups after the resync of the split")
                .isGreaterThan(initialBackupCount);
        administrator.checkPredictions();
        checkNoDamage();
        new PeerLossScenario(deployment, chooseGroup()).run();
    }

    /** No fault of this scenario changes synced bytes, so any damage is a missing sync, even if another replica has repaired it. */
    private void checkNoDamage() {
        for (Site site : sites) {
            for (SimulatedNode node : site.region().listNodes()) {
                assertThat(node.listDamageMessages())
                        .as("damage on %s", node.getName())
                        .isEmpty();
            }
        }
    }

    /** Leaves an entry in the target region whose request ID no job there has. */
    private void failOver(String groupName) {
        sites.forEach(site -> submitWhenAnswered(site, groupName, JobAction.FAILOVER));
        sites.forEach(Site::awaitJobs);
        sites.forEach(site -> failovers.add(site.operator().listJobs().getLast()));
        deployment.resolveGroup(groupName);
    }

    private int countBackups(String groupName) {
        return sites.stream()
                .mapToInt(site -> BackupCatalog.listOriginals(
                                site.awaitDetail(groupName), site.region().getName())
                        .size())
                .sum();
    }

    private void createGroup(String groupName) {
        GroupSpec spec = Deployment.createSpec(groupName, RPO_MILLIS, groupName.equals("managed"));
        if (random.nextInt(3) > 0) {
            deployment.applySpec(chooseSite(), spec);
        } else {
            createGroupDuringCut(spec);
        }
    }

    /** Creates the group in one region or in both, and changes its custody before any snapshot has crossed the link. */
    private void createGroupDuringCut(GroupSpec spec) {
        deployment.cutLink();
        for (Site site : random.nextBoolean() ? sites : List.of(chooseSite())) {
            deployment.applySpec(site, spec);
            deployment.runUpTo(2_000);
            if (random.nextBoolean()) {
                submitWhenAnswered(site, spec.name(), random.nextBoolean() ? JobAction.TAKEOVER : JobAction.RELEASE);
            }
        }
        deployment.runUpTo(2_000);
        deployment.healLink();
    }

    /** Splits the group, starts its resync, and crashes a node during it. */
    private void runIncident(String groupName) {
        deployment.runUpTo(3_000);
        deployment.cutLink();
        deployment.runUpTo(3_000);
        Site standby = north.awaitStatus(groupName).state() == CustodyState.STANDBY ? north : south;
        standby.forceTakeover(groupName);
        if (random.nextBoolean()) {
            deployment
                    .getPeer(standby)
                    .operator()
                    .submitJob(
                            JobAction.TAKEOVER,
                            false,
                            deployment.getPeer(standby).awaitStatus(groupName));
        }
        deployment.runUpTo(6_000);
        deployment.healLink();
        deployment.runUpTo(2_000);
        Site loser = north.awaitStatus(groupName).epoch()
                        < south.awaitStatus(groupName).epoch()
                ? north
                : south;
        loser.operator().submitJob(JobAction.RESYNC, false, loser.awaitStatus(groupName));
        deployment.runUpTo(random.nextBoolean() ? 300 : 2_000);
        (random.nextInt(3) > 0 ? loser : deployment.getPeer(loser)).faults().injectCrash();
    }

    private void runRandomStep() {
        Site site = chooseSite();
        String groupName = chooseGroup();
        switch (random.nextInt(17)) {
            case 0 -> deployment.cutLink();
            case 1, 2 -> deployment.healLink();
            case 3, 4, 5 -> submitWhenAnswered(site, groupName, JobAction.TAKEOVER);
            case 6 -> submitWhenAnswered(site, groupName, JobAction.RELEASE);
            case 7, 8 -> submitWhenAnswered(site, groupName, JobAction.RESYNC);
            case 9, 10 -> sites.forEach(each -> submitWhenAnswered(each, groupName, JobAction.RESYNC));
            case 13 -> submitWhenAnswered(site, groupName, JobAction.RESEED);
            case 15 -> sites.forEach(each -> submitWhenAnswered(each, groupName, JobAction.FAILOVER));
            case 16 -> reuseRequestId(site);
            case 11, 12 -> site.operator().retryOrCancelJob();
            default -> site.clients().get(groupName).disconnect();
        }
    }

    /** Submits unless the status takes over a second, so that no command arrives after the random steps have ended. */
    private void submitWhenAnswered(Site site, String groupName, JobAction action) {
        Status status = site.tryCall(groupName, new GroupRequest.GetStatus());
        if (status == null) {
            return;
        }
        String requestId = site.operator().submitJob(chooseParameters(action, groupName), status, null);
        DiskClient client = site.clients().get(groupName);
        if ((action == JobAction.RELEASE || action == JobAction.FAILOVER)
                && client.getAttachedEpoch() == status.epoch()) {
            Version acknowledged = client.getAcknowledged();
            GroupOracle group = groups.get(GROUP_NAMES.indexOf(groupName));
            site.operator()
                    .watchJob(requestId, () -> group.recordMirrored(acknowledged, "the done result of " + requestId));
        }
    }

    private void reuseRequestId(Site site) {
        List<Job> jobs = !failovers.isEmpty() && random.nextInt(4) > 0
                ? List.of(failovers.get(sites.indexOf(deployment.getPeer(site))))
                : chooseSite().operator().listJobs();
        if (jobs.isEmpty()) {
            return;
        }
        Job earlier = jobs.get(random.nextInt(jobs.size()));
        Status status = site.tryCall(earlier.getGroupName(0), new GroupRequest.GetStatus());
        if (status != null) {
            JobAction action =
                    random.nextBoolean() ? JobAction.TAKEOVER : OTHER_ACTIONS.get(random.nextInt(OTHER_ACTIONS.size()));
            site.operator().reuseRequestId(earlier.getRequestId(), chooseParameters(action, status.name()), status);
        }
    }

    private JobParameters chooseParameters(JobAction action, String groupName) {
        return new JobParameters(action, action == JobAction.TAKEOVER && random.nextBoolean(), groupName);
    }

    /** Proves protection as a user would: by a cut, a takeover, and a comparison of both sides. */
    private void checkFinalState() {
        sites.forEach(site -> site.clients().values().forEach(DiskClient::stopWriting));
        Map<String, Version> survivors = new HashMap<>();
        Map<String, Site> standbys = new HashMap<>();
        for (String groupName : GROUP_NAMES) {
            Site active = north.awaitStatus(groupName).state() == CustodyState.ACTIVE ? north : south;
            standbys.put(groupName, deployment.getPeer(active));
            survivors.put(groupName, active.awaitVerifiedDisks(groupName));
        }
        standbys.keySet().stream()
                .sorted()
                .forEach(groupName -> deployment.awaitZeroLag(deployment.getPeer(standbys.get(groupName)), groupName));
        GROUP_NAMES.forEach(deployment::awaitSecondCopies);
        deployment.cutLink();
        for (GroupOracle group : groups) {
            String groupName = group.getGroupName();
            Site standby = standbys.get(groupName);
            standby.forceTakeover(groupName);
            assertThat(standby.awaitVerifiedDisks(groupName))
                    .as("standby of %s", groupName)
                    .isEqualTo(survivors.get(groupName));
            CustodyChecks.checkHistories(north.awaitDetail(groupName), south.awaitDetail(groupName));
            for (Site site : sites) {
                site.checkBackups(group);
                site.checkAuditTrail(groupName);
                site.operator().checkResults(site.awaitDetail(groupName));
            }
            deployment.record(groupName + " ends at " + survivors.get(groupName));
        }
    }

    private Site chooseSite() {
        return sites.get(random.nextInt(sites.size()));
    }

    private String chooseGroup() {
        return GROUP_NAMES.get(random.nextInt(GROUP_NAMES.size()));
    }
}
