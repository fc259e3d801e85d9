package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.KIB;
import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Copies off the cluster: increments, dirty bitmaps and imports. */
class IncrementalExportIT {
    private static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SharedCluster SHARED_CLUSTER = new SharedCluster(CLUSTER);

    @TempDir
    Path directory;

    private final Random random = new Random(1);
    private final List<String> backupIds = new ArrayList<>();

    @Test
    void importsAChainAcrossGrowthARestoreAndRenumberedDisks() throws IOException {
        CLUSTER.createGroup("chain", NORTH, "1025KiB", "a");
        writeRandomRanges("chain/a");
        exportNextPoint("chain");
        CLUSTER.createGroup("chain", NORTH, "4MiB", "a", "b", "c");
        writeRandomRanges("chain/a", "chain/b", "chain/c");
        exportNextPoint("chain");
        restoreFirstPoint();
        CLUSTER.createGroup("chain", NORTH, "2MiB", "a", "c", "b");
        writeRandomRanges("chain/a", "chain/b");
        exportNextPoint("chain");
        importChain(backupIds, "renumbered").assertSuccess();
        assertEqualsLastPoint("renumbered", "a", "b", "c");

        restoreFirstPoint();
        exportNextPoint("chain");
        CLUSTER.createGroup("chain", NORTH, "4MiB", "a", "b");
        writeRandomRanges("chain/a", "chain/b");
        exportNextPoint("chain");
        importChain(backupIds, "regrown").assertSuccess();
        assertEqualsLastPoint("regrown", "a", "b");
        assertThat(CLUSTER.runCustody("group", "list", "regrown", "--json").stdout())
                .doesNotContain("incomplete-import");
    }

    @Test
    void listsOnlyTheChangedBlocks() throws Exception {
        CLUSTER.createGroup("bitmap", NORTH, "8MiB", "data");
        try (NbdClient disk = CLUSTER.connectExport(NORTH, "bitmap/data")) {
            disk.write(0, createPayload(1, 4 * MIB));
            exportNextPoint("bitmap");
            disk.write(8 * KIB, createPayload(2, 4 * KIB));
            disk.writeZeroes(MIB, MIB);
        }

        assertThat(exportNextPoint("bitmap").requiredAt("/disks/0/data_bytes").asLong())
                .isEqualTo(4 * KIB);
        assertThat(CLUSTER.runCustodyJson("backup", "changes", backupIds.getLast(), "--since", backupIds.getFirst())
                        .findValuesAsText("offset_bytes"))
                .containsExactly("8192", "1048576");
        assertThat(queryBlockStatus(backupIds.getFirst()).lines())
                .containsExactly(
                        "base [1048576, 0, 1048576, 3, 2097152, 0, 4194304, 3]",
                        "qemu [8192, 0, 4096, 1, 1036288, 0, 1048576, 1, 6291456, 0]");
        assertThat(queryBlockStatus("bitmap.e1-00000000")).startsWith("base").doesNotContain("qemu");
    }

    @Test
    void createsNothingFromDamagedOrMisorderedExports() throws IOException {
        CLUSTER.createGroup("source", NORTH, "1MiB", "data");
        for (int index = 0; index < 3; index++) {
            writeRandomRanges("source/data");
            exportNextPoint("source");
        }

        assertRejected(backupIds.subList(1, 3), "expected a full export");
        assertRejected(List.of(backupIds.get(0), backupIds.get(2)), "expected the increment since " + backupIds.get(0));
        for (String fileName : List.of(backupIds.get(0) + "/data.raw", backupIds.get(1) + "/data.changes")) {
            Path file = directory.resolve(fileName);
            byte[] content = Files.readAllBytes(file);
            byte[] flipped = content.clone();
            flipped[content.length / 2] ^= 1;
            for (byte[] damaged : List.of(
                    flipped, Arrays.copyOf(content, content.length - 1), Arrays.copyOf(content, content.length + 1))) {
                Files.write(file, damaged);
                assertRejected(backupIds, fileName);
            }
            Files.write(file, content);
        }
        importChain(backupIds, "source").assertExitCode(ExitCode.REFUSED);

        importChain(backupIds, "checked").assertSuccess();
        assertEqualsLastPoint("checked", "data");
        writeRandomRanges("checked/data");
        byte[] expectedContent = readDisk(SOUTH, "checked/data");
        assertThat(importChain(backupIds, "checked").assertSuccess().stdout()).contains("already imported");
        importChain(backupIds.subList(0, 2), "checked").assertExitCode(ExitCode.REFUSED);
        assertThat(readDisk(SOUTH, "checked/data")).isEqualTo(expectedContent);
    }

    private void assertRejected(List<String> chain, String expectedMessage) {
        assertThat(importChain(chain, "checked").assertExitCode(ExitCode.ERROR).stderr())
                .contains(expectedMessage);
        assertThat(CLUSTER.runCustody("group", "list").assertSuccess().stdout()).doesNotContain("checked");
    }

    private String queryBlockStatus(String sinceId) throws IOException, InterruptedException {
        String script = """
                h.add_meta_context("base:allocation")
                h.add_meta_context("qemu:dirty-bitmap:%s")
                h.connect_uri("%s")
                h.block_status(h.get_size(), 0, lambda context, offset, entries, error: print(context[:4], entries))
                """.formatted(sinceId, CLUSTER.getExportUrl(NORTH, "backup:" + backupIds.getLast() + "/data"));
        return CLUSTER.runProgram("/usr/bin/python3", "-m", "nbd", "-c", script)
                .assertSuccess()
                .stdout();
    }

    private JsonNode exportNextPoint(String groupName) throws IOException {
        String backupId = CLUSTER.runCustodyJson("backup", "create", groupName)
                .requiredAt("/results/0/backup_id")
                .asText();
        var arguments = new ArrayList<>(
                List.of("backup", "export", backupId, "--output-directory=" + directory.resolve(backupId)));
        if (!backupIds.isEmpty()) {
            arguments.add("--since=" + backupIds.getLast());
        }
        backupIds.add(backupId);
        return CLUSTER.runCustodyJson(arguments.toArray(String[]::new));
    }

    private CommandOutput importChain(List<String> chain, String groupName) {
        return CLUSTER.runCustody(Stream.concat(
                        Stream.of(
                                "backup",
                                "import",
                                "--as-group",
                                groupName,
                                "--region",
                                SOUTH,
                                "--request-id",
                                groupName),
                        chain.stream()
                                .map(backupId -> directory.resolve(backupId).toString()))
                .toArray(String[]::new));
    }

    private void restoreFirstPoint() {
        CLUSTER.runCustody("backup", "restore", backupIds.getFirst(), "--in-place", "--yes")
                .assertSuccess();
    }

    private void writeRandomRanges(String... exportNames) throws IOException {
        for (String exportName : exportNames) {
            try (NbdClient disk = CLUSTER.connectExport(exportName.startsWith("checked") ? SOUTH : NORTH, exportName)) {
                for (int index = 0; index < 12; index++) {
                    int length = random.nextInt(1, 100 * KIB);
                    disk.write(random.nextLong(disk.getSizeBytes() - length), createPayload(random.nextInt(), length));
                    disk.writeZeroes(random.nextLong(disk.getSizeBytes() - length), length);
                }
            }
        }
    }

    private void assertEqualsLastPoint(String groupName, String... diskNames) throws IOException {
        for (String diskName : diskNames) {
            assertThat(Arrays.mismatch(
                            readDisk(SOUTH, groupName + "/" + diskName),
                            readDisk(NORTH, "backup:" + backupIds.getLast() + "/" + diskName)))
                    .as("first differing offset of disk " + diskName)
                    .isEqualTo(-1);
        }
    }

    private static byte[] readDisk(String region, String exportName) throws IOException {
        try (NbdClient disk = CLUSTER.connectExport(region, exportName)) {
            return disk.read(0, (int) disk.getSizeBytes());
        }
    }
}
