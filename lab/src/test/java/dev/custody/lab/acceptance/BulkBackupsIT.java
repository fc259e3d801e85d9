package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Two incidents leave six backups. The first stands north down everywhere, and has not written "idle". The second stands
 * north down for "gold", and south for the others.
 */
class BulkBackupsIT {
    private static final int BLOCK_BYTES = 4096;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void actsOnExactlyTheSelectedBackupsOfBothRegions() throws IOException {
        createGroups();
        runIncident("first", "", "gold", "plain");
        runCommand("backup delete --empty --yes --request-id early").assertSuccess();
        assertThat(listBackups(""))
                .containsExactly("first gold north", "first gold south", "first plain north", "first plain south");
        runCommand("failover --all --to north --yes").assertSuccess();
        runIncident("second", " --override north:plain --override north:idle", "gold", "plain");

        checkRetryIgnoresLaterBackups();
        checkBadSelectionsChangeNothing();
        checkHoldOfTwoBackupsOfOneGroup();
        checkCopyAndVerification();
        checkResumableExport();
        checkDeletion();
        checkDeletionDuringCopy();
    }

    /** North's last write needs 5 s on the slowed link, so the copy is running when the command starts. */
    private void checkDeletionDuringCopy() throws IOException {
        cluster.createGroup("early", NORTH, "1MiB", "data");
        runCommand("takeover early --region south --force").assertSuccess();
        try (NbdClient disk = cluster.connectExport(NORTH, "early/data")) {
            disk.write(0, Payloads.createPayload(1, BLOCK_BYTES));
            Operator.awaitCondition("south's branch holds the write")
                    .until(() -> cluster.getGroupStatus("early")
                                    .at("/regions/south/peer_branch/held_bytes")
                                    .asLong()
                            > 0);
            runCommand("local link set --link-rate 1600kbit").assertSuccess();
            disk.write(0, Payloads.createPayload(2, 1 << 20));
        }
        runCommand("resync early --stand-down north --until stood-down --yes --request-id third")
                .assertSuccess();

        runCommand("backup delete --created-by third --yes").assertSuccess();

        assertThat(cluster.getGroupStatus("early")
                        .at("/regions/south/peer_branch")
                        .isNull())
                .isTrue();
        assertThat(listBackups("early")).isEmpty();
    }

    private void checkRetryIgnoresLaterBackups() throws IOException {
        runCommand("backup delete --empty --yes --request-id early").assertSuccess();
        assertThat(listBackups("--empty")).containsExactly("second idle south", "second idle north");
        runCommand("backup delete --created-by first --yes --request-id early").assertExitCode(ExitCode.REFUSED);
    }

    private void checkBadSelectionsChangeNothing() throws IOException {
        String backupId = runCommand("backup list --json")
                .parseJson()
                .requiredAt("/backups/0/id")
                .asText();
        assertThat(listBackups(backupId)).containsExactly("first gold north", "first gold south");
        runCommand("backup delete --yes plain.e9-00000000 " + backupId).assertExitCode(ExitCode.ERROR);
        runCommand("backup delete --yes --created-by misspelt").assertExitCode(ExitCode.ERROR);
        runCommand("backup delete --yes").assertExitCode(ExitCode.USAGE);
        runCommand("backup delete --created-by first").assertExitCode(ExitCode.USAGE);
        assertThat(listBackups("")).hasSize(10);
    }

    private void checkHoldOfTwoBackupsOfOneGroup() throws IOException {
        runCommand("backup hold --selector tier=gold --request-id keep").assertSuccess();
        assertThat(listBackups(""))
                .filteredOn(backup -> backup.endsWith("held"))
                .containsExactly(
                        "first gold north held",
                        "first gold south held",
                        "second gold north held",
                        "second gold south held");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(runCommand("audit list --request-id keep --json")
                                .parseJson()
                                .findValuesAsText("action"))
                        .filteredOn("hold_backup"::equals)
                        .hasSize(4));
    }

    private void checkCopyAndVerification() throws IOException {
        runCommand("backup delete --empty --region north --yes").assertSuccess();
        assertThat(listBackups("--empty")).containsExactly("second idle south");
        runCommand("backup copy --selector tier=gold --to south").assertSuccess();
        runCommand("backup copy --created-by second --to north").assertSuccess();
        JsonNode verified = runCommand("backup verify --created-by second --json")
                .assertSuccess()
                .parseJson();
        assertThat(verified.findValuesAsText("outcome")).hasSize(6).containsOnly("done");
    }

    private void checkResumableExport() throws IOException {
        Path directory = cluster.getWorkingDirectory().resolve("exports");
        runCommand("backup export --created-by second --selector tier=gold --output-directory " + directory)
                .assertSuccess();
        JsonNode results = runCommand("backup export --created-by second --json --output-directory " + directory)
                .assertSuccess()
                .parseJson()
                .required("results");
        assertThat(results.findValuesAsText("message"))
                .extracting(message -> message.startsWith("already"))
                .containsExactly(true, false, false);
        List<byte[]> expectedContents = List.of(
                createBlock("second", "gold", NORTH), new byte[BLOCK_BYTES], createBlock("second", "plain", SOUTH));
        for (int index = 0; index < expectedContents.size(); index++) {
            assertThat(directory.resolve(
                            results.get(index).required("backup_id").asText(), "data.raw"))
                    .hasBinaryContent(expectedContents.get(index));
        }
    }

    private void checkDeletion() throws IOException {
        runCommand("backup unhold --selector tier=gold --region south").assertSuccess();
        assertThat(runCommand("backup delete --created-by second --yes")
                        .assertExitCode(ExitCode.USAGE)
                        .stderr())
                .contains("only one copy is held");
        runCommand("backup delete --created-by second --region north --yes").assertExitCode(ExitCode.REFUSED);
        assertThat(listBackups("--region north --created-by second")).containsExactly("second gold north held");
        runCommand("backup unhold --selector tier=gold").assertSuccess();
        runCommand("backup delete --selector tier=gold --region north --yes").assertSuccess();
        assertThat(listBackups(""))
                .containsExactly(
                        "first gold south",
                        "second gold south",
                        "second idle south",
                        "first plain north",
                        "first plain south",
                        "second plain south");
        runCommand("backup delete --created-by first --yes").assertSuccess();
        assertThat(listBackups("")).containsExactly("second gold south", "second idle south", "second plain south");
    }

    private void createGroups() throws IOException {
        Path groupFile = cluster.writeGroupFile("""
                groups:
                  - {name: gold, active_region: north, labels: {tier: gold}, servers: [{name: db, disks: [{name: data, size: 4KiB}]}]}
                  - {name: idle, active_region: north, servers: [{name: db, disks: [{name: data, size: 4KiB}]}]}
                  - {name: plain, active_region: north, servers: [{name: db, disks: [{name: data, size: 4KiB}]}]}
                """);
        runCommand("group apply -f " + groupFile).assertSuccess();
        runCommand("group wait --all --for mirrored").assertSuccess();
    }

    private void runIncident(String requestId, String overrides, String... writtenGroups) throws IOException {
        runCommand("takeover --all --region south --force").assertSuccess();
        for (String region : LocalCluster.REGIONS) {
            for (String groupName : writtenGroups) {
                try (NbdClient disk = cluster.connectExport(region, groupName + "/data")) {
                    disk.write(0, createBlock(requestId, groupName, region));
                }
            }
        }
        Path planFile = cluster.getWorkingDirectory().resolve(requestId + ".csv");
        runCommand("resync plan --all --keep south -o " + planFile + overrides).assertSuccess();
        runCommand("resync apply %s --yes --request-id %s".formatted(planFile, requestId))
                .assertSuccess();
        cluster.awaitBackupCopies("--created-by=" + requestId);
    }

    /** Describes each stored copy by its request ID, group, storing region and hold. */
    private List<String> listBackups(String options) throws IOException {
        return runCommand("backup list --json " + options)
                .assertSuccess()
                .parseJson()
                .required("backups")
                .valueStream()
                .flatMap(backup -> backup.required("copies")
                        .valueStream()
                        .map(copy -> "%s %s %s%s"
                                .formatted(
                                        backup.required("request_id").asText(),
                                        backup.required("group").asText(),
                                        copy.required("stored_in").asText(),
                                        copy.required("held").asBoolean() ? " held" : "")))
                .toList();
    }

    private CommandOutput runCommand(String commandLine) {
        return cluster.runCustody(commandLine.strip().split(" ", -1));
    }

    private static byte[] createBlock(String requestId, String groupName, String region) {
        return Payloads.createPayload((requestId + groupName + region).hashCode(), BLOCK_BYTES);
    }
}
