package dev.custody.lab.bench.fleet;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.Blocks;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Stands down a group with very many separate changed blocks, beside empty groups. */
final class ScatterRun {
    private static final String EMPTY_GROUP = "empty";

    /** Stands down first, so that neither timed group pays for class loading. */
    private static final String WARM_UP_GROUP = "warm-up";

    private static final List<String> GROUP_NAMES = List.of(WARM_UP_GROUP, EMPTY_GROUP, ScatteredDisk.GROUP_NAME);

    /** See docs/internals/fleet-benchmarks.md for the meaning of each figure. */
    record Result(
            int blockCount,
            double writeSeconds,
            double statusSeconds,
            double emptyStandDownSeconds,
            double scatteredStandDownSeconds,
            double comparisonSeconds,
            LoadMonitor.Peaks whileWriting,
            LoadMonitor.Peaks whileComparing) {
        String formatText() {
            return String.format(
                    Locale.ROOT,
                    "%d scattered blocks written in %.1f s%nstatus: %.3f s%nstand-down: %.3f s (an empty group: %.3f s)%ncomparison of the backup: %.1f s%npeak resident memory: %d MiB",
                    blockCount,
                    writeSeconds,
                    statusSeconds,
                    scatteredStandDownSeconds,
                    emptyStandDownSeconds,
                    comparisonSeconds,
                    whileComparing.peakResidentBytes() >> 20);
        }
    }

    private final LocalCluster cluster;
    private final GroupOperations operations;
    private final ScatteredDisk disk;

    ScatterRun(LocalCluster cluster, GroupOperations operations, int blockCount) {
        this.cluster = cluster;
        this.operations = operations;
        this.disk = new ScatteredDisk(cluster, blockCount);
    }

    /** Throws unless the backup reports exactly the zeroed blocks as diverged, and the one that held data as differing. */
    Result measureStandDown() throws IOException {
        createGroups();
        cluster.connectLink().cutLink();
        operations.runJob(JobAction.TAKEOVER, SOUTH, GroupSelection.ALL, true);
        var writing = MonitoredWorkload.measureWorkload(cluster, () -> disk.zeroBlocks(NORTH));
        cluster.connectLink().healLink();
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.SPLIT);
        double statusSeconds =
                Stopwatch.measureSeconds(() -> operations.client().queryGroups(GroupSelection.ALL));
        var _ = standDown(WARM_UP_GROUP);
        double emptySeconds = standDown(EMPTY_GROUP);
        double scatteredSeconds = standDown(ScatteredDisk.GROUP_NAME);
        var comparison = MonitoredWorkload.measureWorkload(cluster, this::awaitComparison);
        return new Result(
                disk.blockCount(),
                writing.seconds(),
                statusSeconds,
                emptySeconds,
                scatteredSeconds,
                comparison.seconds(),
                writing.peaks(),
                comparison.peaks());
    }

    private void createGroups() throws IOException {
        operations.applyGroups(GROUP_NAMES.stream()
                .map(name -> Fleet.defineGroup(name, 1, disk.getSizeBytes()))
                .toList());
        try (NbdClient client = disk.connectDisk(NORTH)) {
            client.write(0, new byte[] {1});
        }
        awaitCondition(
                "the first write is mirrored",
                () -> operations.client().queryGroups(GroupSelection.ALL).groups().stream()
                        .allMatch(group ->
                                GroupCondition.PROTECTED.isMetBy(group) && Objects.equals(group.lagSeconds(), 0.0)));
    }

    private double standDown(String groupName) throws IOException {
        return Stopwatch.measureSeconds(() ->
                operations.runJob(JobAction.RESYNC, NORTH, GroupSelection.selectNames(List.of(groupName)), false));
    }

    private void awaitComparison() throws IOException {
        awaitCondition(
                "the backup is compared with the fork",
                () -> readBackups().stream().anyMatch(backup -> backup.differingBytes() != null));
        BackupView backup = readBackups().getFirst();
        if (backup.divergedBytes() != (long) disk.blockCount() * Blocks.BLOCK_BYTES
                || !Objects.equals(backup.differingBytes(), (long) Blocks.BLOCK_BYTES)) {
            throw new IOException(
                    "the backup has diverged_bytes=%d and differing_bytes=%d, expected %d blocks and 1 block"
                            .formatted(backup.divergedBytes(), backup.differingBytes(), disk.blockCount()));
        }
    }

    private List<BackupView> readBackups() {
        return operations
                .client()
                .getRegion(NORTH)
                .queryBackups(GroupSelection.selectNames(List.of(ScatteredDisk.GROUP_NAME)))
                .backups();
    }

    private void awaitCondition(String description, Polling.Condition condition) throws IOException {
        if (!Polling.waitUntil(operations.timeout(), Duration.ofMillis(100), condition)) {
            throw new IOException("timeout while waiting until " + description);
        }
    }
}
