package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.GroupReply.Status;
import dev.custody.group.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run of two regions: a split, a resync and a crash, then random faults and commands. After the faults stop,
 * every group must return to protection with nothing lost. The same seed gives the same run.
 */
final class Simulation {
    /** The first has a managed server, so its stand-down has a stop phase. */
    private static final List<String> GROUP_NAMES = List.of("managed", "external");

    private static final int MAX_RESOLUTION_ROUNDS = 120;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final NetworkFabric link;
    private final List<GroupOracle> groups =
            GROUP_NAMES.stream().map(GroupOracle::new).toList();
    private final List<String> trace = new ArrayList<>();
    private final Site north;
    private final Site south;
    private final List<Site> sites;

    Simulation(long seed) {
        scheduler = new Scheduler(seed);
        random = scheduler.getRandom();
        link = new NetworkFabric(scheduler);
        link.setDelay(Duration.ofMillis(10), Duration.ofMillis(40));
        north = Site.create(scheduler, new RegionPair("north", "south", true), link, groups, this::record);
        south = Site.create(scheduler, new RegionPair("south", "north", false), link, groups, this::record);
        sites = List.of(north, south);
    }

    /** Returns what was done to the system, and what came of it. */
    List<String> getTrace() {
        return trace;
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

    void run() {
        GROUP_NAMES.forEach(this::createGroup);
        GROUP_NAMES.forEach(this::resolveGroup);
        String splitGroupName = chooseGroup();
        int initialBackupCount = countBackups(splitGroupName);
        if (random.nextInt(4) > 0) {
            link.setFaultProbabilities(random.nextDouble(0.1), random.nextDouble(0.2), random.nextDouble(0.2));
        }
        Duration maxFaultInterval = Duration.ofSeconds(4 + random.nextInt(30));
        sites.forEach(site -> site.faults().start(maxFaultInterval));
        Administrator administrator = new Administrator(scheduler, sites, GROUP_NAMES);
        administrator.start();
        runIncident(splitGroupName);
        for (int remaining = 5 + random.nextInt(30); remaining > 0; remaining--) {
            runRandomStep();
            runUpTo(random.nextBoolean() ? 200 : 3_000);
        }
        administrator.stop();
        stopFaults();
        GROUP_NAMES.forEach(this::resolveGroup);
        checkFinalState();
        assertThat(countBackups(splitGroupName))
                .as("backups after the resync of the split")
                .isGreaterThan(initialBackupCount);
    }

    private int countBackups(String groupName) {
        return sites.stream()
                .mapToInt(site -> site.awaitStatus(groupName).backupCount())
                .sum();
    }

    private void createGroup(String groupName) {
        List<DiskSpec> disks = GroupOracle.DISK_NAMES.stream()
                .map(name -> new DiskSpec(name, GroupOracle.DISK_BYTES))
                .toList();
        ServerSpec server =
                new ServerSpec("db", 1, groupName.equals("managed") ? "process" : null, Map.of(), Map.of(), disks);
        GroupSpec spec = new GroupSpec(groupName, 5, 6_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server));
        if (random.nextInt(3) > 0) {
            applySpec(chooseSite(), spec);
        } else {
            createGroupDuringCut(spec);
        }
    }

    /** Creates the group in one region or in both, and changes its custody before any snapshot has crossed the link. */
    private void createGroupDuringCut(GroupSpec spec) {
        cutLink();
        for (Site site : random.nextBoolean() ? sites : List.of(chooseSite())) {
            applySpec(site, spec);
            runUpTo(2_000);
            if (random.nextBoolean()) {
                submitWhenAnswered(site, spec.name(), random.nextBoolean() ? JobAction.TAKEOVER : JobAction.RELEASE);
            }
        }
        runUpTo(2_000);
        healLink();
    }

    private void applySpec(Site site, GroupSpec spec) {
        record("create %s in %s".formatted(spec.name(), site.region().getName()));
        site.region().placeGroup(spec.name());
        assertThat(site.awaitReply(spec.name(), new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    /** Splits the group, starts its resync, and crashes a node during it. */
    private void runIncident(String groupName) {
        runUpTo(3_000);
        cutLink();
        runUpTo(3_000);
        Site standby = north.awaitStatus(groupName).state() == CustodyState.STANDBY ? north : south;
        while (standby.awaitStatus(groupName).state() == CustodyState.STANDBY) {
            standby.operator().submitJob(JobAction.TAKEOVER, true, standby.awaitStatus(groupName));
            standby.awaitJobs();
        }
        if (random.nextBoolean()) {
            getPeer(standby)
                    .operator()
                    .submitJob(JobAction.TAKEOVER, false, getPeer(standby).awaitStatus(groupName));
        }
        runUpTo(6_000);
        healLink();
        runUpTo(2_000);
        Site loser = north.awaitStatus(groupName).epoch()
                        < south.awaitStatus(groupName).epoch()
                ? north
                : south;
        loser.operator().submitJob(JobAction.RESYNC, false, loser.awaitStatus(groupName));
        runUpTo(random.nextBoolean() ? 300 : 2_000);
        (random.nextInt(3) > 0 ? loser : getPeer(loser)).faults().injectCrash();
    }

    private void runRandomStep() {
        Site site = chooseSite();
        String groupName = chooseGroup();
        switch (random.nextInt(15)) {
            case 0 -> cutLink();
            case 1, 2 -> healLink();
            case 3, 4, 5 -> submitWhenAnswered(site, groupName, JobAction.TAKEOVER);
            case 6 -> submitWhenAnswered(site, groupName, JobAction.RELEASE);
            case 7, 8 -> submitWhenAnswered(site, groupName, JobAction.RESYNC);
            case 9, 10 -> sites.forEach(each -> submitWhenAnswered(each, groupName, JobAction.RESYNC));
            case 13 -> submitWhenAnswered(site, groupName, JobAction.RESEED);
            case 11, 12 -> site.operator().retryOrCancelJob();
            default -> site.clients().get(groupName).disconnect();
        }
    }

    /** Submits unless the status takes over a second, so that no command arrives after the random steps have ended. */
    private void submitWhenAnswered(Site site, String groupName, JobAction action) {
        CompletableFuture<Status> status = site.region().callGroup(groupName, new GroupRequest.GetStatus());
        if (scheduler.tryRunUntil(status::isDone, Duration.ofSeconds(1))) {
            site.operator().submitJob(action, action == JobAction.TAKEOVER && random.nextBoolean(), status.join());
        }
    }

    private void stopFaults() {
        record("stop the faults");
        healLink();
        link.setFaultProbabilities(0, 0, 0);
        sites.forEach(site -> site.faults().stop());
        sites.forEach(Site::awaitFullReplication);
        sites.forEach(Site::awaitJobs);
    }

    /** Does what the documentation tells an operator to do, until the group is protected. */
    private void resolveGroup(String groupName) {
        for (int round = 0; round < MAX_RESOLUTION_ROUNDS; round++) {
            Status northStatus = north.awaitStatus(groupName);
            Status southStatus = south.awaitStatus(groupName);
            boolean northLeads = southStatus.state() == CustodyState.STANDBY
                    || (northStatus.state() != CustodyState.STANDBY && northStatus.epoch() > southStatus.epoch());
            Site leader = northLeads ? north : south;
            Status leading = northLeads ? northStatus : southStatus;
            Status following = northLeads ? southStatus : northStatus;
            if (leading.state() == CustodyState.STANDBY) {
                // The two were read at different times, so a handover may have completed in between.
                assertThat(north.awaitStatus(groupName).state() != CustodyState.STANDBY
                                || south.awaitStatus(groupName).state() != CustodyState.STANDBY)
                        .as("%s is standby in both regions", groupName)
                        .isTrue();
            } else if (leading.state() == CustodyState.RELEASED) {
                leader.operator().submitJob(JobAction.TAKEOVER, false, leading);
            } else if (following.state() != CustodyState.STANDBY && following.splitBrainRisk()) {
                getPeer(leader).operator().submitJob(JobAction.RESYNC, false, following);
            } else if (leading.protection() == Protection.PROTECTED && following.state() == CustodyState.STANDBY) {
                assertThat(leading.splitBrainRisk() || following.splitBrainRisk())
                        .as("flag of a protected group")
                        .isFalse();
                return;
            }
            sites.forEach(Site::awaitJobs);
            scheduler.runFor(Duration.ofMillis(500));
        }
        throw new AssertionError(
                "not protected:%n%s%n%s".formatted(north.awaitStatus(groupName), south.awaitStatus(groupName)));
    }

    /** Proves protection as a user would: by a cut, a takeover, and a comparison of both sides. */
    private void checkFinalState() {
        sites.forEach(site -> site.clients().values().forEach(DiskClient::stopWriting));
        Map<String, Version> survivors = new HashMap<>();
        Map<String, Site> standbys = new HashMap<>();
        for (String groupName : GROUP_NAMES) {
            Site active = north.awaitStatus(groupName).state() == CustodyState.ACTIVE ? north : south;
            standbys.put(groupName, getPeer(active));
            survivors.put(groupName, active.awaitVerifiedDisks(groupName));
        }
        standbys.keySet().stream()
                .sorted()
                .forEach(groupName -> awaitZeroLag(getPeer(standbys.get(groupName)), groupName));
        cutLink();
        for (GroupOracle group : groups) {
            String groupName = group.getGroupName();
            Site standby = standbys.get(groupName);
            while (standby.awaitStatus(groupName).state() == CustodyState.STANDBY) {
                standby.operator().submitJob(JobAction.TAKEOVER, true, standby.awaitStatus(groupName));
                standby.awaitJobs();
            }
            assertThat(standby.awaitVerifiedDisks(groupName))
                    .as("standby of %s", groupName)
                    .isEqualTo(survivors.get(groupName));
            CustodyChecks.checkHistories(north.awaitDetail(groupName), south.awaitDetail(groupName));
            for (Site site : sites) {
                site.checkBackups(group);
                site.operator().checkResults(site.awaitDetail(groupName));
            }
            record(groupName + " ends at " + survivors.get(groupName));
        }
    }

    private void awaitZeroLag(Site active, String groupName) {
        for (int round = 0; active.awaitStatus(groupName).lagSeconds() > 0; round++) {
            assertThat(round).as("rounds until %s is mirrored", groupName).isLessThan(MAX_RESOLUTION_ROUNDS);
            scheduler.runFor(Duration.ofMillis(500));
        }
    }

    private void cutLink() {
        record("cut the link");
        link.partitionNodes(north.region().listNodeNames(), south.region().listNodeNames());
    }

    private void healLink() {
        record("heal the link");
        link.healPartitions();
    }

    private void runUpTo(long maxMillis) {
        scheduler.runFor(scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(maxMillis)));
    }

    private Site getPeer(Site site) {
        return sites.get(site.region().equals(north.region()) ? 1 : 0);
    }

    private Site chooseSite() {
        return sites.get(random.nextInt(sites.size()));
    }

    private String chooseGroup() {
        return GROUP_NAMES.get(random.nextInt(GROUP_NAMES.size()));
    }

    private void record(String event) {
        trace.add("%7d ms  %s".formatted(scheduler.getTimeMillis(), event));
    }
}
