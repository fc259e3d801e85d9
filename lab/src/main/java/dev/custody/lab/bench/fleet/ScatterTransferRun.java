package dev.custody.lab.bench.fleet;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.local.LocalCluster;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/** Resyncs a group whose survivor has very many separate changed blocks, so that they cross the link as one delta. */
final class ScatterTransferRun {
    private static final int SAMPLE_COUNT = 1_000;

    /** A sample is a changed block and the unchanged one after it. Both hold ones before the split. */
    private static final int SAMPLE_BYTES = 2 * BLOCK_BYTES;

    /** See docs/internals/fleet-benchmarks.md for the meaning of each figure. */
    record Result(
            int blockCount,
            double writeSeconds,
            double resyncSeconds,
            long linkBytes,
            LoadMonitor.Peaks whileResyncing) {
        String formatText() {
            return String.format(
                    Locale.ROOT,
                    "%d scattered blocks written in %.1f s%nresync: %.1f s and %d link bytes%npeak resident memory: %d MiB",
                    blockCount,
                    writeSeconds,
                    resyncSeconds,
                    linkBytes,
                    whileResyncing.peakResidentBytes() >> 20);
        }
    }

    private final LocalCluster cluster;
    private final GroupOperations operations;
    private final ScatteredDisk disk;

    ScatterTransferRun(LocalCluster cluster, GroupOperations operations, int blockCount) {
        this.cluster = cluster;
        this.operations = operations;
        this.disk = new ScatteredDisk(cluster, blockCount);
    }

    /** Throws unless a takeover by the new standby finds each sampled block zeroed, and its neighbor intact. */
    Result measureResync() throws IOException {
        createGroup();
        takeOverDuringCut(SOUTH);
        double writeSeconds = Stopwatch.measureSeconds(() -> disk.zeroBlocks(SOUTH));
        long initialLinkBytes = cluster.connectLink().healLink().southToNorthBytes();
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.SPLIT);
        var resync = MonitoredWorkload.measureWorkload(cluster, this::resyncGroup);
        long linkBytes = cluster.connectLink().getStatus().southToNorthBytes() - initialLinkBytes;
        takeOverDuringCut(NORTH);
        verifySamples();
        return new Result(disk.blockCount(), writeSeconds, resync.seconds(), linkBytes, resync.peaks());
    }

    private void createGroup() throws IOException {
        operations.applyGroups(List.of(Fleet.defineGroup(ScatteredDisk.GROUP_NAME, 1, disk.getSizeBytes())));
        try (NbdClient client = disk.connectDisk(NORTH)) {
            for (long offset : listSampleOffsets()) {
                client.write(offset, createSample(0));
            }
        }
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.MIRRORED);
    }

    private void takeOverDuringCut(String region) throws IOException {
        cluster.connectLink().cutLink();
        operations.runJob(JobAction.TAKEOVER, region, GroupSelection.ALL, true);
    }

    private void resyncGroup() throws IOException {
        operations.runJob(JobAction.RESYNC, NORTH, GroupSelection.ALL, false);
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.MIRRORED);
    }

    private void verifySamples() throws IOException {
        try (NbdClient client = disk.connectDisk(NORTH)) {
            for (long offset : listSampleOffsets()) {
                if (!Arrays.equals(client.read(offset, SAMPLE_BYTES), createSample(BLOCK_BYTES))) {
                    throw new IOException("the standby has other content at offset=" + offset);
                }
            }
        }
    }

    /** Includes the first and the last changed block. */
    private long[] listSampleOffsets() {
        return LongStream.range(0, SAMPLE_COUNT)
                .map(index -> ScatteredDisk.computeOffset(index * (disk.blockCount() - 1) / (SAMPLE_COUNT - 1)))
                .toArray();
    }

    private static byte[] createSample(int zeroedByteCount) {
        byte[] sample = new byte[SAMPLE_BYTES];
        Arrays.fill(sample, zeroedByteCount, SAMPLE_BYTES, (byte) 1);
        return sample;
    }
}
