package dev.custody.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.runtime.Failpoint;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StalledShardIT {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(ClusterOptions.DEFAULT.withNodeJvmOptions(FileFailpointHandler.JVM_OPTIONS));

    private final Scenario scenario = new Scenario(cluster);

    @Test
    void nodeIsNotReadyWhileOneShardIsStalled() throws IOException {
        GroupModel group = scenario.createMirroredGroup("orders");
        String nodeName = scenario.getPrimary("south", "orders");
        URI url = cluster.getLocalCluster().readState().getNode(nodeName).apiUrl();

        try (var hold = new FailpointHold(
                cluster.getLocalCluster(),
                List.of(nodeName),
                Failpoint.BEFORE_LOG_APPEND,
                FileFailpointHandler.ANY_SUBJECT,
                0)) {
            group.appendWrites("north", 1, 4096);
            hold.waitForHit();
            Scenario.waitUntilAsserted(() ->
                    assertThat(scenario.createNodeApi(nodeName).isReady(url)).isFalse());
        }

        Scenario.waitUntilAsserted(
                () -> assertThat(scenario.createNodeApi(nodeName).isReady(url)).isTrue());
    }
}
