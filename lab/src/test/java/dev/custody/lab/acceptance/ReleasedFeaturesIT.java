package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalCluster;
import dev.custody.security.FileReloader;
import dev.custody.witness.process.WitnessConfiguration;
import dev.custody.witness.process.WitnessServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data that {@code scripts/record-released-features.sh} recorded from each release since 0.4.0. */
class ReleasedFeaturesIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    static List<Path> listArchives() throws IOException {
        try (Stream<Path> files =
                Files.list(Path.of("src/test/released-features").toAbsolutePath())) {
            return files.toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void keepsPointsLocksRemovedDisksHandoversAndTheWitness(Path archive) throws Exception {
        ReleasedDataIT.replaceData(cluster, archive);
        var configuration = new WitnessConfiguration(
                LocalCluster.REGIONS,
                "127.0.71.10",
                7110,
                cluster.getWorkingDirectory().resolveSibling("witness"),
                null);
        try (var witness = new WitnessServer(configuration, new FileReloader())) {
            Thread.startVirtualThread(new FutureTask<>(() -> {
                witness.acceptConnections();
                return null;
            }));
            cluster.getLocalCluster().startAllProcesses();
            checkStoredState();
        }
    }

    private void checkStoredState() throws IOException {
        cluster.runCustody("group", "wait", "--all", "--for", "mirrored").assertSuccess();
        for (String region : LocalCluster.REGIONS) {
            assertContent(region, "backup:%s/data".formatted(findBackupId(region, "points", "schedule")), 1);
            assertContent(region, "backup:%s/data".formatted(findBackupId(region, "points", "manual")), 2);
            assertContent(region, "backup:%s/old".formatted(findBackupId(region, "removal", "remove_disks")), 5);
            Operator.awaitCondition("the witness grants a lease to " + region)
                    .until(() -> cluster.runCustodyJson("status")
                            .at("/regions/%s/witness/state".formatted(region))
                            .asText()
                            .equals("leased"));
        }
        assertContent(NORTH, "read-only:points/data", 3);
        assertContent(NORTH, "read-only:seeded/data", 2);
        assertContent(NORTH, "read-only:removal/data", 4);
        assertContent(NORTH, "read-only:handover/data", 6);
        assertThat(cluster.runCustody("backup", "delete", findBackupId(SOUTH, "points", "manual"), "--yes")
                        .exitCode())
                .as("the deletion of a locked point")
                .isEqualTo(ExitCode.REFUSED);
        assertThat(cluster.runCustodyJson("server", "list").findValuesAsText("request_id"))
                .containsExactly("pending-handover");
        cluster.runCustody("group", "verify", "--all").assertSuccess();
    }

    /** A schedule may have taken further points since the start, so this returns the oldest. */
    private String findBackupId(String region, String group, String cause) throws IOException {
        JsonNode backups = cluster.runCustodyJson("backup", "list", group, "--cause", cause, "--region", region)
                .required("backups");
        return backups.valueStream()
                .min(Comparator.comparingLong(
                        backup -> backup.required("seal_time_millis").asLong()))
                .orElseThrow()
                .required("id")
                .asText();
    }

    private void assertContent(String region, String exportName, int expectedByte) throws IOException {
        byte[] expected = new byte[8 * MIB];
        Arrays.fill(expected, 0, MIB, (byte) expectedByte);
        try (NbdClient client = cluster.connectExport(region, exportName)) {
            assertThat(Arrays.mismatch(client.read(0, (int) client.getSizeBytes()), expected))
                    .as("first differing offset of %s in %s", exportName, region)
                    .isEqualTo(-1);
        }
    }
}
