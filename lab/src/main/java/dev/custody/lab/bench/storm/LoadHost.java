package dev.custody.lab.bench.storm;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.BackupView;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.GroupWorkload;
import dev.custody.lab.bench.storm.workload.Partition;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import dev.custody.lab.bench.storm.workload.WriteSchedule;
import dev.custody.lab.local.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** All the NBD traffic of one {@link Partition}, step by step. The caller orders the steps and the link's cuts. */
final class LoadHost implements Closeable {
    private final StormCluster cluster;
    private final StormParameters parameters;
    private final List<GroupWorkload> workloads;
    private final List<GroupWorkload> splitWorkloads;
    private final PhaseTimer timer;
    private final List<ServerLoad> survivorLoads = new ArrayList<>();
    private ServerLoad loserLoad = new ServerLoad(Map.of());

    LoadHost(StormCluster cluster, WorkloadGenerator generator, Partition partition, PhaseTimer timer) {
        this.cluster = cluster;
        this.parameters = generator.getParameters();
        this.workloads = generator.generateWorkloads(partition);
        this.splitWorkloads =
                workloads.stream().filter(workload -> workload.group().split()).toList();
        this.timer = timer;
    }

    /** Returns when both regions hold all that precedes the cut. */
    void loadMirroredData() throws IOException {
        writeGroups(_ -> NORTH, GroupWorkload::mirroredWrites);
        timer.finishPhase("write_mirrored");
        cluster.awaitMirrored(listGroups(splitWorkloads));
        timer.finishPhase("mirror");
    }

    /** Runs the servers without a storm, and returns the latencies of the second half. The first half warms the nodes. */
    double[] measureReferenceLatencies() throws IOException {
        long durationNanos =
                Duration.ofMillis(parameters.referenceDurationMillis()).toNanos();
        if (durationNanos == 0) {
            return new double[0];
        }
        double[] latencySeconds;
        try (ServerLoad load = createLoad(workloads, Side.SURVIVOR, _ -> NORTH, GroupWorkload::referenceSchedule)) {
            load.attachDisks();
            long startNanos = StormClock.readNanos();
            load.startWriters();
            latencySeconds = load.awaitLogs().values().stream()
                    .flatMapToDouble(log -> log.streamLatencySeconds(startNanos + durationNanos / 2, Long.MAX_VALUE))
                    .toArray();
        }
        cluster.awaitMirrored(listGroups(workloads));
        timer.finishPhase("reference");
        return latencySeconds;
    }

    /** The link must be cut. */
    void splitGroups() throws IOException {
        List<StormGroup> groups = listGroups(splitWorkloads);
        cluster.takeOverGroups(groups, _ -> SOUTH);
        // North can only survive with an epoch above that of south's takeover.
        cluster.takeOverGroups(
                groups.stream()
                        .filter(group -> group.survivorRegion().equals(NORTH))
                        .toList(),
                _ -> NORTH);
        timer.finishPhase("takeover");
        for (Side side : Side.values()) {
            writeGroups(group -> group.getRegion(side), workload -> workload.getDivergentWrites(side));
        }
        timer.finishPhase("write_divergence");
    }

    void startUnsplitServers() throws IOException {
        startSurvivorLoad(
                workloads.stream().filter(workload -> !workload.group().split()).toList());
        timer.finishPhase("attach_unsplit");
    }

    /** Starts the servers of the surviving sides, and attaches those of the losing sides. */
    void startSplitServers() throws IOException {
        startSurvivorLoad(splitWorkloads);
        loserLoad = createLoad(splitWorkloads, Side.LOSER, StormGroup::getLoserRegion, GroupWorkload::loserSchedule);
        loserLoad.attachDisks();
        timer.finishPhase("attach_split");
    }

    void startLoserServers() {
        loserLoad.startWriters();
    }

    /** The losing sides' servers are not stopped: each must see its fence, which precedes the audit's takeover. */
    ServerLogs stopServers() throws IOException {
        long stopNanos = StormClock.readNanos();
        survivorLoads.forEach(ServerLoad::requestStop);
        Map<Integer, WriteLog> survivorLogs = new HashMap<>();
        for (ServerLoad load : survivorLoads) {
            survivorLogs.putAll(load.awaitLogs());
        }
        // In two intervals every one of them sends a write, so one that still runs afterwards was never fenced.
        Polling.waitUntil(Duration.ofMillis(2 * parameters.loserWriteIntervalMillis()), loserLoad::hasEnded);
        loserLoad.requestStop();
        var logs = new ServerLogs(survivorLogs, loserLoad.awaitLogs(), stopNanos);
        close();
        return logs;
    }

    /** The link must be cut again. Every standby takes over, and all the copies are compared with the model. */
    Verification verifyGroups(ServerLogs logs) throws IOException {
        cluster.takeOverGroups(listGroups(workloads), StormGroup::getLoserRegion);
        timer.finishPhase("audit_takeover");
        var verifier = new StormVerifier(cluster.listBulkGateways(listGroups(workloads)), parameters, logs);
        Map<String, List<String>> backupIdsByGroup =
                cluster.listBackupIds(listGroups(splitWorkloads), StormGroup::getLoserRegion);
        Map<String, List<String>> copyIdsByGroup =
                cluster.listBackupIds(listGroups(splitWorkloads), StormGroup::survivorRegion);
        Map<String, List<BackupView>> pointsByGroup =
                parameters.recoveryPointIntervalMillis() == 0 || workloads.isEmpty()
                        ? Map.of()
                        : cluster.listRecoveryPoints(listGroups(workloads));
        List<ParallelTasks.Action> comparisons = new ArrayList<>();
        for (GroupWorkload workload : sortLargestFirst(workloads, GroupWorkload::survivorWrites)) {
            comparisons.add(() -> verifier.verifySurvivor(workload));
            comparisons.add(() -> verifier.verifyStandby(workload));
            comparisons.add(() -> verifier.verifyRecoveryPoint(
                    workload, pointsByGroup.getOrDefault(workload.group().name(), List.of())));
            if (workload.group().split()) {
                String groupName = workload.group().name();
                comparisons.add(() -> verifier.verifyBackup(
                        workload,
                        backupIdsByGroup.getOrDefault(groupName, List.of()),
                        copyIdsByGroup.getOrDefault(groupName, List.of())));
            }
        }
        ParallelTasks.runForEach(comparisons, StormCluster.CONCURRENT_GROUP_COUNT, ParallelTasks.Action::runAction);
        timer.finishPhase("verify");
        return verifier.getResult();
    }

    @Override
    public void close() throws IOException {
        for (ServerLoad load : survivorLoads) {
            load.close();
        }
        loserLoad.close();
    }

    private void startSurvivorLoad(List<GroupWorkload> selectedWorkloads) throws IOException {
        ServerLoad load = createLoad(
                selectedWorkloads, Side.SURVIVOR, StormGroup::survivorRegion, GroupWorkload::survivorSchedule);
        survivorLoads.add(load);
        load.attachDisks();
        load.startWriters();
    }

    private ServerLoad createLoad(
            List<GroupWorkload> selectedWorkloads,
            Side side,
            Function<StormGroup, String> getRegion,
            Function<GroupWorkload, WriteSchedule> getSchedule) {
        Gateways gateways = cluster.listServerGateways();
        Map<Integer, ServerWriter> writers = new LinkedHashMap<>();
        for (GroupWorkload workload : selectedWorkloads) {
            StormGroup group = workload.group();
            GroupDisks disks = gateways.openDisks(group, getRegion.apply(group));
            writers.put(group.index(), new ServerWriter(disks, getSchedule.apply(workload), side));
        }
        return new ServerLoad(writers);
    }

    private void writeGroups(Function<StormGroup, String> getRegion, Function<GroupWorkload, List<DiskWrite>> getWrites)
            throws IOException {
        Gateways gateways = cluster.listBulkGateways(listGroups(splitWorkloads));
        ParallelTasks.runForEach(
                sortLargestFirst(splitWorkloads, getWrites), StormCluster.CONCURRENT_GROUP_COUNT, workload -> {
                    try (GroupDisks disks = gateways.openDisks(workload.group(), getRegion.apply(workload.group()))) {
                        disks.applyWrites(getWrites.apply(workload));
                    }
                });
    }

    /** With skewed sizes, a large group that started last would run alone. */
    private static List<GroupWorkload> sortLargestFirst(
            List<GroupWorkload> workloads, Function<GroupWorkload, List<DiskWrite>> getWrites) {
        return workloads.stream()
                .sorted(Comparator.comparingInt(
                        workload -> -getWrites.apply(workload).size()))
                .toList();
    }

    private static List<StormGroup> listGroups(List<GroupWorkload> workloads) {
        return workloads.stream().map(GroupWorkload::group).toList();
    }
}
