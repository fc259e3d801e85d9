package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.KIB;
import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator does with a backup or a group, through the CLI. In each split, south survives. */
class BackupUseIT {
    private static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SharedCluster SHARED_CLUSTER = new SharedCluster(CLUSTER);

    private static final int SHARED_BYTES = 24 * MIB;
    private static final int DIVERGED_BYTES = MIB;
    private static final long FAR_OFFSET = 3L << 40;

    private final byte[] loserContent = createPayload(1, SHARED_BYTES);
    private final byte[] survivorContent = loserContent.clone();

    @Test
    void inspectsCopiesAndRestoresInPlace() throws IOException {
        String backupId = resolveSplit("undone");
        assertThat(CLUSTER.runCustodyJson("backup", "changes", backupId).requiredAt("/disks/0/ranges"))
                .hasToString("[{\"offset_bytes\":0,\"length_bytes\":%d},{\"offset_bytes\":%d,\"length_bytes\":4096}]"
                        .formatted(DIVERGED_BYTES, FAR_OFFSET));

        CLUSTER.runCustody("backup", "delete", backupId, "--region", SOUTH, "--yes")
                .assertSuccess();
        long linkBytes = countBytesSentByNorth();
        CLUSTER.runCustody("backup", "restore", backupId, "--in-place").assertExitCode(ExitCode.USAGE);
        String[] restore = {"backup", "restore", backupId, "--in-place", "--yes", "--request-id", "undo"};
        String replacedId = CLUSTER.runCustodyJson(restore)
                .requiredAt("/results/0/backup_id")
                .asText();

        assertThat(countBytesSentByNorth() - linkBytes)
                .as("both sides' changes, and the fork's blocks that north overwrote")
                .isBetween(3L * DIVERGED_BYTES, 4L * DIVERGED_BYTES);
        assertContent(SOUTH, "fork:" + backupId + "/data", createPayload(1, SHARED_BYTES));
        assertThat(CLUSTER.runCustodyJson(restore)
                        .requiredAt("/results/0/backup_id")
                        .asText())
                .isEqualTo(replacedId);
        assertContent(SOUTH, "undone/data", loserContent);
        assertContent(SOUTH, "backup:" + replacedId + "/data", survivorContent);
        assertThat(CLUSTER.runCustodyJson("backup", "show", replacedId)
                        .required("diverged_bytes")
                        .asLong())
                .isEqualTo(2L * DIVERGED_BYTES + 4 * KIB);
        JsonNode verification = CLUSTER.runCustodyJson("backup", "verify", backupId);
        assertThat(verification.required("disks").findValuesAsText("region")).containsExactly(NORTH, SOUTH);
        assertThat(verification.required("fork_disks").findValuesAsText("region"))
                .contains(NORTH);
        assertThat(verification.required("disks").findValues("data_bytes"))
                .allMatch(bytes -> bytes.asLong() == SHARED_BYTES + 4 * KIB);
        new Operator(CLUSTER, "undone").waitFor("mirrored");
        CLUSTER.runCustody("group", "verify", "undone").assertSuccess();

        CLUSTER.runCustody("backup", "hold", backupId).assertSuccess();
        assertRefused("backup_held", "backup", "delete", backupId, "--yes", "--json");
        assertRefused("backup_held", "backup", "delete", backupId, "--region", SOUTH, "--yes", "--json");
        CLUSTER.runCustody("backup", "unhold", backupId, "--region", NORTH).assertSuccess();
        assertThat(CLUSTER.runCustody("backup", "delete", backupId, "--yes")
                        .assertExitCode(ExitCode.USAGE)
                        .stderr())
                .contains("only one copy is held");
        CLUSTER.runCustody("backup", "unhold", backupId).assertSuccess();
        assertThat(CLUSTER.runCustodyJson("backup", "delete", backupId, "--region", NORTH, "--yes")
                        .requiredAt("/results/0/message")
                        .asText())
                .endsWith("south keeps its copy");
        assertContent(SOUTH, "backup:" + backupId + "/data", loserContent);
        CLUSTER.runCustody("backup", "copy", backupId, "--to", NORTH).assertSuccess();
        assertContent(NORTH, "backup:" + backupId + "/data", loserContent);
        assertThat(CLUSTER.runCustodyJson("audit", "list", "--group", "undone").findValuesAsText("action"))
                .contains("restore_in_place");
    }

    @Test
    void listsAnAttachedClientAndRestoresUnderItOnlyWhenForced() throws IOException {
        String backupId = resolveSplit("attached");
        try (NbdClient _ = CLUSTER.connectExport(SOUTH, "attached/data");
                NbdClient _ = CLUSTER.connectExport(NORTH, "backup:" + backupId + "/data")) {
            JsonNode attachments =
                    CLUSTER.runCustodyJson("attachment", "list", "attached").required("attachments");
            assertThat(attachments.findValuesAsText("region")).containsExactly(NORTH, SOUTH);
            assertThat(attachments.findValuesAsText("writable")).containsExactly("false", "true");
            assertThat(CLUSTER.runCustodyJson("group", "show", "attached").required("attachments"))
                    .isEqualTo(attachments);
            String clientAddress = attachments.requiredAt("/1/client_address").asText();
            assertThat(CLUSTER.runCustody("attachment", "list", "--region", SOUTH)
                            .stdout())
                    .containsPattern("attached/data +south +south-. +" + clientAddress + " +yes +no")
                    .doesNotContain("backup:");

            CommandOutput refusal = CLUSTER.runCustody("backup", "restore", backupId, "--in-place", "--yes", "--json");

            refusal.assertExitCode(ExitCode.REFUSED);
            assertThat(refusal.stdout()).contains("clients_attached", clientAddress);
            assertContent(SOUTH, "attached/data", survivorContent);

            CLUSTER.runCustody("backup", "delete", backupId, "--region", SOUTH, "--yes")
                    .assertSuccess();
            assertRefused("clients_attached", "backup", "restore", backupId, "--in-place", "--dry-run", "--json");
            assertRefused("clients_attached", "backup", "restore", backupId, "--in-place", "--yes", "--json");
            assertThat(CLUSTER.runCustodyJson("backup", "show", backupId).required("copies"))
                    .hasSize(1);
            CLUSTER.runCustody("backup", "restore", backupId, "--in-place", "--force", "--yes")
                    .assertSuccess();
            assertContent(SOUTH, "attached/data", loserContent);
        }
    }

    @Test
    void restoresABackupOfADeletedGroupAndReusesItsName() throws IOException {
        String backupId = resolveSplit("deleted");
        String[] delete = {"group", "delete", "deleted", "--yes", "--request-id", "delete"};
        String finalStateId = CLUSTER.runCustodyJson(delete)
                .requiredAt("/results/0/backup_id")
                .asText();
        CLUSTER.runCustody("group", "list", "deleted").assertExitCode(ExitCode.ERROR);
        assertThatThrownBy(() -> CLUSTER.connectExport(SOUTH, "deleted/data")).isInstanceOf(IOException.class);
        assertThat(new Operator(CLUSTER, "deleted").listBackups().findValuesAsText("id"))
                .containsExactlyInAnyOrder(backupId, finalStateId);
        JsonNode finalState = CLUSTER.runCustodyJson("backup", "show", finalStateId);
        assertThat(finalState.required("expiry_time_millis").asLong()
                        - finalState.required("seal_time_millis").asLong())
                .isEqualTo(Duration.ofHours(24).toMillis());

        CLUSTER.runCustody("backup", "restore", finalStateId, "--as-group", "deleted")
                .assertSuccess();
        assertContent(SOUTH, "deleted/data", survivorContent);
        new Operator(CLUSTER, "deleted").waitFor("mirrored");
        CLUSTER.runCustody("group", "delete", "deleted", "--purge", "--yes").assertSuccess();
        assertThat(new Operator(CLUSTER, "deleted").listBackups()).hasSize(2);

        CLUSTER.runCustody("backup", "restore", backupId, "--as-group", "recovered")
                .assertSuccess();
        writeRange(NORTH, "recovered/data", loserContent, 100, 5 * KIB);
        assertContent(NORTH, "recovered/data", loserContent);
        assertRefused("group_exists", "backup", "restore", backupId, "--as-group", "recovered", "--json");
        new Operator(CLUSTER, "recovered").waitFor("mirrored");
        CLUSTER.runCustody("group", "verify", "recovered").assertSuccess();
        CLUSTER.runCustody("backup", "delete", backupId, "--yes").assertSuccess();
        assertContent(NORTH, "recovered/data", loserContent);

        CLUSTER.createGroup("deleted", NORTH, "1GiB", "data");
        CLUSTER.runCustody(delete).assertSuccess();
        assertContent(NORTH, "deleted/data", new byte[SHARED_BYTES]);
    }

    @Test
    void drillsOnAnImportedImageWhileMirroringContinues() throws Exception {
        CLUSTER.createGroup("drilled", NORTH, "1GiB", "data");
        Operator operator = new Operator(CLUSTER, "drilled");
        Path rawImage = Files.write(CLUSTER.getWorkingDirectory().resolve("image.raw"), survivorContent);
        CLUSTER.runProgram("qemu-img", "convert", "-O", "qcow2", rawImage.toString(), "image.qcow2")
                .assertSuccess();
        CLUSTER.runCustody("mirror", "pause", "drilled", "absent").assertExitCode(ExitCode.ERROR);
        CLUSTER.runCustody("mirror", "pause", "drilled").assertSuccess();
        CLUSTER.runProgram(
                        "qemu-img",
                        "convert",
                        "-n",
                        "--target-is-zero",
                        "-O",
                        "raw",
                        "image.qcow2",
                        CLUSTER.getExportUrl(NORTH, "drilled/data"))
                .assertSuccess();
        assertThat(CLUSTER.getGroupStatus("drilled").required("protection").asText())
                .isEqualTo("paused");
        CLUSTER.runCustody("mirror", "resume", "drilled").assertSuccess();
        operator.waitFor("mirrored");

        CLUSTER.runCustody("drill", "start", "drilled").assertSuccess();
        byte[] drillContent = survivorContent.clone();
        writeRange(SOUTH, "drilled.drill/data", drillContent, 3 * KIB, MIB);
        writeRange(NORTH, "drilled/data", survivorContent, 2 * MIB, MIB);
        operator.waitFor("mirrored");

        assertContent(SOUTH, "drilled.drill/data", drillContent);
        CLUSTER.runCustody("group", "verify", "drilled").assertSuccess();
        assertThat(CLUSTER.runCustodyJson("group", "list").findValuesAsText("name"))
                .doesNotContain("drilled.drill");
        assertThat(CLUSTER.runCustodyJson("drill", "list").findValuesAsText("name"))
                .containsExactly("drilled.drill");
        CLUSTER.runCustody("drill", "stop", "--all", "--yes").assertSuccess();
        assertThat(CLUSTER.runCustodyJson("drill", "list").required("drills")).isEmpty();
    }

    @Test
    void takesOverAutomaticallyAndKeepsEachSidesDiskSize() throws IOException {
        Operator operator = new Operator(CLUSTER, "grown");
        applyGrownGroup(NORTH, "1MiB");
        operator.waitFor("mirrored");
        // The standby hears that the group is protected a moment after the active side.
        Operator.awaitCondition("the standby knows that the group is protected")
                .until(() -> CLUSTER.getLocalCluster()
                                .createClient()
                                .getRegion(SOUTH)
                                .findGroup("grown")
                                .orElseThrow()
                                .group()
                                .status()
                                .peer()
                                .protection()
                        == Protection.PROTECTED);
        operator.cutLink();
        Operator.awaitCondition("south takes over")
                .until(() -> operator.getState(SOUTH).equals("active"));

        applyGrownGroup(NORTH, "3MiB");
        applyGrownGroup(SOUTH, "2MiB");
        String backupId = operator.resyncGroup(NORTH);

        assertThat(CLUSTER.runCustodyJson("backup", "show", backupId)
                        .findValue("size_bytes")
                        .asInt())
                .isEqualTo(3 * MIB);
        assertThat(CLUSTER.runCustodyJson("group", "show", "grown", "--region", NORTH)
                        .required("spec")
                        .findValue("size_bytes")
                        .asInt())
                .isEqualTo(2 * MIB);
        // The other tests cut the link too.
        CLUSTER.runCustody("group", "delete", "grown", "--yes").assertSuccess();
    }

    private static void applyGrownGroup(String region, String diskSize) throws IOException {
        Path file = CLUSTER.writeGroupFile(
                "groups: [{name: grown, active_region: north, auto_takeover: 10s, servers: [{name: db, disks: [{name: data, size: %s}]}]}]"
                        .formatted(diskSize));
        CLUSTER.runCustody("group", "apply", "-f", file.toString(), "--region", region)
                .assertSuccess();
    }

    /** Returns the ID of north's backup, once both regions store it. */
    private String resolveSplit(String groupName) throws IOException {
        CLUSTER.createGroup(groupName, NORTH, "4TiB", "data");
        Operator operator = new Operator(CLUSTER, groupName);
        String exportName = groupName + "/data";
        try (NbdClient disk = CLUSTER.connectExport(NORTH, exportName)) {
            disk.write(0, loserContent);
        }
        operator.waitFor("mirrored");
        operator.splitGroup(SOUTH);
        writeRange(NORTH, exportName, loserContent, 0, DIVERGED_BYTES);
        writeRange(SOUTH, exportName, survivorContent, 8 * MIB, DIVERGED_BYTES);
        try (NbdClient disk = CLUSTER.connectExport(NORTH, exportName)) {
            disk.write(FAR_OFFSET, new byte[] {1});
        }
        String backupId = operator.resyncGroup(NORTH);
        CLUSTER.awaitBackupCopies(backupId);
        return backupId;
    }

    private static void writeRange(String region, String exportName, byte[] content, int offset, int length)
            throws IOException {
        byte[] data = createPayload(List.of(region, exportName, offset).hashCode(), length);
        System.arraycopy(data, 0, content, offset, length);
        try (NbdClient disk = CLUSTER.connectExport(region, exportName)) {
            disk.write(offset, data);
        }
    }

    private static void assertContent(String region, String exportName, byte[] expected) throws IOException {
        try (NbdClient disk = CLUSTER.connectExport(region, exportName)) {
            assertThat(Arrays.mismatch(disk.read(0, expected.length), expected))
                    .as("first wrong byte of %s", exportName)
                    .isEqualTo(-1);
        }
    }

    private static void assertRefused(String expectedReason, String... arguments) throws IOException {
        assertThat(CLUSTER.runCustody(arguments)
                        .assertExitCode(ExitCode.REFUSED)
                        .parseJson()
                        .requiredAt("/results/0/reason")
                        .asText())
                .isEqualTo(expectedReason);
    }

    private static long countBytesSentByNorth() throws IOException {
        return CLUSTER.runCustodyJson("local", "link", "stats")
                .required("north_to_south_bytes")
                .asLong();
    }
}
