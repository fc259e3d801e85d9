package dev.custody.lab.disks;

import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows docs/operating/verifying.md. */
class DifferingReplicaIT {
    /** Enough for an idle node to start a checkpoint at once. */
    private static final int DATA_BYTES = 9 << 20;

    private static final int LOST_ADDRESS = 777;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void verifyNamesFollowerThatLacksBlockAndRebuildRestoresIt() throws IOException {
        TestGroup group = TestGroup.createGroup(cluster, "orders");
        group.appendData(DATA_BYTES);
        group.getOperator().waitFor("mirrored");
        LocalNode follower = group.getFollower();
        StoredByte block = StoredByte.awaitBlock(follower, "base", group.getBlock(LOST_ADDRESS * BLOCK_BYTES));
        block.replaceBlockWithHole();
        String allNodes = String.join(",", group.awaitInSyncReplicas().replicas());
        assertThat(verifyGroup(ExitCode.ERROR).required("differing_ranges"))
                .singleElement()
                .satisfies(range -> {
                    assertThat(range.required("offset_bytes").asInt()).isEqualTo(LOST_ADDRESS * BLOCK_BYTES);
                    assertThat(range.required("length_bytes").asInt()).isEqualTo(BLOCK_BYTES);
                    assertThat(range.required("versions"))
                            .filteredOn(version ->
                                    version.required("content").asText().equals("zeroes"))
                            .flatExtracting(version -> version.findValuesAsText("node"))
                            .containsExactly(follower.name());
                });

        cluster.runCustody("group", "rebuild", "orders", "--region", NORTH, "--node", allNodes, "--yes")
                .assertExitCode(ExitCode.REFUSED);
        cluster.runCustody("group", "rebuild", "orders", "--region", NORTH, "--node", follower.name(), "--yes")
                .assertSuccess();
        block.awaitFileDeletion();
        group.awaitInSyncReplicas();
        assertThat(verifyGroup(ExitCode.DONE).required("replicas")).hasSize(6);

        cluster.getLocalCluster().killNodes(List.of(follower.name()));
        awaitCondition("the follower is out of sync")
                .until(() -> !group.queryView().inSyncReplicas().contains(follower.name()));
        assertThat(verifyGroup(ExitCode.INCOMPLETE)
                        .required("uncompared_replicas")
                        .findValuesAsText("node"))
                .containsExactly(follower.name());
    }

    private JsonNode verifyGroup(int expectedExitCode) throws IOException {
        return cluster.runCustody("group", "verify", "orders", "--json")
                .assertExitCode(expectedExitCode)
                .parseJson()
                .requiredAt("/groups/0");
    }
}
