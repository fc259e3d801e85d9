package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North stores an intact backup of "good", and one of "damaged" whose only block is lost. South is down. */
@Timeout(120)
class BulkBackupCommandsTest {
    private static final String GOOD_ID = "good.e1-00000001";
    private static final String DAMAGED_ID = "damaged.e1-00000002";

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void createBackups() throws IOException {
        cluster = new FakeCluster(directory);
        List<BackupView> backups = List.of(serveBackup(DAMAGED_ID), serveBackup(GOOD_ID));
        cluster.north.setHandler("/v1/backups/query", _ -> new BackupList("north", backups, List.of()));
        cluster.south.crashNode();
    }

    @Test
    void reportsALostBlockOnEveryRunAndReadsTheOtherBackups() throws IOException {
        String export = "export --output-directory " + directory;
        for (String command : List.of("verify", export, export)) {
            FakeCluster.Result result = cluster.runCommand("backup " + command + " --created-by incident --json");

            assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
            assertThat(result.parseJson().findValuesAsText("outcome")).containsExactly("failed", "done");
            assertThat(result.parseJson().required("complete").asBoolean()).isFalse();
        }
        assertThat(directory.resolve(GOOD_ID, "data.raw")).hasBinaryContent(new byte[Blocks.BLOCK_BYTES]);
    }

    @Test
    void doesNotVerifyOneIdSuccessfullyWhileRegionIsSilent() throws IOException {
        FakeCluster.Result result = cluster.runCommand("backup verify --json " + GOOD_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.parseJson().required("complete").asBoolean()).isFalse();
    }

    @Test
    void resolvesSelectionOfLockBeforeItsPrompt() {
        new FakeRegion(cluster.north, "north", false).installHandlers();

        FakeCluster.Result result = cluster.runCommand("backup hold --created-by incident --until 1d --region north");

        assertThat(result.stderr()).contains("needs confirmation");
        assertThat(cluster.north.listRequests("/v1/jobs"))
                .singleElement()
                .matches(request -> request.body().required("dry_run").asBoolean());
    }

    @Test
    void verifiesForkWithItsBackup() throws IOException {
        Backup label = ApiSamples.createLabel(GOOD_ID);
        label = label.withFork(new Backup.Fork(label.spec(), List.of("data"), null));
        serveCopy(
                cluster.north,
                BackupView.describeBackup(label.describeFork(), "north", Map.of(), false, false),
                writer -> writer.writeLostBlock(0));
        serveCopy(cluster.north, BackupView.describeBackup(label, "north", Map.of(), false, false), _ -> {});

        FakeCluster.Result result = cluster.runCommand("backup verify --region north --json " + GOOD_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.parseJson().at("/fork_disks/0/lost_ranges")).hasSize(1);
        assertThat(cluster.runCommand("backup verify --region north --created-by incident")
                        .exitCode())
                .isEqualTo(ExitCode.ERROR);
    }

    @Test
    void resumesVerificationAndRereadsOnlyTheDamagedBackup() throws IOException {
        for (int index = 0; index < 2; index++) {
            FakeCluster.Result result = cluster.runCommand(
                    "backup verify --created-by incident --json --checkpoint-directory",
                    directory.resolve("checkpoints"));

            assertThat(result.parseJson().findValuesAsText("outcome")).containsExactly("failed", "done");
        }
        assertThat(cluster.north.listRequests("/v1/backups/" + GOOD_ID + "/disks/data/content"))
                .hasSize(1);
        assertThat(cluster.north.listRequests("/v1/backups/" + DAMAGED_ID + "/disks/data/content"))
                .hasSize(2);
    }

    @Test
    void resumesExportThatWasKilledBeforeRenamingItsManifest() throws IOException {
        String command = "backup export --created-by incident --json --output-directory " + directory;
        cluster.runCommand(command);
        Path manifest = directory.resolve(GOOD_ID, "manifest.json");
        Path stagingDirectory = Files.createDirectory(directory.resolve(GOOD_ID, ".partial-export-1"));
        Files.move(manifest, stagingDirectory.resolve("manifest.json"));

        assertThat(cluster.runCommand(command).parseJson().findValuesAsText("outcome"))
                .containsExactly("failed", "done");
        assertThat(manifest).exists();
        assertThat(stagingDirectory).doesNotExist();
    }

    @Test
    void doesNotSucceedWhileARegionMayStoreOtherSelectedBackups() {
        cluster.north.setHandler(
                "/v1/jobs",
                _ -> ApiSamples.createJob(
                        "north",
                        JobAction.HOLD_BACKUP,
                        null,
                        Map.of(),
                        new JobView.Result("good", Outcome.DONE, null, GOOD_ID, 1L, "held")));

        assertThat(cluster.runCommand("backup hold --created-by incident").exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);
        assertThat(cluster.north.listRequests("/v1/jobs"))
                .extracting(request -> request.body().required("dry_run").asBoolean())
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {DAMAGED_ID, "--created-by incident"})
    void exportsLostBlockFromOtherCopy(String selection) throws IOException {
        byte[] block = "data".repeat(Blocks.BLOCK_BYTES / 4).getBytes(StandardCharsets.US_ASCII);
        try (var pair = new FakeCluster(Files.createDirectory(directory.resolve("pair")))) {
            serveCopy(pair.north, ApiSamples.createBackup(DAMAGED_ID, "north"), writer -> writer.writeLostBlock(0));
            serveCopy(
                    pair.south,
                    ApiSamples.createBackup(DAMAGED_ID, "south"),
                    writer -> writer.writeData(0, block, 0, block.length));

            FakeCluster.Result result =
                    pair.runCommand("backup export %s --output-directory".formatted(selection), directory);

            assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.DONE);
            assertThat(directory.resolve(selection.equals(DAMAGED_ID) ? "" : DAMAGED_ID, "data.raw"))
                    .hasBinaryContent(block);
        }
    }

    private BackupView serveBackup(String backupId) {
        BackupView backup = ApiSamples.createBackup(backupId, "north");
        serveCopy(cluster.north, backup, writer -> {
            if (backupId.equals(DAMAGED_ID)) {
                writer.writeLostBlock(0);
            }
        });
        return backup;
    }

    private static void serveCopy(FakeNode node, BackupView copy, ThrowingConsumer<SparseStreamWriter> writeBlocks) {
        node.setHandler("/v1/backups/" + copy.id(), _ -> copy);
        node.setHandler("/v1/backups/query", _ -> new BackupList(copy.storedIn(), List.of(copy), List.of()));
        node.setHandler("/v1/backups/" + copy.id() + "/disks/data/content", _ -> {
            ByteArrayOutputStream stream = new ByteArrayOutputStream();
            SparseStreamWriter writer = new SparseStreamWriter(stream, Blocks.BLOCK_BYTES);
            writeBlocks.accept(writer);
            writer.writeEnd();
            return stream.toByteArray();
        });
    }
}
