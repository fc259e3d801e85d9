package dev.custody.lab.control;

import static dev.custody.lab.control.NorthRegion.awaitCondition;

import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LostMachineIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new ClusterOptions(5, LinkSettings.DEFAULT, Map.of()));

    private final NorthRegion north = new NorthRegion(cluster, 10);

    @Test
    void regionOfFiveNodesRestartsWithFourAndNoCommand() throws IOException {
        north.createGroups();
        north.writeDisks("north-1", 1);
        north.awaitSettledReplicas(_ -> true);
        north.killNodes("north-1", "north-2", "north-3", "north-4", "north-5");

        north.startNodes("north-2", "north-3", "north-4", "north-5");

        north.awaitReadyNode("north-2");
        north.assertDisksHold("north-2", 1);
        north.writeDisks("north-2", 2);
        awaitCondition()
                .until(() ->
                        cluster.runCustody("node", "remove", "north-1", "--yes").exitCode() == 0);
        north.awaitSettledReplicas(replicas -> !replicas.contains("north-1"));
        north.assertDisksHold("north-2", 2);
    }
}
