package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data that {@code scripts/record-released-data.sh} recorded from each release, and finishes its incident. */
class ReleasedDataIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    static List<Path> listArchives() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/released-data").toAbsolutePath())) {
            return files.toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void keepsEveryByteAndFinishesTheIncident(Path archive) throws Exception {
        restartWithData(archive);

        assertContent(NORTH, "split/data", "split.north");
        assertContent(NORTH, "restored/data", "restored.north");
        for (String group : List.of("resolved", "copying", "split", "staged")) {
            assertContent(SOUTH, group + "/data@2", group + ".south");
        }
        assertBackup(SOUTH, "resolved", "first-resync");
        assertThat(findBackup(SOUTH, "resolved").required("held").asBoolean()).isTrue();
        assertThat(cluster.runCustodyJson("backup", "list", "copying", "--region", SOUTH)
                        .required("backups"))
                .isEmpty();
        // Release 0.1.0 had no peer branches.
        if (Files.exists(getExpectedImage("split.branch"))) {
            String backupId = cluster.runCustodyJson("backup", "keep-branch", "split", "--region", SOUTH, "--yes")
                    .requiredAt("/results/0/backup_id")
                    .asText();
            assertContent(SOUTH, "backup:%s/data".formatted(backupId), "split.branch");
        }

        long initialBytes = cluster.connectLink().getStatus().southToNorthBytes();
        cluster.connectLink().healLink();
        cluster.runCustody("resync", "staged", "--stand-down", NORTH, "--yes", "--request-id", "staged-resync")
                .assertSuccess();
        assertThat(cluster.connectLink().getStatus().southToNorthBytes() - initialBytes)
                .as("the rest of a half-staged delta of 12 MiB")
                .isBetween(2L * MIB, 10L * MIB);
        Operator.awaitCondition("the unfinished copy is done")
                .untilAsserted(() -> assertThat(cluster.runCustodyJson("job", "show", "unfinished-copy")
                                .requiredAt("/results/0/outcome")
                                .asText())
                        .isEqualTo("done"));
        new Operator(cluster, "split").healLink(NORTH);
        cluster.runCustody("resync", "split", "--stand-down", NORTH, "--yes", "--request-id", "last-resync")
                .assertSuccess();

        assertBackup(NORTH, "resolved", "first-resync");
        assertBackup(NORTH, "copying", "first-resync");
        assertBackup(SOUTH, "copying", "first-resync");
        assertBackup(NORTH, "staged", "staged-resync");
        assertBackup(NORTH, "split", "last-resync");
        assertForks();
        cluster.runCustody("group", "wait", "--all", "--for", "protected").assertSuccess();
        boolean recordsWriters = !List.of("0.1.0.tar.xz", "0.2.0.tar.xz")
                .contains(archive.getFileName().toString());
        assertThat(cluster.runCustody("failover", "split", "--to", NORTH, "--yes")
                        .stdout())
                .contains("clients_attached", recordsWriters ? "127.0.0.1" : "before the upgrade");
        cluster.runCustody("failover", "resolved", "copying", "split", "staged", "--to", NORTH, "--yes", "--force")
                .assertSuccess();
        for (String group : List.of("resolved", "copying", "split", "staged")) {
            assertContent(NORTH, group + "/data", group + ".south");
        }
        cluster.runCustody("failover", "restored", "--to", SOUTH, "--yes").assertSuccess();
        assertContent(SOUTH, "restored/data", "restored.north");
    }

    /** The fork has 2 MiB of data. Both sides then wrote from 1001 KiB on, and south only from 1130 KiB on. */
    private void assertForks() throws IOException {
        int unchangedBytes = 1130 << 10;
        for (List<String> copy :
                List.of(List.of(NORTH, "resolved"), List.of(NORTH, "copying"), List.of(SOUTH, "copying"))) {
            String backupId =
                    findBackup(copy.getFirst(), copy.getLast()).required("id").asText();
            byte[] survivor = Files.readAllBytes(getExpectedImage(copy.getLast() + ".south"));
            try (NbdClient fork = cluster.connectExport(copy.getFirst(), "fork:%s/data".formatted(backupId))) {
                assertThat(Arrays.mismatch(fork.read(0, 2 * MIB), survivor))
                        .as("first offset at which the fork of %s differs from the survivor", copy)
                        .isEqualTo(unchangedBytes);
            }
        }
    }

    /** The link stays cut, so that the stored state is read before any transfer resumes. */
    private void restartWithData(Path archive) throws Exception {
        replaceData(cluster, archive);
        cluster.connectLink().cutLink();
        cluster.getLocalCluster().startAllProcesses();
    }

    /** Leaves the nodes stopped. */
    static void replaceData(TestCluster cluster, Path archive) throws Exception {
        LocalCluster local = cluster.getLocalCluster();
        List<LocalNode> nodes = local.readState().nodes();
        local.killNodes(nodes.stream().map(LocalNode::name).toList());
        for (LocalNode node : nodes) {
            Files.move(node.dataDirectory(), cluster.getWorkingDirectory().resolve(node.name()));
        }
        cluster.runProgram("tar", "-xf", archive.toString(), "--no-same-owner", "-C", "..")
                .assertSuccess();
    }

    private JsonNode findBackup(String region, String group) throws IOException {
        JsonNode backups = cluster.runCustodyJson("backup", "list", group, "--region", region)
                .required("backups");
        assertThat(backups).hasSize(1);
        return backups.required(0);
    }

    private void assertBackup(String region, String group, String requestId) throws IOException {
        JsonNode backup = findBackup(region, group);
        assertThat(backup.required("region").asText()).isEqualTo(NORTH);
        assertThat(backup.required("epoch").asLong()).isEqualTo(1);
        assertThat(backup.required("request_id").asText()).isEqualTo(requestId);
        assertContent(region, "backup:%s/data".formatted(backup.required("id").asText()), group + ".north");
    }

    private Path getExpectedImage(String imageName) {
        return cluster.getWorkingDirectory().resolveSibling("expected").resolve(imageName);
    }

    private void assertContent(String region, String exportName, String imageName) throws IOException {
        byte[] expected = Files.readAllBytes(getExpectedImage(imageName));
        try (NbdClient client = cluster.connectExport(region, exportName)) {
            assertThat(Arrays.mismatch(client.read(0, (int) client.getSizeBytes()), expected))
                    .as("first differing offset of %s in %s", exportName, region)
                    .isEqualTo(-1);
        }
    }
}
