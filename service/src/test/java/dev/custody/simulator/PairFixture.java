package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Two simulated regions without random faults or load, and one protected group that is active in north. */
final class PairFixture {
    static final String GROUP_NAME = "orders";

    private static final int DISK_BYTES = 1 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    final Scheduler scheduler;
    final NetworkFabric link;
    final Site north;
    final Site south;

    PairFixture() {
        this(1, DISK_BYTES);
    }

    PairFixture(long seed, int diskBytes) {
        this(seed, diskBytes, true);
    }

    PairFixture(long seed, int diskBytes, boolean splitMirroring) {
        scheduler = new Scheduler(seed);
        link = new NetworkFabric(scheduler);
        north = Site.create(scheduler, new RegionPair("north", "south", true), link, List.of(), _ -> {});
        south = Site.create(scheduler, new RegionPair("south", "north", false), link, List.of(), _ -> {});
        List<DiskSpec> disks = GroupOracle.DISK_NAMES.stream()
                .map(name -> new DiskSpec(name, diskBytes))
                .toList();
        ServerSpec server = new ServerSpec("db", 1, null, Map.of(), Map.of(), disks);
        GroupSpec spec = new GroupSpec(
                GROUP_NAME, 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server), null, splitMirroring);
        north.region().placeGroup(GROUP_NAME);
        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
        awaitMirrored();
        north.awaitFullReplication();
        south.awaitFullReplication();
    }

    /** Changes the clocks of all nodes, and lets the primaries react. */
    void changeClocks(Consumer<SimulatedEventLoop> change) {
        for (Site site : List.of(north, south)) {
            site.region()
                    .listNodes()
                    .forEach(node -> change.accept(node.getProcess().loop()));
        }
        scheduler.runFor(Duration.ofSeconds(10));
    }

    void cutLink() {
        link.partitionNodes(north.region().listNodeNames(), south.region().listNodeNames());
    }

    /** Writes random bytes to the start of the first disk, and returns once they are acknowledged. */
    void writeBytes(Site site, int byteCount) {
        awaitWrite(startWrite(site, byteCount));
    }

    CompletableFuture<Void> startWrite(Site site, int byteCount) {
        byte[] data = new byte[byteCount];
        scheduler.getRandom().nextBytes(data);
        return startWrite(site, 0, data);
    }

    CompletableFuture<Void> startWrite(Site site, int offset, byte[] data) {
        return startWrite(site, offset, data.length, data);
    }

    /** Writes {@code data}, or {@code length} zeroes if it is null. */
    CompletableFuture<Void> startWrite(Site site, int offset, int length, byte[] data) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        DiskSet disks = new DiskSet(
                findPrimary(site).getProcess(),
                () -> written.completeExceptionally(new AssertionError("the write failed")));
        disks.attachDisks(
                GROUP_NAME, null, null, () -> disks.write(0, offset, length, data, () -> written.complete(null)));
        return written.thenRun(disks::close);
    }

    void awaitWrite(CompletableFuture<Void> written) {
        scheduler.runUntil("the write is answered", written::isDone, Site.RECOVERY_TIMEOUT);
        written.join();
    }

    void runJob(Site site, JobAction action) {
        site.operator().submitJob(action, action == JobAction.TAKEOVER, site.awaitStatus(GROUP_NAME));
        site.awaitJobs();
    }

    SimulatedNode findPrimary(Site site) {
        String primaryName = site.region()
                .getCatalog()
                .getPlacement(Names.deriveGroupId(GROUP_NAME))
                .primary()
                .name();
        return site.region().listNodes().stream()
                .filter(node -> node.getName().equals(primaryName))
                .findFirst()
                .orElseThrow();
    }

    void enableAutomaticTakeover(Duration period) {
        GroupSpec spec =
                north.awaitReply(GROUP_NAME, new GroupRequest.GetDetail(null)).spec();
        var enabled = new GroupSpec(
                spec.name(),
                spec.priority(),
                spec.rpoMillis(),
                spec.rpoPolicy(),
                spec.labels(),
                spec.servers(),
                period.toMillis(),
                true);
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(enabled, false));
        awaitMirrored();
        scheduler.runFor(Duration.ofSeconds(2));
    }

    List<SimulatedNode> listFollowers(Site site) {
        SimulatedNode primary = findPrimary(site);
        return site.region().listNodes().stream()
                .filter(node -> !node.equals(primary))
                .toList();
    }

    /** Crashes all the nodes of the region, applies {@code changeDisk} to each, and starts them. */
    void restartRegion(Site site, Consumer<SimulatedNode> changeDisk) {
        List<SimulatedNode> nodes = site.region().listNodes();
        nodes.forEach(SimulatedNode::crash);
        nodes.forEach(changeDisk);
        nodes.forEach(SimulatedNode::start);
        site.awaitFullReplication();
    }

    /** Waits until north is protected and south holds all its writes. */
    void awaitMirrored() {
        awaitMirrored(north, GROUP_NAME);
    }

    void awaitMirrored(Site site, String groupName) {
        awaitStatus(site, groupName, status -> status.protection() == Protection.PROTECTED && status.lagSeconds() == 0);
    }

    Status awaitStatus(Site site, Predicate<Status> condition) {
        return awaitStatus(site, GROUP_NAME, condition);
    }

    private Status awaitStatus(Site site, String groupName, Predicate<Status> condition) {
        long deadlineMillis = scheduler.getTimeMillis() + Site.RECOVERY_TIMEOUT.toMillis();
        while (true) {
            Status status = site.awaitStatus(groupName);
            if (condition.test(status)) {
                return status;
            }
            assertThat(scheduler.getTimeMillis()).as("time while at %s", status).isLessThan(deadlineMillis);
            scheduler.runFor(POLL_INTERVAL);
        }
    }
}
