package dev.custody.lab.bench.write;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.BackupExporter;
import dev.custody.cli.client.ExportManifest;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.bench.NodeUsage;
import dev.custody.lab.bench.storm.PageCache;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.ScopedCluster;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Times the three bulk copies, each from files at rest and with a cold page cache. */
final class CopyBenchmark {
    /** Longer than a store waits before it rewrites what is left in its log. */
    private static final Duration QUIET_DURATION = Duration.ofSeconds(18);

    private static final long MAX_QUIET_BYTES = 8 * CopyReport.MIB;

    private interface Step {
        void run() throws IOException;
    }

    private final LocalCluster cluster;
    private final CopyReport.Parameters parameters;
    private final Consumer<String> progressListener;
    private final BenchGroups groups;
    private final GroupOperations operations;
    private final LinkControl link;
    private final Fio fio;
    private final Path dataDirectory;
    private final DiskLimit disk;

    CopyBenchmark(
            LocalCluster cluster, CopyReport.Parameters parameters, Duration timeout, Consumer<String> progressListener)
            throws IOException {
        this.cluster = cluster;
        this.parameters = parameters;
        this.progressListener = progressListener;
        groups = new BenchGroups(cluster, timeout, progressListener);
        operations = new GroupOperations(cluster.createClient(), timeout, progressListener);
        link = cluster.connectLink();
        fio = new Fio(Files.createDirectories(cluster.getLayout().getLogDirectory()), timeout);
        dataDirectory = cluster.getLayout().getDataRootDirectory();
        disk = DiskLimit.measureDisk(dataDirectory, parameters.countTotalBytes());
    }

    CopyReport runBenchmark() throws IOException {
        groups.createGroups(parameters.diskCount(), parameters.dataBytes(), parameters.emptyDiskBytes());
        groups.awaitSettled();
        groups.awaitMirrored();
        return new CopyReport(parameters, disk, List.of(measureSeeding(), measureRebuild(), measureExport()));
    }

    /** The time starts once the regions have found each other again. */
    private CopyReport.Result measureSeeding() throws IOException {
        link.cutLink();
        fio.fillDisks(groups.listPrimaryTargets(), parameters.dataBytes());
        prepareColdStart();
        link.healLink();
        for (long initialBytes = measureWrittenBytes(); measureWrittenBytes() - initialBytes < CopyReport.MIB; ) {
            sleepFor(Duration.ofMillis(10));
        }
        return measureRow("seeding", cluster.listNodes(SOUTH).size(), groups::awaitMirrored);
    }

    /** The time starts when the wiped node begins to receive data, so it omits the start of its process. */
    private CopyReport.Result measureRebuild() throws IOException {
        LocalNode node = cluster.listNodes(NORTH).getLast();
        cluster.killNodes(List.of(node.name()));
        ScopedCluster.deleteRecursively(node.dataDirectory());
        awaitMembership(node, false);
        prepareColdStart();
        cluster.startNode(node.name());
        long remainingBytes = parameters.countTotalBytes() - measureWrittenBytes(List.of(refreshNode(node)));
        return measureRow("rebuild", Math.max(0, remainingBytes), 1, () -> awaitMembership(node, true));
    }

    private CopyReport.Result measureExport() throws IOException {
        groups.awaitSettled();
        groups.runJob(JobAction.TAKEOVER, SOUTH);
        groups.awaitSplit();
        groups.runJob(JobAction.RESYNC, NORTH);
        groups.awaitMirrored();
        List<BackupView> backups = operations
                .client()
                .getRegion(NORTH)
                .queryBackups(GroupSelection.ALL)
                .backups();
        prepareColdStart();
        return measureRow("export", 1, () -> {
            for (BackupView backup : backups) {
                exportBackup(backup.id());
            }
        });
    }

    private void exportBackup(String backupId) throws IOException {
        long exportedBytes = new BackupExporter(operations.client(), progressListener, _ -> {})
                .exportBackup(backupId, dataDirectory.resolve("export-" + backupId)).disks().stream()
                        .mapToLong(ExportManifest.Disk::dataBytes)
                        .sum();
        if (exportedBytes != parameters.dataBytes()) {
            throw new IOException("backup %s has data_bytes=%d, expected %d"
                    .formatted(backupId, exportedBytes, parameters.dataBytes()));
        }
    }

    private CopyReport.Result measureRow(String row, int copyCount, Step step) throws IOException {
        return measureRow(row, parameters.countTotalBytes(), copyCount, step);
    }

    private CopyReport.Result measureRow(String row, long byteCount, int copyCount, Step step) throws IOException {
        long startNanos = System.nanoTime();
        step.run();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        progressListener.accept(row + " is complete");
        return CopyReport.Result.create(row, byteCount, seconds, disk.computeCopySeconds(byteCount, copyCount));
    }

    private void awaitMembership(LocalNode node, boolean isInSync) {
        operations.awaitGroups(
                GroupSelection.ALL, (isInSync ? "in sync on " : "out of sync on ") + node.name(), group -> {
                    var side = group.regions().get(NORTH);
                    return side != null && side.inSyncReplicas().contains(node.name()) == isInSync;
                });
    }

    private void prepareColdStart() throws IOException {
        long previousBytes;
        do {
            previousBytes = measureWrittenBytes();
            sleepFor(QUIET_DURATION);
        } while (measureWrittenBytes() - previousBytes > MAX_QUIET_BYTES);
        PageCache.evictFiles(dataDirectory);
    }

    private LocalNode refreshNode(LocalNode node) {
        return cluster.readState().getNode(node.name());
    }

    private long measureWrittenBytes() throws IOException {
        return measureWrittenBytes(cluster.readState().nodes());
    }

    private static long measureWrittenBytes(List<LocalNode> nodes) throws IOException {
        List<LocalNode> liveNodes = nodes.stream()
                .filter(node ->
                        node.pid() != null && ProcessHandle.of(node.pid()).isPresent())
                .toList();
        return NodeUsage.sumUsage(liveNodes).deviceWriteBytes();
    }

    private static void sleepFor(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the nodes");
        }
    }
}
