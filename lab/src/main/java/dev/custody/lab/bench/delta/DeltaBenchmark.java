package dev.custody.lab.bench.delta;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.bench.NodeUsage;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.storm.PageCache;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Mirrors the old content of some changes, writes the new content during a cut, and measures its transfer. */
final class DeltaBenchmark {
    private static final String DISK_NAME = "data";
    private static final int CONNECTION_COUNT = 8;
    private static final int QUEUE_DEPTH = 64;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private record Group(int index, List<FileChange> changes) {
        String getName() {
            return "delta-" + index;
        }
    }

    private interface DiskTask {
        void runTask(NbdClient disk, FileChange change) throws IOException;
    }

    private final LocalCluster cluster;
    private final GroupOperations operations;
    private final List<FileChange> changes;
    private final List<Group> groups;

    DeltaBenchmark(LocalCluster cluster, GroupOperations operations, List<FileChange> changes, int groupCount) {
        this.cluster = cluster;
        this.operations = operations;
        this.changes = changes;
        this.groups = divideChanges(changes, groupCount);
    }

    /** Throws unless the receiving region then holds the new content. */
    DeltaReport runBenchmark(LinkSettings link, boolean splitsGroups, boolean coldCache) throws IOException {
        operations.applyGroups(groups.stream().map(this::defineGroup).toList());
        runForEachChange(NORTH, (disk, change) -> disk.write(change.diskOffset(), change.readOldContent()));
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.MIRRORED);
        cluster.updateLinkSettings(link);
        cluster.connectLink().cutLink();
        awaitPeer(SOUTH, false);
        awaitPeer(NORTH, false);
        // The higher epoch survives.
        String sender = splitsGroups ? SOUTH : NORTH;
        if (splitsGroups) {
            operations.runJob(JobAction.TAKEOVER, SOUTH, GroupSelection.ALL, true);
        }
        runForEachChange(sender, (disk, change) -> disk.write(change.diskOffset(), change.readNewContent()));
        if (coldCache) {
            PageCache.evictFiles(cluster.getLayout().getDataRootDirectory());
        }
        DeltaReport report = measureTransfer(sender, splitsGroups);
        verifyRegion(LocalCluster.getPeerRegion(sender));
        return report;
    }

    private DeltaReport measureTransfer(String sender, boolean isSplit) throws IOException {
        String receiver = LocalCluster.getPeerRegion(sender);
        NodeUsage senderUsage = NodeUsage.sumUsage(cluster.listNodes(sender));
        NodeUsage receiverUsage = NodeUsage.sumUsage(cluster.listNodes(receiver));
        long initialLinkBytes = countLinkBytes(sender);
        Deadline healTime = new Deadline(null);
        cluster.connectLink().healLink();
        Duration commandDelay = Duration.ZERO;
        if (isSplit) {
            awaitPeer(receiver, true);
            commandDelay = healTime.getElapsed();
            operations.runJob(JobAction.RESYNC, receiver, GroupSelection.ALL, false);
        }
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.MIRRORED);
        Duration elapsed = healTime.getElapsed();
        return new DeltaReport(
                changes.stream().mapToLong(FileChange::length).sum(),
                countLinkBytes(sender) - initialLinkBytes,
                elapsed.minus(commandDelay).toMillis() / 1000.0,
                elapsed.toMillis() / 1000.0,
                NodeUsage.sumUsage(cluster.listNodes(sender)).subtractUsage(senderUsage),
                NodeUsage.sumUsage(cluster.listNodes(receiver)).subtractUsage(receiverUsage));
    }

    private long countLinkBytes(String sender) throws IOException {
        var status = cluster.connectLink().getStatus();
        return sender.equals(NORTH) ? status.northToSouthBytes() : status.southToNorthBytes();
    }

    private void verifyRegion(String region) throws IOException {
        operations.runJob(JobAction.TAKEOVER, region, GroupSelection.ALL, true);
        runForEachChange(region, (disk, change) -> {
            if (!Arrays.equals(disk.read(change.diskOffset(), change.length()), change.readNewContent())) {
                throw new IOException("region=%s has wrong data for %s".formatted(region, change));
            }
        });
    }

    private void awaitPeer(String region, boolean isReachable) throws IOException {
        Polling.Condition condition =
                () -> operations.client().getRegion(region).queryGroups(GroupSelection.ALL).groups().stream()
                        .map(GroupView::status)
                        .allMatch(status -> status != null
                                && status.peer() != null
                                && status.peer().reachable() == isReachable);
        if (!Polling.waitUntil(operations.timeout(), POLL_INTERVAL, condition)) {
            throw new IOException(
                    "timeout: region=%s does not report reachable=%s for its peer".formatted(region, isReachable));
        }
    }

    private void runForEachChange(String region, DiskTask task) throws IOException {
        List<LocalNode> nodes = cluster.listNodes(region);
        ParallelTasks.runForEach(groups, CONNECTION_COUNT, group -> {
            try (NbdClient disk = NbdClient.connect(
                    nodes.get(group.index() % nodes.size()).nbdUrl(),
                    group.getName() + "/" + DISK_NAME,
                    operations.timeout())) {
                ParallelTasks.runForEach(group.changes(), QUEUE_DEPTH, change -> task.runTask(disk, change));
            }
        });
    }

    private GroupFile.Group defineGroup(Group group) {
        long diskBytes = changes.getLast().diskOffset() + changes.getLast().length();
        var disks = List.of(new GroupFile.Disk(DISK_NAME, Long.toString(diskBytes)));
        var servers = List.of(new GroupFile.Server("server", null, null, null, null, disks));
        return new GroupFile.Group(group.getName(), NORTH, null, null, null, null, servers);
    }

    /** Gives group N a consecutive share proportional to 1/(N+1), so a few groups have most of the changes. */
    private static List<Group> divideChanges(List<FileChange> changes, int groupCount) {
        double totalWeight = IntStream.rangeClosed(1, groupCount)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        List<Group> groups = new ArrayList<>();
        double cumulativeWeight = 0;
        int startIndex = 0;
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            cumulativeWeight += 1.0 / (groupIndex + 1);
            int endIndex = (int) Math.round(changes.size() * cumulativeWeight / totalWeight);
            groups.add(new Group(groupIndex, changes.subList(startIndex, endIndex)));
            startIndex = endIndex;
        }
        return groups;
    }
}
