package dev.custody.cli.commands;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyRequest;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.Json;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeGateway;
import dev.custody.cli.FakeNode;
import dev.custody.cli.client.BackupExporter;
import dev.custody.cli.client.BackupImporter;
import dev.custody.model.CustodyState;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Protection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports a disk with one block of data and one hole, and imports it into a fake region that checks only the existence and the epoch. */
class BackupImportTest {
    private static final String BACKUP_ID = "orders.e1-00000001";
    private static final String GROUP_NAME = "imported";
    private static final ApiError UNKNOWN_GROUP = new ApiError(ApiError.Code.UNKNOWN_GROUP, "no such group");

    private final byte[] exportedContent = new byte[2 * BLOCK_BYTES];
    private final byte[] importedContent = new byte[2 * BLOCK_BYTES];
    private final ObjectNode backup = Json.MAPPER.valueToTree(ApiSamples.createBackup(BACKUP_ID, "north"));

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @AutoClose
    private FakeGateway gateway;

    /** Null while the group does not exist. */
    private volatile GroupFile.Group storedGroup;

    private volatile GroupFile.Group incompleteGroup;
    private volatile long epoch = 1;
    private volatile Runnable beforeFinalApply = () -> {};

    @BeforeEach
    void startCluster() throws IOException {
        Arrays.fill(exportedContent, 0, BLOCK_BYTES, (byte) 1);
        backup.withObject("/spec/servers/0/disks/0").put("size_bytes", exportedContent.length);
        cluster = new FakeCluster(directory);
        gateway = new FakeGateway(importedContent);
        cluster.north.setHandler("/v1/nodes", _ -> FakeGateway.createNodeList(gateway.getUrl()));
        cluster.north.setHandler("/v1/backups/" + BACKUP_ID, _ -> backup);
        cluster.north.setHandler("/v1/backups/%s/disks/data/content".formatted(BACKUP_ID), _ -> encodeContent());
        cluster.north.setHandler("/v1/groups/apply", this::applyGroup);
        cluster.north.setHandler("/v1/groups/" + GROUP_NAME, _ -> describeGroup());
        cluster.north.setHandler("/v1/groups/%s/history".formatted(GROUP_NAME), _ -> UNKNOWN_GROUP);
        cluster.south.setHandler(
                "/v1/backups/" + BACKUP_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "no copy"));
        cluster.south.setHandler("/v1/groups/apply", _ -> createResult("south", ApplyResult.Change.SKIPPED));
    }

    @Test
    void writesExportedContent() {
        exportBackup();

        requireSuccess(importBackup());

        assertThat(importedContent).isEqualTo(exportedContent);
        assertThat(isIncomplete(storedGroup)).isFalse();
    }

    @Test
    void repetitionErasesClientWriteToIncompleteGroup() {
        exportBackup();
        requireSuccess(importBackup());
        storedGroup = incompleteGroup;
        importedContent[BLOCK_BYTES] = 2;

        requireSuccess(importBackup());

        assertThat(Arrays.mismatch(importedContent, exportedContent))
                .as("first differing offset")
                .isEqualTo(-1);
    }

    @Test
    void repetitionDoesNotRepeatTheCreation() {
        exportBackup();
        requireSuccess(importBackup());
        storedGroup = incompleteGroup;
        incompleteGroup = null;
        int earlierRequestCount = cluster.north.listRequests("/v1/groups/apply").size();

        requireSuccess(importBackup());

        assertThat(incompleteGroup).isNull();
        assertThat(cluster.north.listRequests("/v1/groups/apply").stream().skip(earlierRequestCount))
                .as("the repetition's applies, with its dry runs")
                .noneMatch(request -> request.body().toString().contains(BackupImporter.LABEL_KEY));
    }

    /** A stand-down replaces the spec and the data with the survivor's, and keeps the region's history. */
    @Test
    void repetitionCompletesGroupThatStandDownMadeIncomplete() {
        exportBackup();
        requireSuccess(importBackup());
        String detail = "labels.%s: %s -> none"
                .formatted(BackupImporter.LABEL_KEY, incompleteGroup.labels().get(BackupImporter.LABEL_KEY));
        var event = new GroupHistory.Event("change_spec", 1, 0, ApiSamples.REQUEST_ID, "ann", detail);
        cluster.north.setHandler(
                "/v1/groups/%s/history".formatted(GROUP_NAME),
                _ -> new GroupHistory("north", GROUP_NAME, List.of(event)));
        storedGroup = incompleteGroup;
        Arrays.fill(importedContent, (byte) 0);

        FakeCluster.Result result = importBackup();

        assertThat(result.exitCode() != ExitCode.DONE || Arrays.equals(importedContent, exportedContent))
                .as("the import has failed or written the data, with %s", result)
                .isTrue();
    }

    @Test
    void failsWhenGroupIsPurgedBeforeFinalApply() {
        exportBackup();
        beforeFinalApply = () -> {
            storedGroup = null;
            Arrays.fill(importedContent, (byte) 0);
        };

        FakeCluster.Result result = importBackup();

        assertThat(result.exitCode()).as("exit code of %s", result).isNotEqualTo(ExitCode.DONE);
    }

    @Test
    void failsWhenDisksAreReplacedBeforeFinalApply() {
        exportBackup();
        cluster.north.setFeatureLevel(FeatureLevels.SECOND);
        beforeFinalApply = () -> epoch = 3;

        assertThat(importBackup().exitCode()).isEqualTo(ExitCode.REFUSED);

        assertThat(isIncomplete(storedGroup)).isTrue();
    }

    @Test
    void doesNotTakeDamagedFileForFinishedExport() throws IOException {
        exportBackup();
        Files.write(directory.resolve("export/data.raw"), new byte[exportedContent.length]);

        assertThat(isExportAccepted()).as("the damaged export is accepted").isFalse();
    }

    /** A real region refuses a spec that names a group which it lacks. */
    @Test
    void omitsDependencyThatRegionLacks() {
        backup.withObject("/spec")
                .putArray("start_after")
                .add("retired")
                .add("db")
                .add(GROUP_NAME);
        cluster.north.setHandler("/v1/groups/retired", _ -> UNKNOWN_GROUP);
        var view = ApiSamples.createView("db", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0);
        cluster.north.setHandler(
                "/v1/groups/db", _ -> new GroupDetail("north", view, null, List.of(), Map.of(), List.of()));
        exportBackup();

        requireSuccess(importBackup());

        assertThat(storedGroup.startAfter()).containsExactly("db");
    }

    /** A real region refuses a spec that names a node which it lacks. */
    @Test
    void omitsHostThatRegionLacks() {
        backup.withObject("/spec/servers/0")
                .putObject("hosts")
                .put("north", "north-4")
                .put("south", "north-1")
                .put("east", "east-1");
        cluster.south.setHandler("/v1/nodes", _ -> FakeGateway.createNodeList(gateway.getUrl()));
        exportBackup();

        requireSuccess(importBackup());

        assertThat(storedGroup.servers().getFirst().hosts()).isEqualTo(Map.of("south", "north-1"));
    }

    @Test
    void omitsLabelsUnderAnotherName() {
        backup.withObject("/spec").putObject("labels").put("app", "shop");
        exportBackup();

        requireSuccess(importBackup());

        assertThat(storedGroup.labels()).isNullOrEmpty();
    }

    @Test
    void keepsLabelsUnderTheOriginalName() {
        backup.withObject("/spec").put("name", GROUP_NAME).putObject("labels").put("app", "shop");
        exportBackup();

        requireSuccess(importBackup());

        assertThat(storedGroup.labels()).containsOnlyKeys("app");
    }

    @Test
    void exportsFilesThatOtherUsersCannotRead() throws IOException {
        exportBackup();

        try (Stream<Path> files = Files.list(directory.resolve("export"))) {
            assertThat(files)
                    .hasSize(2)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .endsWith("---"));
        }
    }

    private void exportBackup() {
        requireSuccess(
                cluster.runCommand("backup export " + BACKUP_ID + " --output-directory", directory.resolve("export")));
    }

    private FakeCluster.Result importBackup() {
        return cluster.runCommand(
                "backup import --region north --as-group " + GROUP_NAME + " --request-id " + ApiSamples.REQUEST_ID,
                directory.resolve("export"));
    }

    private boolean isExportAccepted() {
        try {
            return BackupExporter.hasIntactExport(
                    Json.MAPPER.convertValue(backup, BackupView.class), directory.resolve("export"));
        } catch (IOException _) {
            return false;
        }
    }

    private byte[] encodeContent() throws IOException {
        var stream = new ByteArrayOutputStream();
        var writer = new SparseStreamWriter(stream, exportedContent.length);
        writer.writeData(0, exportedContent, 0, BLOCK_BYTES);
        writer.writeEnd();
        return stream.toByteArray();
    }

    private ApplyResult applyGroup(FakeNode.Request request) {
        ApplyRequest apply = Json.MAPPER.convertValue(request.body(), ApplyRequest.class);
        GroupFile.Group group = apply.groups().getFirst();
        boolean isDryRun = request.query().contains("dry_run=true");
        if (!isDryRun && isIncomplete(group)) {
            incompleteGroup = group;
        } else if (!isDryRun) {
            beforeFinalApply.run();
        }
        GroupFile.Group previousGroup = storedGroup;
        Long expectedEpoch = apply.findExpectedEpoch(GROUP_NAME);
        if ((previousGroup == null && group.activeRegion() == null)
                || (expectedEpoch != null && expectedEpoch != epoch)) {
            return createResult("north", ApplyResult.Change.REFUSED);
        }
        if (!isDryRun) {
            storedGroup = group;
        }
        if (previousGroup == null) {
            return createResult("north", ApplyResult.Change.CREATED);
        }
        return createResult(
                "north", group.equals(previousGroup) ? ApplyResult.Change.UNCHANGED : ApplyResult.Change.UPDATED);
    }

    private Object describeGroup() {
        if (storedGroup == null) {
            return UNKNOWN_GROUP;
        }
        var view = ApiSamples.createView(GROUP_NAME, CustodyState.ACTIVE, epoch, Protection.PROTECTED, 0.0);
        ObjectNode detail =
                Json.MAPPER.valueToTree(new GroupDetail("north", view, null, List.of(), Map.of(), List.of()));
        ObjectNode spec = backup.withObject("/spec").deepCopy().put("name", GROUP_NAME);
        return detail.set("spec", spec.set("labels", Json.MAPPER.valueToTree(storedGroup.labels())));
    }

    private static ApplyResult createResult(String regionName, ApplyResult.Change change) {
        return new ApplyResult(regionName, false, List.of(new ApplyResult.GroupChange(GROUP_NAME, change, null, "")));
    }

    private static boolean isIncomplete(GroupFile.Group group) {
        return group.labels() != null && group.labels().containsKey(BackupImporter.LABEL_KEY);
    }

    private static void requireSuccess(FakeCluster.Result result) {
        assertThat(result.exitCode()).as("exit code of %s", result).isEqualTo(ExitCode.DONE);
    }
}
