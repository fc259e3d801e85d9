package dev.custody.lab.bench.write;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static java.util.Objects.requireNonNull;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.MergedGroup;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.bench.Installation;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import dev.custody.model.Shards;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The benchmark's groups, which are active in north. */
final class BenchGroups {
    static final String REPLAY_DISK = "replay";
    private static final String LOAD_DISK = "fio";
    private static final String MAIN_PREFIX = "bench-";
    private static final String SUSTAINED_PREFIX = "sustained-";
    private static final String FLEET_PREFIX = "fleet-";
    private static final int SUSTAINED_GROUP_COUNT = 4;
    private static final int FLEET_DISKS_PER_GROUP = 8;

    private final LocalCluster cluster;
    private final ClusterClient client;
    private final GroupOperations operations;

    BenchGroups(LocalCluster cluster, Duration timeout, Consumer<String> warningListener) {
        this.cluster = cluster;
        this.client = Installation.createClient(cluster);
        this.operations = new GroupOperations(client, timeout, warningListener);
    }

    /** Each has one disk for a {@link LoadGenerator} and one for a {@link Replay}. */
    void createGroups(int groupCount, long loadDiskBytes, long replayDiskBytes) throws IOException {
        applyGroups(
                IntStream.range(0, groupCount).mapToObj(index -> MAIN_PREFIX + index),
                List.of(createDisk(LOAD_DISK, loadDiskBytes), createDisk(REPLAY_DISK, replayDiskBytes)));
    }

    /** The groups share one shard, so that less data exceeds the log. */
    void createSustainedGroups(long diskBytes) throws IOException {
        applyGroups(
                Stream.iterate(0, index -> index + 1)
                        .map(index -> SUSTAINED_PREFIX + index)
                        .filter(name -> Shards.getShardIndex(Names.deriveGroupId(name)) == 0)
                        .limit(SUSTAINED_GROUP_COUNT),
                List.of(createDisk(LOAD_DISK, diskBytes)));
    }

    void createFleetGroups(int diskCount, long diskBytes) throws IOException {
        applyGroups(
                IntStream.range(0, Math.ceilDiv(diskCount, FLEET_DISKS_PER_GROUP))
                        .mapToObj(index -> FLEET_PREFIX + index),
                IntStream.range(0, FLEET_DISKS_PER_GROUP)
                        .mapToObj(index -> createDisk(LOAD_DISK + index, diskBytes))
                        .toList());
    }

    List<Target> listPrimaryTargets() {
        return listPrimaryTargets(MAIN_PREFIX);
    }

    List<Target> listSustainedTargets() {
        return listPrimaryTargets(SUSTAINED_PREFIX);
    }

    /** Spreads each group's disks over all nodes, because a server does not know the primary. */
    List<Target> listFleetTargets(int diskCount) {
        List<LocalNode> nodes = cluster.listNodes(NORTH);
        return IntStream.range(0, diskCount)
                .mapToObj(index -> new Target(
                        FLEET_PREFIX + index / FLEET_DISKS_PER_GROUP,
                        LOAD_DISK + index % FLEET_DISKS_PER_GROUP,
                        nodes.get(index % nodes.size()).nbdUrl()))
                .toList();
    }

    /** Spreads the groups over the nodes other than their primary. */
    List<Target> listForwardedTargets() {
        List<Target> primaries = listPrimaryTargets();
        return IntStream.range(0, primaries.size())
                .mapToObj(index -> replaceGateway(primaries.get(index), index))
                .toList();
    }

    /** Reaches each group through its primary, unless that is {@code node}. */
    List<Target> listTargetsAvoiding(LocalNode node) {
        List<Target> primaries = listPrimaryTargets();
        return IntStream.range(0, primaries.size())
                .mapToObj(index -> primaries.get(index).gateway().equals(node.nbdUrl())
                        ? replaceGateway(primaries.get(index), index)
                        : primaries.get(index))
                .toList();
    }

    long sumTerms() {
        return listGroups().stream().mapToLong(GroupView::term).sum();
    }

    boolean isController(LocalNode node) {
        return node.name().equals(client.getRegion(NORTH).getStatus().controller());
    }

    void awaitMirrored() {
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.MIRRORED);
    }

    /** Until the active region notices a cut, it takes the link for congested and slows its writers. */
    void awaitCutNoticed() {
        operations.awaitGroups(
                GroupSelection.ALL, "cut off", group -> group.protection() == Protection.PEER_UNREACHABLE);
    }

    void awaitSplit() {
        operations.awaitGroups(
                GroupSelection.ALL,
                "split",
                group -> LocalCluster.REGIONS.stream()
                        .map(group.regions()::get)
                        .allMatch(side -> side != null && side.splitBrainRisk()));
    }

    /** Waits until every replica is in sync and the preferred ones lead, so that no change of primary is pending. */
    void awaitSettled() {
        operations.awaitGroups(GroupSelection.ALL, "in sync under the preferred primary", group -> {
            MergedGroup.Side side = group.regions().get(NORTH);
            return side != null
                    && side.inSyncReplicas().containsAll(side.replicas())
                    && side.replicas().getFirst().equals(side.primary());
        });
    }

    /** A takeover is forced, because the benchmark also splits groups while the link is up. */
    void runJob(JobAction action, String region) throws IOException {
        operations.runJob(action, region, GroupSelection.ALL, action == JobAction.TAKEOVER);
    }

    private static GroupFile.Disk createDisk(String name, long byteCount) {
        return new GroupFile.Disk(name, Long.toString(byteCount));
    }

    private void applyGroups(Stream<String> names, List<GroupFile.Disk> disks) throws IOException {
        var servers = List.of(new GroupFile.Server("server", null, null, null, null, disks));
        operations.applyGroups(names.map(name -> new GroupFile.Group(name, NORTH, null, null, null, null, servers))
                .toList());
    }

    private List<Target> listPrimaryTargets(String namePrefix) {
        return listGroups().stream()
                .filter(group -> group.name().startsWith(namePrefix))
                .map(group -> new Target(
                        group.name(),
                        LOAD_DISK,
                        cluster.readState()
                                .getNode(requireNonNull(group.primary(), group.name()))
                                .nbdUrl()))
                .toList();
    }

    private Target replaceGateway(Target target, int groupIndex) {
        List<URI> otherGateways = cluster.listNodes(NORTH).stream()
                .map(LocalNode::nbdUrl)
                .filter(url -> !url.equals(target.gateway()))
                .toList();
        return target.withGateway(otherGateways.get(groupIndex % otherGateways.size()));
    }

    private List<GroupView> listGroups() {
        return client.getRegion(NORTH).queryGroups(GroupSelection.ALL).groups();
    }
}
