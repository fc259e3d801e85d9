package dev.custody.lab.bench.fleet;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.bench.NodeProcess;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.local.JavaCommands;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.model.Blocks;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Creates a fleet on a new cluster and measures its operation, from creation to a node's restart. */
final class FleetRun {
    private static final int LISTING_RUN_COUNT = 5;
    private static final int NBD_CONCURRENCY = 64;

    /** Enough to reach nearly every shard of every node. */
    private static final int PROBED_GROUP_COUNT = 48;

    private static final int WRITER_COUNT = 24;
    private static final int SMALL_SPLIT_PERCENT = 15;
    private static final int LARGE_SPLIT_PERCENT = 90;

    /** The takeover is unforced and follows the cut at once. The other times count from the resync command. */
    record Split(int groupCount, double takeoverSeconds, double standDownSeconds, double protectedSeconds) {}

    /** Both times count from the start of the process. */
    record Restart(double readySeconds, double inSyncSeconds) {}

    /** The slowest write through another node, from SIGTERM to the exit and from then until the node is in sync. */
    record PlannedRestart(double stopStallSeconds, double startStallSeconds) {}

    /** See docs/internals/fleet-benchmarks.md for the meaning of each figure. */
    record Result(
            int groupCount,
            int diskCount,
            double createSeconds,
            double listApiSeconds,
            double listCliSeconds,
            List<Double> idleCpuPercents,
            int writtenDiskCount,
            LoadMonitor.Peaks whileWriting,
            Split smallSplit,
            Split largeSplit,
            Restart restart,
            PlannedRestart plannedRestart,
            long peakResidentBytes) {}

    private final LocalCluster cluster;
    private final GroupOperations operations;
    private final Fleet fleet;
    private final Consumer<String> progressListener;

    FleetRun(LocalCluster cluster, GroupOperations operations, Fleet fleet, Consumer<String> progressListener) {
        this.cluster = cluster;
        this.operations = operations;
        this.fleet = fleet;
        this.progressListener = progressListener;
    }

    /** Throws if an operation fails for any group, or a written block reads back wrong at the end. */
    Result measureFleet(Duration idleDuration, int maxWrittenDiskCount) throws IOException {
        List<Fleet.Disk> disks = fleet.listDisks();
        List<Fleet.Disk> writtenDisks = disks.subList(0, Math.min(disks.size(), maxWrittenDiskCount));
        progressListener.accept("creating %d groups with %d disks".formatted(fleet.groupCount(), disks.size()));
        double createSeconds = Stopwatch.measureSeconds(this::createGroups);
        progressListener.accept("idling");
        List<Double> idleCpuPercents = measureIdleCpuPercents(idleDuration);
        double listApiSeconds = Stopwatch.measureMedianSeconds(
                LISTING_RUN_COUNT, () -> operations.client().queryGroups(GroupSelection.ALL));
        double listCliSeconds = Stopwatch.measureMedianSeconds(LISTING_RUN_COUNT, () -> runCli("group", "list"));
        progressListener.accept("writing to %d disks".formatted(writtenDisks.size()));
        LoadMonitor.Peaks peaks = LoadMonitor.monitorWorkload(
                cluster, fleet.selectFirstGroups(PROBED_GROUP_COUNT), () -> writeDisks(writtenDisks));
        Split smallSplit = measureSplit(SMALL_SPLIT_PERCENT, SOUTH);
        Split largeSplit = measureSplit(LARGE_SPLIT_PERCENT, NORTH);
        long peakResidentBytes = readPeakResidentBytes();
        progressListener.accept("killing and restarting a node");
        Restart restart = measureRestart();
        peakResidentBytes = Math.max(peakResidentBytes, readPeakResidentBytes());
        progressListener.accept("stopping and restarting a node under writes");
        PlannedRestart plannedRestart =
                measurePlannedRestart(disks.subList(0, Math.min(WRITER_COUNT, largeSplit.groupCount())));
        progressListener.accept("verifying the written disks");
        verifyDisks(writtenDisks, largeSplit.groupCount());
        return new Result(
                fleet.groupCount(),
                disks.size(),
                createSeconds,
                listApiSeconds,
                listCliSeconds,
                idleCpuPercents,
                writtenDisks.size(),
                peaks,
                smallSplit,
                largeSplit,
                restart,
                plannedRestart,
                Math.max(peakResidentBytes, readPeakResidentBytes()));
    }

    void createGroups() throws IOException {
        operations.applyGroups(fleet.defineGroups());
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.PROTECTED);
    }

    /** Returns the standard output. The launcher names itself in a property, so that the command starts with the options that an operator's has. */
    String runCli(String... arguments) throws IOException {
        String launcher = System.getProperty("custody.launcher");
        List<String> command = new ArrayList<>(launcher == null ? JavaCommands.buildCliCommand() : List.of(launcher));
        command.addAll(List.of(arguments));
        command.addAll(List.of(
                "--config", cluster.getLayout().getClientConfigurationFile().toString()));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String standardOutput = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != ExitCode.DONE) {
            throw new IOException("custody %s ended with exit_code=%d: %s"
                    .formatted(String.join(" ", arguments), exitCode, standardOutput));
        }
        return standardOutput;
    }

    /** The first half of {@code duration} lets the compiler and the checkpoints finish. */
    private List<Double> measureIdleCpuPercents(Duration duration) throws IOException {
        List<NodeProcess> nodes = NodeProcess.listProcesses(cluster);
        Polling.sleepFor(duration.dividedBy(2));
        List<Duration> startTimes = new ArrayList<>();
        for (NodeProcess node : nodes) {
            startTimes.add(node.readCpuTime());
        }
        double seconds = Stopwatch.measureSeconds(() -> Polling.sleepFor(duration.dividedBy(2)));
        List<Double> percents = new ArrayList<>();
        for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
            long cpuMillis = nodes.get(nodeIndex)
                    .readCpuTime()
                    .minus(startTimes.get(nodeIndex))
                    .toMillis();
            percents.add(Math.round(cpuMillis / seconds) / 10.0);
        }
        return percents;
    }

    void writeBlocks(String region, List<Fleet.Disk> disks) throws IOException {
        List<LocalNode> gateways = cluster.listNodes(region);
        ParallelTasks.runForEach(disks, NBD_CONCURRENCY, disk -> {
            try (NbdClient client = connectDisk(gateways, disk)) {
                client.write(disk.computeBlockOffset(), disk.generateBlock());
            }
        });
    }

    private void writeDisks(List<Fleet.Disk> disks) throws IOException {
        writeBlocks(NORTH, disks);
        boolean isMirrored = Polling.waitUntil(
                operations.timeout(),
                Duration.ofSeconds(1),
                () -> operations.client().queryGroups(GroupSelection.ALL).groups().stream()
                        .allMatch(group -> Objects.equals(group.lagSeconds(), 0.0)));
        if (!isMirrored) {
            throw new IOException("timeout: the written blocks are not mirrored");
        }
    }

    private Split measureSplit(int percent, String losingRegion) throws IOException {
        GroupSelection groups = fleet.selectFirstGroups(Math.ceilDiv(fleet.groupCount() * percent, 100));
        progressListener.accept("splitting %d groups".formatted(groups.names().size()));
        cluster.connectLink().cutLink();
        double takeoverSeconds =
                Stopwatch.measureSeconds(() -> operations.runJob(JobAction.TAKEOVER, SOUTH, groups, false));
        if (losingRegion.equals(SOUTH)) {
            operations.runJob(JobAction.TAKEOVER, NORTH, groups, false);
        }
        cluster.connectLink().healLink();
        awaitContact(groups.names().size());
        double standDownSeconds = Stopwatch.measureSeconds(
                () -> operations.runJob(JobAction.RESYNC, losingRegion, GroupSelection.SPLIT, false));
        double transferSeconds =
                Stopwatch.measureSeconds(() -> operations.awaitGroups(groups, GroupCondition.PROTECTED));
        return new Split(
                groups.names().size(),
                takeoverSeconds,
                standDownSeconds,
                Math.round((standDownSeconds + transferSeconds) * 1e3) / 1e3);
    }

    /** Waits until both regions flag the split groups, and all the others are protected again. */
    void awaitContact(int splitCount) throws IOException {
        boolean hasContact = Polling.waitUntil(
                operations.timeout(),
                Duration.ofMillis(500),
                () -> operations.client().queryRegions(ApiClient::getStatus).responses().values().stream()
                                .filter(status -> status.splitGroupCount() == splitCount)
                                .count()
                        == LocalCluster.REGIONS.size());
        if (!hasContact) {
            throw new IOException("timeout: the regions do not flag split_count=%d groups".formatted(splitCount));
        }
        if (splitCount == fleet.groupCount()) {
            return;
        }
        operations.awaitGroups(
                GroupSelection.selectNames(IntStream.range(splitCount, fleet.groupCount())
                        .mapToObj(Fleet::formatGroupName)
                        .toList()),
                GroupCondition.PROTECTED);
    }

    private Restart measureRestart() throws IOException {
        String nodeName = cluster.listNodes(SOUTH).getLast().name();
        cluster.killNodes(List.of(nodeName));
        awaitInSyncSets(nodeName, false);
        double readySeconds = Stopwatch.measureSeconds(() -> cluster.startNode(nodeName));
        double catchUpSeconds = Stopwatch.measureSeconds(() -> awaitInSyncSets(nodeName, true));
        return new Restart(readySeconds, Math.round((readySeconds + catchUpSeconds) * 1e3) / 1e3);
    }

    /** The groups of {@code disks} must be active in south. */
    private PlannedRestart measurePlannedRestart(List<Fleet.Disk> disks) throws IOException {
        List<LocalNode> nodes = cluster.listNodes(SOUTH);
        String nodeName = nodes.get(1).name();
        double stopStallSeconds =
                StallMonitor.measureLongestWrite(nodes.getFirst(), disks, () -> cluster.terminateNode(nodeName));
        double startStallSeconds = StallMonitor.measureLongestWrite(nodes.getFirst(), disks, () -> {
            cluster.startNode(nodeName);
            awaitInSyncSets(nodeName, true);
        });
        return new PlannedRestart(stopStallSeconds, startStallSeconds);
    }

    private void awaitInSyncSets(String nodeName, boolean expectedInSync) throws IOException {
        ApiClient south = operations.client().getRegion(SOUTH);
        boolean isMet = Polling.waitUntil(
                operations.timeout(),
                Duration.ofMillis(250),
                () -> south.queryGroups(GroupSelection.ALL).groups().stream()
                        .filter(group -> group.replicas().contains(nodeName))
                        .allMatch(group ->
                                group.status() != null && group.inSyncReplicas().contains(nodeName) == expectedInSync));
        if (!isMet) {
            throw new IOException(
                    "timeout: node=%s does not have in_sync=%s in all its groups".formatted(nodeName, expectedInSync));
        }
    }

    void verifyDisks(List<Fleet.Disk> disks, int southGroupCount) throws IOException {
        List<LocalNode> north = cluster.listNodes(NORTH);
        List<LocalNode> south = cluster.listNodes(SOUTH);
        ParallelTasks.runForEach(disks, NBD_CONCURRENCY, disk -> {
            try (NbdClient client = connectDisk(disk.groupIndex() < southGroupCount ? south : north, disk)) {
                if (!Arrays.equals(client.read(disk.computeBlockOffset(), Blocks.BLOCK_BYTES), disk.generateBlock())) {
                    throw new IOException(
                            "export=%s does not hold its written block".formatted(disk.formatExportName()));
                }
            }
        });
    }

    private long readPeakResidentBytes() throws IOException {
        long peakBytes = 0;
        for (NodeProcess node : NodeProcess.listProcesses(cluster)) {
            peakBytes = Math.max(peakBytes, node.readPeakResidentBytes());
        }
        return peakBytes;
    }

    private static NbdClient connectDisk(List<LocalNode> gateways, Fleet.Disk disk) throws IOException {
        return NbdClient.connect(
                gateways.get(disk.groupIndex() % gateways.size()).nbdUrl(), disk.formatExportName());
    }
}
