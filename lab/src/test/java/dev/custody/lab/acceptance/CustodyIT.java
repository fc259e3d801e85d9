package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.KIB;
import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.Json;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.cli.nbd.NbdException;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Divergence accounting, refusals and the planned failover, on a group with 1 MiB of mirrored data. */
class CustodyIT {
    private static final String EXPORT_NAME = "orders/data";
    private static final byte[] MIRRORED_DATA = createPayload(1, MIB);
    private static final byte[] NORTH_BLOCK = createPayload(2, 4 * KIB);
    private static final byte[] SOUTH_BLOCK = createPayload(3, 4 * KIB);
    private static final long BLOCK_OFFSET = 8 * MIB;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "orders");

    @BeforeEach
    void createMirroredGroup() throws IOException {
        cluster.createGroup("orders", NORTH, "1GiB", "data");
        writeData(NORTH, 0, MIRRORED_DATA);
        operator.waitFor("mirrored");
    }

    @Test
    void tellsRewrittenBytesFromDifferingBytesAndLabelsBackup() throws IOException {
        operator.splitGroup(SOUTH);
        long loserEpoch = operator.getEpoch(NORTH);
        writeData(NORTH, 0, MIRRORED_DATA);
        writeData(NORTH, BLOCK_OFFSET, NORTH_BLOCK);
        operator.healLink(NORTH);

        JsonNode diff = cluster.runCustodyJson("group", "diff", "orders").required("regions");
        assertDivergence(diff.required(NORTH), MIB + 4 * KIB, 4 * KIB);
        assertDivergence(diff.required(SOUTH), 0, 0);

        String backupId = operator.resyncGroup(NORTH);
        Operator.awaitCondition("the backup has been compared with the fork")
                .until(() -> operator.listBackups().at("/0/differing_bytes").isNumber());
        assertThat(operator.listBackups()).hasSize(1);
        JsonNode backup = operator.listBackups().required(0);
        assertDivergence(backup, MIB + 4 * KIB, 4 * KIB);
        assertThat(backup.required("id").asText()).isEqualTo(backupId);
        JsonNode group = cluster.runCustodyJson("group", "show", "orders");
        assertThat(group.requiredAt("/backup_stored_bytes/north")
                        .required(backupId)
                        .asLong())
                .isEqualTo(MIB + 4 * KIB);
        assertThat(group.requiredAt("/regions/north/stored_bytes").asLong()).isGreaterThanOrEqualTo(2L * MIB + 4 * KIB);
        assertThat(cluster.runCustodyJson("status")
                        .requiredAt("/stored_bytes/north")
                        .asLong())
                .isGreaterThanOrEqualTo(2L * MIB + 4 * KIB);
        JsonNode manifest = Json.MAPPER.readTree(
                operator.exportBackup(backupId).resolve("manifest.json").toFile());
        for (JsonNode label : List.of(backup, manifest)) {
            assertThat(label.required("region").asText()).isEqualTo(NORTH);
            assertThat(label.required("epoch").asLong()).isEqualTo(loserEpoch);
        }
    }

    @Test
    void refusesResyncWithoutChangingAnything() throws IOException {
        assertResyncRefused(NORTH, "no_newer_custody");

        operator.splitGroup(SOUTH);
        writeData(NORTH, BLOCK_OFFSET, NORTH_BLOCK);
        writeData(SOUTH, BLOCK_OFFSET, SOUTH_BLOCK);
        // A connection from before the refusals stays writable, so neither side has been fenced.
        try (NbdClient north = cluster.connectExport(NORTH, EXPORT_NAME);
                NbdClient south = cluster.connectExport(SOUTH, EXPORT_NAME)) {
            assertResyncRefused(NORTH, "peer_unreachable");
            operator.healLink(NORTH);
            Operator.awaitCondition("both regions are flagged")
                    .until(() -> readCustodyRecords().stream()
                            .allMatch(record ->
                                    record.required("split_brain_risk").asBoolean()));
            assertResyncRefused(SOUTH, "no_newer_custody");

            assertThat(north.read(BLOCK_OFFSET, NORTH_BLOCK.length)).isEqualTo(NORTH_BLOCK);
            assertThat(south.read(BLOCK_OFFSET, SOUTH_BLOCK.length)).isEqualTo(SOUTH_BLOCK);
            north.write(0, NORTH_BLOCK);
            south.write(0, SOUTH_BLOCK);
        }
    }

    @Test
    void failsOverThroughReleaseWithoutFlagOrBackup() throws IOException {
        try (NbdClient north = cluster.connectExport(NORTH, EXPORT_NAME)) {
            north.write(BLOCK_OFFSET, NORTH_BLOCK);
            cluster.runCustody("release", "orders", "--region", NORTH, "--yes").assertSuccess();
            assertThat(operator.getState(NORTH)).isEqualTo("released");
            assertThatThrownBy(() -> north.write(BLOCK_OFFSET, SOUTH_BLOCK)).isInstanceOf(IOException.class);
        }
        cluster.runCustody("takeover", "orders", "--region", SOUTH, "--yes").assertSuccess();
        operator.assertNotFlagged();
        writeData(SOUTH, 0, SOUTH_BLOCK);
        operator.waitFor("mirrored");

        assertThat(operator.getState(NORTH)).isEqualTo("standby");
        assertThatThrownBy(() -> cluster.connectExport(NORTH, EXPORT_NAME)).isInstanceOf(NbdException.class);
        operator.assertNotFlagged();
        assertThat(operator.listBackups()).isEmpty();
        operator.activateStandby(NORTH);
        for (String region : REGIONS) {
            try (NbdClient disk = cluster.connectExport(region, EXPORT_NAME)) {
                assertThat(disk.read(0, SOUTH_BLOCK.length)).isEqualTo(SOUTH_BLOCK);
                assertThat(disk.read(BLOCK_OFFSET, NORTH_BLOCK.length)).isEqualTo(NORTH_BLOCK);
            }
        }
    }

    private void assertResyncRefused(String region, String expectedReason) throws IOException {
        List<JsonNode> expectedRecords = readCustodyRecords();

        JsonNode result = cluster.runCustody("resync", "orders", "--stand-down", region, "--yes", "--json")
                .assertExitCode(ExitCode.REFUSED)
                .parseJson()
                .requiredAt("/results/0");

        assertThat(result.required("outcome").asText()).isEqualTo("refused");
        assertThat(result.required("reason").asText()).isEqualTo(expectedReason);
        assertThat(readCustodyRecords()).isEqualTo(expectedRecords);
        assertThat(operator.listBackups()).isEmpty();
    }

    private List<JsonNode> readCustodyRecords() throws IOException {
        List<JsonNode> records = new ArrayList<>();
        for (String region : REGIONS) {
            var status = (ObjectNode) operator.getRegionStatus(region);
            records.add(status.retain("state", "epoch", "split_brain_risk", "diverged_bytes"));
        }
        return records;
    }

    private void writeData(String region, long offset, byte[] data) throws IOException {
        try (NbdClient disk = cluster.connectExport(region, EXPORT_NAME)) {
            disk.write(offset, data);
        }
    }

    private static void assertDivergence(JsonNode report, long expectedDivergedBytes, long expectedDifferingBytes) {
        assertThat(report.required("diverged_bytes").asLong()).isEqualTo(expectedDivergedBytes);
        assertThat(report.required("differing_bytes").asLong()).isEqualTo(expectedDifferingBytes);
    }
}
