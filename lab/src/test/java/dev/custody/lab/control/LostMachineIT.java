package dev.custody.lab.control;

import static dev.custody.lab.control.NorthRegion.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostMachineIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new ClusterOptions(5, LinkSettings.DEFAULT, Map.of()));

    private final NorthRegion north = new NorthRegion(cluster, 10);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stoppedOrKilledRegionRestartsWithFourNodesAndNoAcceptedLoss(boolean usesCommand) throws IOException {
        north.createGroups();
        north.writeDisks("north-1", 1);
        north.awaitSettledReplicas(_ -> true);
        if (usesCommand) {
            cluster.runCustody("region", "stop", "--region=north", "--yes").assertSuccess();
            awaitCondition()
                    .until(() -> cluster.getLocalCluster().listNodes("north").stream()
                            .noneMatch(node -> ProcessHandle.of(node.pid()).isPresent()));
        } else {
            north.killNodes("north-1", "north-2", "north-3", "north-4", "north-5");
        }

        north.startNodes("north-2", "north-3", "north-4", "north-5");

        north.awaitReadyNode("north-2");
        awaitCondition()
                .untilAsserted(() -> assertThat(cluster.runCustody("status").stdout())
                        .contains("wait for north-1.", "custody group recover --all --region north --lost north-1"));
        CommandOutput recovery =
                cluster.runCustody("group", "recover", "--all", "--region=north", "--lost=north-1", "--yes");
        assertThat(recovery.assertSuccess().stdout()).contains("loses nothing").doesNotContain("refused");
        north.assertDisksHold("north-2", 1);
        north.writeDisks("north-2", 2);
        awaitCondition()
                .until(() ->
                        cluster.runCustody("node", "remove", "north-1", "--yes").exitCode() == 0);
        north.awaitSettledReplicas(replicas -> !replicas.contains("north-1"));
        north.assertDisksHold("north-2", 2);
    }
}
