package dev.custody.lab.control;

import static dev.custody.lab.control.NorthRegion.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.NodeList.NodeView;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeMaintenanceIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new ClusterOptions(4, LinkSettings.DEFAULT, Map.of()));

    private final NorthRegion north = new NorthRegion(cluster, 12);

    @Test
    void drainsRemovesAndAddsNodeWithoutLosingData() throws IOException {
        north.createGroups();
        north.writeDisks("north-1", 1);
        cluster.runCustody("node", "drain", "north-4", "--dry-run").assertSuccess();
        assertThat(north.getNodeView("north-4").draining()).isFalse();

        cluster.runCustody("node", "drain", "north-4", "--timeout=3m").assertSuccess();
        assertThat(north.getNodeView("north-4").replicaCount()).isZero();
        cluster.runCustody("node", "drain", "north-3").assertExitCode(ExitCode.REFUSED);
        cluster.runCustody("node", "remove", "north-4", "--yes").assertExitCode(ExitCode.REFUSED);
        cluster.runCustody("node", "remove", "north-9", "--yes").assertExitCode(ExitCode.ERROR);

        north.killNodes("north-4");
        north.assertDisksHold("north-1", 1);
        awaitCondition().until(() -> !north.getNodeView("north-4").live());
        cluster.runCustody("node", "remove", "north-4", "--yes").assertSuccess();
        assertThat(north.listNodeViews()).extracting(NodeView::name).doesNotContain("north-4");

        north.detachDisk("north-4");
        north.startNodes("north-4");
        north.writeDisks("north-2", 2);
        awaitCondition().until(() -> north.getNodeView("north-4").replicaCount() >= 8);

        // Each group now depends on the added node for its second copy.
        cluster.runCustody("node", "drain", "north-3", "--timeout=3m").assertSuccess();
        north.killNodes("north-3");
        north.assertDisksHold("north-4", 2);
        cluster.runCustody("group", "wait", "--all", "--for=protected", "--timeout=3m")
                .assertSuccess();
    }

    @Test
    void nextControllerRebuildsReplicasOfKilledController() throws IOException {
        String[] nodeNames = {"north-1", "north-2", "north-3", "north-4"};
        north.killNodes(nodeNames);
        for (String nodeName : nodeNames) {
            Path file = cluster.getLocalCluster().getLayout().getConfigurationFile(nodeName);
            Files.writeString(file, Files.readString(file).replaceFirst("repair_delay: .*", "repair_delay: 2s"));
        }
        north.startNodes(nodeNames);
        north.createGroups();
        north.writeDisks("north-1", 1);
        north.awaitSettledReplicas(_ -> true);
        String controller = findController();
        String survivor = controller.equals("north-1") ? "north-2" : "north-1";

        north.killNodes(controller);

        north.awaitSettledReplicas(replicas -> replicas.size() == 3 && !replicas.contains(controller));
        assertThat(findController()).isNotEqualTo(controller);
        north.assertDisksHold(survivor, 1);
    }

    private String findController() {
        return north.listNodeViews().stream()
                .filter(NodeView::controller)
                .findFirst()
                .orElseThrow()
                .name();
    }
}
