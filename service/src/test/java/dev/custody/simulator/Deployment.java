package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Two simulated regions with their clients, the link between them, and the steps that seeded runs share. */
final class Deployment {
    private static final int MAX_RESOLUTION_ROUNDS = 120;

    final Scheduler scheduler;
    final NetworkFabric link;
    final Site north;
    final Site south;
    final List<Site> sites;

    /** The process through which the {@link Administrator} attached to each disk that it added. */
    final Map<String, SimulatedNode.NodeProcess> gatewaysByAddedDisk = new HashMap<>();

    private final List<String> trace = new ArrayList<>();

    Deployment(long seed, List<GroupOracle> groups) {
        scheduler = new Scheduler(seed);
        link = new NetworkFabric(scheduler);
        link.setDelay(Duration.ofMillis(10), Duration.ofMillis(40));
        north = Site.create(scheduler, new RegionPair("north", "south", true), link, groups, this::record);
        south = Site.create(scheduler, new RegionPair("south", "north", false), link, groups, this::record);
        sites = List.of(north, south);
    }

    static GroupSpec createSpec(String groupName, long rpoMillis, boolean isManaged) {
        List<DiskSpec> disks = GroupOracle.DISK_NAMES.stream()
                .map(name -> new DiskSpec(name, GroupOracle.DISK_BYTES))
                .toList();
        ServerSpec server = new ServerSpec("db", 1, isManaged ? "process" : null, Map.of(), Map.of(), disks);
        return new GroupSpec(groupName, 5, rpoMillis, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server));
    }

    static GroupSpec replaceServers(GroupSpec spec, List<ServerSpec> servers, Long autoTakeoverMillis) {
        return new GroupSpec(
                spec.name(),
                spec.priority(),
                spec.rpoMillis(),
                spec.rpoPolicy(),
                spec.labels(),
                servers,
                autoTakeoverMillis,
                spec.splitMirroring());
    }

    static GroupSpec replacePolicy(GroupSpec spec, GroupSpec.RpoPolicy policy) {
        return new GroupSpec(spec.name(), spec.priority(), spec.rpoMillis(), policy, spec.labels(), spec.servers());
    }

    List<String> getTrace() {
        return trace;
    }

    void applySpec(Site site, GroupSpec spec) {
        record("create %s in %s".formatted(spec.name(), site.region().getName()));
        site.region().placeGroup(spec.name());
        assertThat(site.awaitReply(spec.name(), new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    /** Does what the documentation tells an operator to do, until the group is protected. */
    void resolveGroup(String groupName) {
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
                standDown(getPeer(leader), following);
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

    private void standDown(Site loser, Status status) {
        loser.operator().submitJob(JobAction.RESYNC, false, status);
        loser.awaitJobs(JobAction.RESYNC);
        if (loser.operator().getLatestResult().reason() == RefusalReason.NO_COMMON_SNAPSHOT
                && sites.stream().anyMatch(site -> site.operator().hasRecoveredFromBackup(status.name()))) {
            loser.operator().submitJob(JobAction.RESEED, false, status);
        }
    }

    void awaitZeroLag(Site active, String groupName) {
        awaitWritesMirrored(active, groupName, Long.MAX_VALUE);
    }

    /** Waits for the writes up to {@code endMillis}. Under a continuous writer, the lag may never be sampled as 0. */
    void awaitWritesMirrored(Site active, String groupName, long endMillis) {
        for (int round = 0; ; round++) {
            long requestMillis = scheduler.getTimeMillis();
            Status status = active.awaitStatus(groupName);
            if (status.ageSeconds() != null
                    && (status.lagSeconds() == 0
                            || requestMillis - Math.round(status.ageSeconds() * 1000) > endMillis)) {
                return;
            }
            assertThat(round).as("rounds until %s is mirrored", groupName).isLessThan(MAX_RESOLUTION_ROUNDS);
            scheduler.runFor(Duration.ofMillis(500));
        }
    }

    /** Each stand-down's backup must reach the other region, byte for byte, unless an operator has deleted either copy. */
    void awaitSecondCopies(String groupName) {
        List<String> deletedIds = sites.stream()
                .flatMap(site -> site.operator().listJobs().stream())
                .filter(job -> RegionRecord.getAction(job) == JobAction.DELETE_BACKUP && RegionRecord.hasActed(job))
                .map(job -> RegionRecord.getTarget(job).backupId())
                .toList();
        for (Site site : sites) {
            BackupCatalog.listOriginals(
                            site.awaitDetail(groupName), site.region().getName())
                    .stream()
                    .filter(backup -> backup.cause() == Backup.Cause.STAND_DOWN && !deletedIds.contains(backup.id()))
                    .forEach(backup -> awaitSecondCopy(site, backup));
        }
    }

    private void awaitSecondCopy(Site origin, Backup backup) {
        Site peer = getPeer(origin);
        for (int round = 0;
                peer.awaitDetail(backup.group()).backups().stream()
                        .noneMatch(copy -> copy.id().equals(backup.id()));
                round++) {
            assertThat(round)
                    .as("rounds until %s has a second copy", backup.id())
                    .isLessThan(MAX_RESOLUTION_ROUNDS);
            scheduler.runFor(Duration.ofMillis(500));
        }
        if (!backup.spec().describesDeletedGroup()) {
            assertThat(Arrays.mismatch(
                            peer.readImage(backup.group(), backup.id()), origin.readImage(backup.group(), backup.id())))
                    .as("first offset at which the copies of %s differ", backup.id())
                    .isEqualTo(-1);
        }
    }

    void stopFaults() {
        record("stop the faults");
        healLink();
        link.setFaultProbabilities(0, 0, 0);
        sites.forEach(site -> site.faults().stop());
        sites.forEach(Site::awaitFullReplication);
        scheduler.runUntil(
                "every recovery is cleared",
                () -> sites.stream()
                        .allMatch(site -> site.region().getUnclearedGroupNames().isEmpty()),
                Site.RECOVERY_TIMEOUT);
    }

    void cutLink() {
        record("cut the link");
        link.partitionNodes(north.region().listNodeNames(), south.region().listNodeNames());
    }

    void healLink() {
        record("heal the link");
        link.healPartitions();
    }

    void runUpTo(long maxMillis) {
        scheduler.runFor(scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(maxMillis)));
    }

    Site getPeer(Site site) {
        return sites.get(site.region().equals(north.region()) ? 1 : 0);
    }

    void record(String event) {
        trace.add("%7d ms  %s".formatted(scheduler.getTimeMillis(), event));
    }
}
