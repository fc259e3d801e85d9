package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.RegionView;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A whole region comes back from old media, or is replaced by an empty one. */
class RegionLossIT {
    private static final int DISK_BYTES = 4 * MIB;
    private static final byte[] OLD_CONTENT = createPayload(1, DISK_BYTES);

    /** Its second half is zero, so a full copy must also erase the old content. */
    private static final byte[] NEW_CONTENT = Arrays.copyOf(createPayload(2, DISK_BYTES / 2), DISK_BYTES);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "orders");

    @BeforeEach
    void createGroup() throws IOException {
        cluster.createGroup("orders", NORTH, "4MiB", "data");
        writeDisk(NORTH, OLD_CONTENT);
        operator.waitFor("mirrored");
    }

    @Test
    void reseedsStandbyRestoredFromOldMedia() throws Exception {
        rollBackRegionPastNewContent(SOUTH);

        awaitCondition("the sender notices")
                .until(() -> cluster.getGroupStatus("orders")
                        .required("protection")
                        .asText()
                        .equals("no_common_snapshot"));
        assertThat(cluster.getGroupStatus("orders").required("lag_seconds").isNull())
                .isTrue();
        cluster.runCustody("group", "verify", "orders").assertExitCode(1);

        assertReseedKeepsOldContent(SOUTH);
    }

    @Test
    void refusesResyncOfActiveRegionRestoredFromOldMediaUntilReseed() throws Exception {
        rollBackRegionPastNewContent(NORTH);
        operator.takeOver(SOUTH);

        awaitCondition("the resync is refused").untilAsserted(() -> {
            CommandOutput refusal = cluster.runCustody("resync", "orders", "--stand-down", NORTH, "--yes", "--json");
            assertThat(refusal.parseJson().requiredAt("/results/0/reason").asText())
                    .isEqualTo("no_common_snapshot");
        });

        assertReseedKeepsOldContent(NORTH);
    }

    @Test
    void adoptsEmptyReplacementRegion() throws Exception {
        UUID lostId = readRegion(NORTH).regionId();
        runOnStoppedRegion(NORTH, "rm -r \"$1\"");
        cluster.runCustody("region", "pair").assertExitCode(1);
        awaitCondition("the old peer is unreachable")
                .untilAsserted(() -> assertThat(cluster.runCustody("region", "pair", "--replace", "--dry-run")
                                .assertSuccess()
                                .stderr())
                        .contains("given up", "south is standby for orders"));
        cluster.runCustody("region", "pair", "--replace").assertExitCode(2);

        cluster.runCustody("region", "pair", "--replace", "--yes").assertSuccess();
        cluster.runCustody("region", "pair", "--replace", "--yes").assertSuccess();
        // The predecessor crosses the link every 2 s, and assertStandbyContent cuts the link.
        awaitCondition("the replacement has learnt its predecessor")
                .untilAsserted(
                        () -> assertThat(readRegion(NORTH).predecessorIds()).containsExactly(lostId));
        operator.takeOver(SOUTH);
        operator.waitFor("mirrored");

        operator.assertNotFlagged();
        assertStandbyContent(NORTH, OLD_CONTENT);
    }

    private RegionView readRegion(String region) {
        return cluster.getLocalCluster().createClient().getRegion(region).getRegion();
    }

    private void rollBackRegionPastNewContent(String region) throws Exception {
        runOnStoppedRegion(region, "cp -a \"$1\" \"$1.old\"");
        writeDisk(NORTH, NEW_CONTENT);
        operator.waitFor("mirrored");
        runOnStoppedRegion(region, "rm -r \"$1\" && mv \"$1.old\" \"$1\"");
    }

    /** Runs a shell script with each data directory as its argument, and restarts the region. */
    private void runOnStoppedRegion(String region, String script) throws Exception {
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(region);
        cluster.getLocalCluster().killNodes(nodes.stream().map(LocalNode::name).toList());
        for (LocalNode node : nodes) {
            cluster.runProgram("sh", "-c", script, "sh", node.dataDirectory().toString())
                    .assertSuccess();
        }
        for (LocalNode node : nodes) {
            cluster.getLocalCluster().startNode(node.name());
        }
    }

    private void assertReseedKeepsOldContent(String region) throws IOException {
        JsonNode result = cluster.runCustodyJson("resync", "orders", "--stand-down", region, "--reseed", "--yes");
        String backupId = result.requiredAt("/results/0/backup_id").asText();

        assertThat(Arrays.mismatch(
                        Files.readAllBytes(operator.exportBackup(backupId).resolve("data.raw")), OLD_CONTENT))
                .isEqualTo(-1);
        awaitCondition("the backup is compared")
                .until(() -> operator.listBackups()
                                .required(0)
                                .required("differing_bytes")
                                .asLong()
                        == DISK_BYTES);
        assertThat(cluster.runCustodyJson("group", "verify", "orders")
                        .requiredAt("/groups/0/equal_data_bytes")
                        .asLong())
                .isEqualTo(DISK_BYTES / 2);
        assertStandbyContent(region, NEW_CONTENT);
    }

    private void assertStandbyContent(String region, byte[] expected) throws IOException {
        operator.activateStandby(region);
        try (NbdClient client = cluster.connectExport(region, "orders/data")) {
            assertThat(Arrays.mismatch(client.read(0, DISK_BYTES), expected)).isEqualTo(-1);
        }
    }

    private void writeDisk(String region, byte[] content) throws IOException {
        try (NbdClient client = cluster.connectExport(region, "orders/data")) {
            client.write(0, content);
        }
    }
}
