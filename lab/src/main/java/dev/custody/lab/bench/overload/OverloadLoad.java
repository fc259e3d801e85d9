package dev.custody.lab.bench.overload;

import static dev.custody.lab.local.LocalCluster.NORTH;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.Distribution;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.overload.OverloadParameters.Workload;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A set of groups that are active in north, each with one writer. The writers are spread over the gateways. */
final class OverloadLoad implements Closeable {
    private static final String DISK_NAME = "data";
    private static final String DISK_SIZE = "1TiB";
    private static final int CONCURRENT_AUDIT_COUNT = 16;

    private final LocalCluster cluster;
    private final List<SequentialWriter> writers;
    private final Duration timeout;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private @Nullable Future<?> writerTask;

    OverloadLoad(LocalCluster cluster, List<Workload> workloads, Duration timeout) {
        this.cluster = cluster;
        this.writers = workloads.stream().map(SequentialWriter::new).toList();
        this.timeout = timeout;
    }

    List<GroupFile.Group> defineGroups(Duration rpo) {
        var disk = new GroupFile.Disk(DISK_NAME, DISK_SIZE);
        List<GroupFile.Server> servers = List.of(new GroupFile.Server("server", null, null, null, null, List.of(disk)));
        return writers.stream()
                .map(SequentialWriter::getWorkload)
                .map(workload -> new GroupFile.Group(
                        workload.groupName(), NORTH, null, rpo.toMillis() + "ms", workload.rpoPolicy(), null, servers))
                .toList();
    }

    GroupSelection selectGroups() {
        return GroupSelection.selectNames(
                writers.stream().map(writer -> writer.getWorkload().groupName()).toList());
    }

    /** See {@link SequentialWriter#writeBase}. */
    void writeBases(Duration duration) throws IOException {
        ParallelTasks.runForEach(writers, writers.size(), writer -> {
            try (NbdClient disk = connectDisk(NORTH, writer)) {
                writer.writeBase(disk, duration);
            }
        });
    }

    void startWriters() {
        writerTask = ParallelTasks.startTask(() -> ParallelTasks.runForEach(writers, writers.size(), writer -> {
            try (NbdClient disk = connectDisk(NORTH, writer)) {
                writer.writeUntilStopped(disk, stopSignal);
            }
        }));
    }

    /** Waits for the outstanding writes, and throws if any write failed. The methods below require it. */
    @Override
    public void close() throws IOException {
        stopSignal.countDown();
        if (writerTask != null) {
            ParallelTasks.awaitTask(writerTask);
        }
    }

    /** Compares the disks in south, which has taken over, with what was written. */
    void auditStandbys(LagAudit audit, StatusSampler sampler) throws IOException {
        ParallelTasks.runForEach(writers, CONCURRENT_AUDIT_COUNT, writer -> {
            String groupName = writer.getWorkload().groupName();
            try (NbdClient disk = connectDisk(LocalCluster.SOUTH, writer)) {
                audit.addGroup(
                        groupName,
                        writer.listWriteTimes(),
                        writer.verifyPrefix(disk),
                        sampler.getClaimedNanos(groupName));
            }
        });
    }

    List<OverloadReport.HeavyWriter> summarizeWriters(TimeWindow window) {
        return writers.stream()
                .map(writer -> OverloadReport.HeavyWriter.summarizeWriter(writer, window))
                .toList();
    }

    @Nullable
    Distribution summarizeLatency(TimeWindow window) {
        double[] latencySeconds = writers.stream()
                .flatMapToDouble(writer -> writer.streamLatencySeconds(window))
                .toArray();
        return latencySeconds.length == 0 ? null : Distribution.summarizeValues(Arrays.stream(latencySeconds));
    }

    private NbdClient connectDisk(String region, SequentialWriter writer) throws IOException {
        List<LocalNode> nodes = cluster.listNodes(region);
        LocalNode gateway = nodes.get(writers.indexOf(writer) % nodes.size());
        return NbdClient.connect(gateway.nbdUrl(), writer.getWorkload().groupName() + "/" + DISK_NAME, timeout);
    }
}
