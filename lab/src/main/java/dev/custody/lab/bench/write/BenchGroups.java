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
import dev.custody.model.Protection;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The benchmark's groups, which are active in north. Each has one disk for fio and one for a {@link Replay}. */
final class BenchGroups {
    static final String FIO_DISK = "fio";
    static final String REPLAY_DISK = "replay";

    /** A group, and the node through which a client reaches it. */
    record Target(String groupName, URI gateway) {
        String formatFioUrl() {
            return "%s/%s/%s".formatted(gateway, groupName, FIO_DISK);
        }

        static List<String> listFioUrls(List<Target> targets) {
            return targets.stream().map(Target::formatFioUrl).toList();
        }
    }

    private final LocalCluster cluster;
    private final ClusterClient client;
    private final GroupOperations operations;

    BenchGroups(LocalCluster cluster, Duration timeout, Consumer<String> warningListener) {
        this.cluster = cluster;
        this.client = Installation.createClient(cluster);
        this.operations = new GroupOperations(client, timeout, warningListener);
    }

    void createGroups(int groupCount, long fioDiskBytes, long replayDiskBytes) throws IOException {
        var disks = List.of(
                new GroupFile.Disk(FIO_DISK, Long.toString(fioDiskBytes)),
                new GroupFile.Disk(REPLAY_DISK, Long.toString(replayDiskBytes)));
        var servers = List.of(new GroupFile.Server("server", null, null, null, null, disks));
        operations.applyGroups(IntStream.range(0, groupCount)
                .mapToObj(index -> new GroupFile.Group("bench-" + index, NORTH, null, null, null, null, servers))
                .toList());
    }

    List<Target> listPrimaryTargets() {
        return listGroups().stream()
                .map(group -> new Target(
                        group.name(),
                        cluster.readState()
                                .getNode(requireNonNull(group.primary(), group.name()))
                                .nbdUrl()))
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

    private Target replaceGateway(Target target, int groupIndex) {
        List<URI> otherGateways = cluster.listNodes(NORTH).stream()
                .map(LocalNode::nbdUrl)
                .filter(url -> !url.equals(target.gateway()))
                .toList();
        return new Target(target.groupName(), otherGateways.get(groupIndex % otherGateways.size()));
    }

    private List<GroupView> listGroups() {
        return client.getRegion(NORTH).queryGroups(GroupSelection.ALL).groups();
    }
}
