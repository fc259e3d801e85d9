package dev.custody.lab.control;

import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.NodeList.NodeView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;

/** Region north of a test cluster, with groups whose disks hold seeded random data. */
record NorthRegion(TestCluster cluster, int groupCount) {
    private static final int DATA_BYTES = 256 << 10;

    static ConditionFactory awaitCondition() {
        return Operator.awaitCondition("region north reaches the expected state")
                .pollInterval(Duration.ofMillis(250))
                .ignoreException(ApiException.class);
    }

    void createGroups() throws IOException {
        String groups = IntStream.range(0, groupCount)
                .mapToObj(index ->
                        "- {name: g%d, active_region: north, servers: [{name: s, disks: [{name: d, size: 1GiB}]}]}\n"
                                .formatted(index))
                .collect(joining("", "groups:\n", ""));
        cluster.runCustody(
                        "group", "apply", "-f", cluster.writeGroupFile(groups).toString())
                .assertSuccess();
    }

    void writeDisks(String nodeName, int generation) throws IOException {
        for (int index = 0; index < groupCount; index++) {
            try (NbdClient client = NbdClient.connect(getNode(nodeName).nbdUrl(), "g%d/d".formatted(index))) {
                client.write(0, generateData(index, generation));
            }
        }
    }

    void assertDisksHold(String nodeName, int generation) throws IOException {
        for (int index = 0; index < groupCount; index++) {
            try (NbdClient client = NbdClient.connect(getNode(nodeName).nbdUrl(), "g%d/d".formatted(index))) {
                assertThat(client.read(0, DATA_BYTES))
                        .as("group g%d", index)
                        .isEqualTo(generateData(index, generation));
            }
        }
    }

    /** Waits until the replicas of every group are exactly its in-sync set, and satisfy {@code condition}. */
    void awaitSettledReplicas(Predicate<List<String>> condition) {
        awaitCondition().untilAsserted(() -> {
            List<GroupView> groups = getClient().queryGroups(GroupSelection.ALL).groups();
            assertThat(groups)
                    .hasSize(groupCount)
                    .allSatisfy(group -> assertThat(group.inSyncReplicas())
                            .containsExactlyInAnyOrderElementsOf(group.replicas())
                            .matches(_ -> condition.test(group.replicas())));
        });
    }

    void killNodes(String... nodeNames) throws IOException {
        cluster.getLocalCluster().killNodes(List.of(nodeNames));
    }

    void startNodes(String... nodeNames) throws IOException {
        for (String nodeName : nodeNames) {
            cluster.getLocalCluster().startNode(nodeName);
        }
    }

    void awaitReadyNode(String nodeName) {
        awaitCondition().until(() -> getClient().isReady(getNode(nodeName).apiUrl()));
    }

    /** Moves a stopped node's data directory away, and returns its new path. */
    Path detachDisk(String nodeName) throws IOException {
        Path directory = Files.createTempDirectory(cluster.getWorkingDirectory(), nodeName);
        return Files.move(getNode(nodeName).dataDirectory(), directory.resolve("data"));
    }

    NodeView getNodeView(String nodeName) {
        return listNodeViews().stream()
                .filter(node -> node.name().equals(nodeName))
                .findFirst()
                .orElseThrow();
    }

    List<NodeView> listNodeViews() {
        return getClient().listNodes().nodes();
    }

    LocalNode getNode(String nodeName) {
        return cluster.getLocalCluster().readState().getNode(nodeName);
    }

    private ApiClient getClient() {
        return cluster.getLocalCluster().createClient().getRegion(NORTH);
    }

    private static byte[] generateData(int groupIndex, int generation) {
        return createPayload(generation * 1000L + groupIndex, DATA_BYTES);
    }
}
