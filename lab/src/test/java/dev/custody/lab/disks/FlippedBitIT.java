package dev.custody.lab.disks;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Flips bits in the files of running nodes. */
class FlippedBitIT {
    /** Enough for an idle node to start a checkpoint at once. */
    private static final int DATA_BYTES = 9 * MIB;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void repairsOneReplicaOnReadAndByScrub() throws IOException {
        TestGroup north = TestGroup.createGroup(cluster, "orders");
        int baseOffset = north.appendData(DATA_BYTES);
        north.getOperator().waitFor("mirrored");
        TestGroup south = north.copyToPeerRegion();
        north.getOperator().splitGroup(SOUTH);
        int runOffset = north.appendData(DATA_BYTES);
        south.appendData(DATA_BYTES);

        List<StoredByte> flips = flipBlocks(north, north.getPrimary(), baseOffset, runOffset);
        north.assertDiskContent();
        flips.forEach(StoredByte::awaitRepair);
        flipLoggedBlockAndRead(south);

        String backupId = north.getOperator().resyncGroup(NORTH);
        cluster.awaitBackupCopies(backupId);
        flips = flipBlocks(north, north.getPrimary(), baseOffset, runOffset);
        north.assertBackupContent(backupId);
        flips.forEach(StoredByte::awaitRepair);

        LocalNode southPrimary = south.getPrimary();
        StoredByte checksum = flipChecksum(south, southPrimary, baseOffset);
        south.assertDiskContent();
        awaitRangeRepair(south, southPrimary, checksum, baseOffset);

        // From here on no client reads, so only the scrub can find the damage.
        flips = new ArrayList<>(flipBlocks(north, north.getFollower(), baseOffset, runOffset));
        flips.addAll(flipBlocks(north, north.getPrimary(), baseOffset + MIB, runOffset + MIB));
        flips.add(StoredByte.awaitBlock(south.getPrimary(), "base", south.getBlock(baseOffset + MIB))
                .flipBit());
        LocalNode southFollower = south.getFollower();
        checksum = flipChecksum(south, southFollower, baseOffset);
        restartWithFrequentScrub();
        flips.forEach(StoredByte::awaitRepair);
        awaitRangeRepair(south, southFollower, checksum, baseOffset);

        north.assertBackupContent(backupId);
        south.assertDiskContent();
    }

    @Test
    void verifyNamesBlockThatEveryStandbyReplicaLostAndReseedRestoresIt() throws IOException {
        TestGroup north = TestGroup.createGroup(cluster, "orders");
        int damagedOffset = north.appendData(DATA_BYTES) + 777 * BLOCK_BYTES;
        north.getOperator().waitFor("mirrored");
        TestGroup south = north.copyToPeerRegion();
        List<StoredByte> copies = cluster.getLocalCluster().listNodes(SOUTH).stream()
                .map(node -> StoredByte.awaitBlock(node, "base", south.getBlock(damagedOffset)))
                .toList();
        verifyUnderHeavyWrites(north);

        for (StoredByte copy : copies) {
            copy.flipBit();
        }
        JsonNode ranges = cluster.runCustody("group", "verify", "orders", "--json")
                .assertExitCode(ExitCode.ERROR)
                .parseJson()
                .requiredAt("/groups/0/differing_ranges");
        assertThat(ranges).singleElement().satisfies(range -> {
            assertThat(range.required("offset_bytes").asLong()).isEqualTo(damagedOffset);
            assertThat(range.required("length_bytes").asLong()).isEqualTo(BLOCK_BYTES);
        });

        String backupId = cluster.runCustodyJson("resync", "orders", "--stand-down", SOUTH, "--reseed", "--yes")
                .requiredAt("/results/0/backup_id")
                .asText();
        assertOnlyLostBlock(south, backupId, damagedOffset);
        north.getOperator().waitFor("mirrored");
        cluster.runCustody("group", "verify", "orders").assertSuccess();

        // The reseed's backup keeps the lost block, which must not prevent the rebuild of a replica.
        LocalNode follower = south.getFollower();
        cluster.getLocalCluster().killNodes(List.of(follower.name()));
        Files.move(follower.dataDirectory(), cluster.getWorkingDirectory().resolve("replaced-disk"));
        cluster.getLocalCluster().startNode(follower.name());
        for (String extension : List.of("base", "run")) {
            awaitCondition("the backup's block is in the base, and the reseeded one in a run")
                    .until(
                            () -> StoredByte.findBlock(follower, extension, south.getBlock(0)),
                            found -> found.size() == 1);
        }
        south.awaitInSyncReplicas();

        north.getOperator().activateStandby(SOUTH);
        south.assertDiskContent();
    }

    private void assertOnlyLostBlock(TestGroup group, String backupId, int lostOffset) throws IOException {
        Path outputDirectory = cluster.getWorkingDirectory().resolve("export");
        JsonNode verification = cluster.runCustody("backup", "verify", backupId, "--json")
                .assertExitCode(ExitCode.ERROR)
                .parseJson();
        JsonNode manifest = cluster.runCustody(
                        "backup", "export", backupId, "--output-directory", outputDirectory.toString(), "--json")
                .assertExitCode(ExitCode.ERROR)
                .parseJson();

        assertThat(manifest.required("lost_ranges"))
                .isEqualTo(verification.requiredAt("/disks/0/lost_ranges"))
                .hasSize(1);
        assertThat(manifest.requiredAt("/lost_ranges/0/offset_bytes").asInt()).isEqualTo(lostOffset);
        byte[] image = Files.readAllBytes(
                outputDirectory.resolve(manifest.requiredAt("/disks/0/file").asText()));
        for (int offset = 0; offset < DATA_BYTES; offset += BLOCK_BYTES) {
            assertThat(Arrays.copyOfRange(image, offset, offset + BLOCK_BYTES))
                    .isEqualTo(offset == lostOffset ? new byte[BLOCK_BYTES] : group.getBlock(offset));
        }
    }

    private static List<StoredByte> flipBlocks(TestGroup group, LocalNode node, int baseOffset, int runOffset)
            throws IOException {
        return List.of(
                StoredByte.awaitBlock(node, "base", group.getBlock(baseOffset)).flipBit(),
                StoredByte.awaitBlock(node, "run", group.getBlock(runOffset)).flipBit());
    }

    private static StoredByte flipChecksum(TestGroup group, LocalNode node, int offset) throws IOException {
        return StoredByte.awaitBlock(node, "base", group.getBlock(offset))
                .locateChecksum()
                .flipBit();
    }

    /** A checkpoint may move the block at any moment, so the repair is recognized by an intact copy in any file. */
    private static void flipLoggedBlockAndRead(TestGroup group) throws IOException {
        LocalNode primary = group.getPrimary();
        List<StoredByte> copies;
        byte[] block;
        do {
            block = group.getBlock(group.appendData(BLOCK_BYTES));
            copies = StoredByte.findBlock(primary, "log", block);
        } while (copies.isEmpty());
        copies.getFirst().flipBit();

        group.assertDiskContent();

        assertThat(StoredByte.findBlock(primary, "{log,run}", block)).isNotEmpty();
    }

    private static void awaitRangeRepair(TestGroup group, LocalNode node, StoredByte damagedByte, int offset) {
        damagedByte.awaitRepair();
        StoredByte.awaitBlock(node, "base", group.getBlock(offset));
        group.awaitInSyncReplicas();
    }

    private void restartWithFrequentScrub() throws IOException {
        LocalCluster localCluster = cluster.getLocalCluster();
        localCluster.stopAllProcesses();
        for (LocalNode node : localCluster.readState().nodes()) {
            Path file = localCluster.getLayout().getConfigurationFile(node.name());
            Files.writeString(file, Files.readString(file).replaceFirst("scrub_interval: .*", "scrub_interval: 1s"));
        }
        localCluster.startAllProcesses();
    }

    /** Verifies until three different snapshots have been compared, while a client overwrites a range after the data. */
    private void verifyUnderHeavyWrites(TestGroup group) throws IOException {
        AtomicBoolean stopped = new AtomicBoolean();
        try (NbdClient disk = cluster.connectExport(NORTH, group.getExportName())) {
            CompletableFuture<Void> writer =
                    CompletableFuture.runAsync(() -> overwriteUntilStopped(disk, stopped), Thread::startVirtualThread);
            List<String> snapshots = new ArrayList<>();
            try {
                awaitCondition("three snapshots are verified").until(() -> {
                    snapshots.add(cluster.runCustodyJson("group", "verify", "orders")
                            .requiredAt("/groups/0/snapshot")
                            .asText());
                    return writer.isDone() || snapshots.stream().distinct().count() == 3;
                });
            } finally {
                stopped.set(true);
            }
            writer.join();
        }
        group.getOperator().waitFor("mirrored");
    }

    private static void overwriteUntilStopped(NbdClient disk, AtomicBoolean stopped) {
        for (long writeIndex = 0; !stopped.get(); ) {
            List<CompletableFuture<Void>> writes = new ArrayList<>();
            for (; writes.size() < 16; writeIndex++) {
                long offset = 2L * DATA_BYTES + writeIndex * 7919 % 1000 * BLOCK_BYTES;
                writes.add(disk.writeAsync(offset, createPayload(writeIndex, 4 * BLOCK_BYTES)));
            }
            writes.forEach(CompletableFuture::join);
        }
    }
}
