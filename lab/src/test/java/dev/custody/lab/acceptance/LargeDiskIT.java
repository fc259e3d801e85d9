package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.KIB;
import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.NodeUsage;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.storage.StorageOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Space, reads and link traffic follow the data and the changes, not the 4 TiB size of the disk. */
class LargeDiskIT {
    private static final String EXPORT_NAME = "large/disk";
    private static final long DISK_BYTES = 4L << 40;

    /** The mirrored data is 1 GiB, in chunks of 1 MiB spread over the whole disk. */
    private static final int CHUNK_COUNT = 1024;

    /** Each side overwrites 40 KiB in every fourth chunk, which is 10 MiB. */
    private static final int CHANGED_CHUNK_STRIDE = 4;

    private static final int CHANGE_BYTES = 40 * KIB;
    private static final long DIVERGED_BYTES = 10 * MIB;

    /** Longer than any change waits for its checkpoint. */
    private static final Duration IDLE_DURATION =
            StorageOptions.DEFAULT.checkpointInterval().plusSeconds(3);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "large");

    @Test
    void storesAboutOneMebibyteForOneMebibyte() throws Exception {
        // Creating a first group leaves only what every node allocates whatever it holds.
        cluster.createGroup("empty", NORTH, "1MiB", "disk");
        long initialBytes = measureAllocatedBytes();

        cluster.createGroup("large", NORTH, "4TiB", "disk");
        try (NbdClient disk = cluster.connectExport(NORTH, EXPORT_NAME)) {
            assertThat(disk.getSizeBytes()).isEqualTo(DISK_BYTES);
            disk.write(DISK_BYTES - MIB, createPayload(1, MIB));
        }
        operator.waitFor("mirrored");
        waitUntilReadsStop();

        long bytesPerNode =
                (measureAllocatedBytes() - initialBytes) / listNodes().size();
        System.out.printf("4 TiB disk holding 1 MiB: %d KiB allocated per node%n", bytesPerNode / KIB);
        // The data can be in the write-ahead log and in a layer at the same time.
        assertThat(bytesPerNode).isLessThan(5 * MIB / 2);
    }

    @Test
    void resyncsOnlyDivergedBlocks() throws Exception {
        cluster.createGroup("large", NORTH, "4TiB", "disk");
        try (NbdClient disk = cluster.connectExport(NORTH, EXPORT_NAME)) {
            for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
                disk.write(getChunkOffset(chunkIndex), createPayload(chunkIndex, MIB));
            }
        }
        operator.waitFor("mirrored");
        operator.splitGroup(SOUTH);
        writeChanges(NORTH);
        writeChanges(SOUTH);
        waitUntilReadsStop();

        long initialReadBytes = measureReadBytes();
        JsonNode initialLink = cluster.runCustodyJson("local", "link", "stats");
        String backupId = operator.resyncGroup(NORTH);
        long resyncReadBytes = measureReadBytes() - initialReadBytes;
        Operator.awaitCondition("the backup has been compared with the fork")
                .until(() -> operator.listBackups().at("/0/differing_bytes").asLong() == DIVERGED_BYTES);
        cluster.awaitBackupCopies(backupId);
        waitUntilReadsStop();
        long totalReadBytes = measureReadBytes() - initialReadBytes;
        JsonNode link = cluster.runCustodyJson("local", "link", "stats");
        long sentBytes = subtractField(link, initialLink, "south_to_north_bytes");
        long returnedBytes = subtractField(link, initialLink, "north_to_south_bytes");

        System.out.printf(
                "resync of 10 MiB: the 6 nodes read %d KiB until protected, and %d KiB with all background work%n",
                resyncReadBytes / KIB, totalReadBytes / KIB);
        System.out.printf(
                "resync of 10 MiB: the survivor sent %d KiB and received %d KiB%n",
                sentBytes / KIB, returnedBytes / KIB);
        assertThat(resyncReadBytes).isLessThan(100L * MIB);
        // Each of the 6 replicas also folds the changes and copies their old blocks out. A scan of one would read 1
        // GiB.
        assertThat(totalReadBytes).isBetween(DIVERGED_BYTES, 220L * MIB);
        assertThat(sentBytes).isBetween(DIVERGED_BYTES, DIVERGED_BYTES + MIB);
        assertThat(returnedBytes).as("the backup's second copy").isBetween(DIVERGED_BYTES, DIVERGED_BYTES + MIB);
        assertContent(NORTH, "backup:" + backupId + "/disk", NORTH);
        operator.activateStandby(NORTH);
        assertContent(NORTH, EXPORT_NAME, SOUTH);
    }

    private void writeChanges(String region) throws IOException {
        try (NbdClient disk = cluster.connectExport(region, EXPORT_NAME)) {
            for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex += CHANGED_CHUNK_STRIDE) {
                disk.write(getChunkOffset(chunkIndex) + getChangeOffset(region), createChange(region, chunkIndex));
            }
        }
    }

    private void assertContent(String region, String exportName, String writerRegion) throws IOException {
        try (NbdClient disk = cluster.connectExport(region, exportName)) {
            for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
                byte[] expected = createPayload(chunkIndex, MIB);
                if (chunkIndex % CHANGED_CHUNK_STRIDE == 0) {
                    byte[] change = createChange(writerRegion, chunkIndex);
                    System.arraycopy(change, 0, expected, getChangeOffset(writerRegion), CHANGE_BYTES);
                }
                assertThat(Arrays.mismatch(disk.read(getChunkOffset(chunkIndex), MIB), expected))
                        .as("first wrong offset in chunk %d of %s", chunkIndex, exportName)
                        .isEqualTo(-1);
            }
        }
    }

    private static long getChunkOffset(int chunkIndex) {
        return chunkIndex * (DISK_BYTES / CHUNK_COUNT);
    }

    /** The two sides' changes overlap by half. */
    private static int getChangeOffset(String region) {
        return region.equals(NORTH) ? 0 : CHANGE_BYTES / 2;
    }

    private static byte[] createChange(String region, int chunkIndex) {
        return createPayload((long) region.hashCode() * CHUNK_COUNT + chunkIndex, CHANGE_BYTES);
    }

    /** Returns once every change has been checkpointed and folded, so that no read is charged to the wrong phase. */
    private void waitUntilReadsStop() throws IOException {
        var previousBytes = new AtomicLong(measureReadBytes());
        Operator.awaitCondition("the nodes stop reading")
                .pollInterval(Duration.ofSeconds(1))
                .during(IDLE_DURATION)
                .until(() -> {
                    long currentBytes = measureReadBytes();
                    return currentBytes - previousBytes.getAndSet(currentBytes) < MIB;
                });
    }

    /** Counts the bytes of every read system call, also those that the page cache serves. */
    private long measureReadBytes() throws IOException {
        return NodeUsage.sumUsage(listNodes()).readCallBytes();
    }

    private long measureAllocatedBytes() throws Exception {
        long allocatedBytes = 0;
        for (LocalNode node : listNodes()) {
            // du's exit code is ignored: it is 1 if the node deletes a file during the walk.
            String usage = cluster.runProgram(
                            "du",
                            "--summarize",
                            "--block-size=1",
                            node.dataDirectory().toString())
                    .stdout();
            allocatedBytes += Long.parseLong(usage.substring(0, usage.indexOf('\t')));
        }
        return allocatedBytes;
    }

    private List<LocalNode> listNodes() {
        return cluster.getLocalCluster().readState().nodes();
    }

    private static long subtractField(JsonNode after, JsonNode before, String fieldName) {
        return after.required(fieldName).asLong() - before.required(fieldName).asLong();
    }
}
