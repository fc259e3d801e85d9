package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.NodeChangeView;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.NodeState;
import dev.custody.api.model.ServerChangeView;
import dev.custody.api.model.ServerList;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.RepairProgress;
import dev.custody.model.ServerStatus;
import dev.custody.model.WitnessStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodeMaintenanceCommandTest {
    private static final String PATH = "/v1/nodes/n4/maintenance";

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        var node = new NodeList.NodeView(
                "n4", null, NodeState.UP, true, true, false, false, null, null, false, "", "", 0, 0);
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList(
                        "north", new EnsembleHealth(null, List.of()), WitnessStatus.NONE, List.of(node), List.of()));
    }

    @Test
    void repeatedDrainMovesNoServerAfterItsCancellation() {
        String serverPath = "/v1/groups/orders/servers/db";
        var nodes = Stream.of("n1", "n4")
                .map(name -> new NodeList.NodeView(
                        name, null, NodeState.UP, true, true, false, false, null, null, false, "", "", 0, 0))
                .toList();
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList("north", new EnsembleHealth(null, List.of()), WitnessStatus.NONE, nodes, List.of()));
        var server = new ServerStatus("orders", "db", "qemu", "n4", null, null, false);
        cluster.north.setHandler("/v1/servers", _ -> new ServerList("north", List.of(server), List.of()));
        cluster.north.setHandler(serverPath, _ -> new ServerChangeView(true, server));
        cluster.north.setHandler(
                "/v1/nodes/n4/drain",
                request -> new NodeChangeView(false, "n4", !request.query().contains("dry_run=true"), 0, ""));

        FakeCluster.Result result = cluster.runCommand("node drain n4 --region north --servers --yes --timeout 5s");

        assertThat(cluster.north.listRequests(serverPath))
                .isNotEmpty()
                .allMatch(request -> request.query().contains("dry_run=true"));
        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
    }

    @Test
    void listsRunningRepairsBeforeQueuedOnes() {
        var queued = new RepairProgress("n1", RepairProgress.Phase.QUEUED, 0, 1 << 20, 0, null, false);
        var running = new RepairProgress("n1", RepairProgress.Phase.COPYING, 1 << 20, 30 << 20, 2 << 20, 15.0, false);
        List<MissingReplica> entries = List.of(
                new MissingReplica("a", 2, List.of("n1"), List.of(queued)),
                new MissingReplica("b", 2, List.of("n1"), List.of(running)));
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList(
                        "north", new EnsembleHealth(null, List.of()), WitnessStatus.NONE, List.of(), entries));

        assertThat(cluster.runCommand("node list --region north").stdout())
                .contains("Repairs in north: 2 replicas, 31.0 MiB left, at 2.0 MiB/s.")
                .containsPattern("b +n1 +copying +1.0 MiB +30.0 MiB +2.0 MiB/s +15 ?s\\na +n1 +queued");
    }

    @Test
    void namesReplicaThatMayHoldLostBlock() {
        var refused = new RepairProgress("n1", RepairProgress.Phase.QUEUED, 0, 1 << 20, 0, null, true);
        List<MissingReplica> entries = List.of(new MissingReplica("a", 2, List.of("n1"), List.of(refused)));
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList(
                        "north", new EnsembleHealth(null, List.of()), WitnessStatus.NONE, List.of(), entries));

        assertThat(cluster.runCommand("node list --region north").stdout())
                .contains("Node n1 may have the only intact copy of a block, so it does not rebuild: a.")
                .contains("custody node drain n1 --region north");
    }

    @Test
    void namesGroupsWhoseSecondCopyWaitsForSpace() {
        var waiting = new RepairProgress("n1", RepairProgress.Phase.WAITING_FOR_SPACE, 0, 1 << 20, 0, null, false);
        var running = new RepairProgress("n2", RepairProgress.Phase.COPYING, 1 << 20, 30 << 20, 2 << 20, 15.0, false);
        List<MissingReplica> entries = List.of(
                new MissingReplica("a", 1, List.of("n1", "n2"), List.of(waiting)),
                new MissingReplica("b", 1, List.of("n1", "n2"), List.of(waiting, running)),
                new MissingReplica("c", 2, List.of("n1"), List.of(waiting)));
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList(
                        "north", new EnsembleHealth(null, List.of()), WitnessStatus.NONE, List.of(), entries));

        assertThat(cluster.runCommand("node list --region north").stdout())
                .contains("accept no write until a second copy fits: a. If this lasts, free space on n1, or add");
    }

    @ParameterizedTest
    @CsvSource({
        "--for 2h, '', dry_run=false&duration_seconds=7200",
        "--for 168h --dry-run, '', dry_run=true&duration_seconds=604800",
        "--cancel, /cancel, dry_run=false"
    })
    void sendsChangeToRegionOfNode(String options, String pathSuffix, String expectedQuery) {
        cluster.north.setHandler(PATH + pathSuffix, _ -> new NodeChangeView(false, "n4", false, 0, ""));

        assertThat(cluster.runCommand("node maintenance n4 --region north " + options)
                        .exitCode())
                .isEqualTo(ExitCode.DONE);

        assertThat(cluster.north.listRequests(PATH + pathSuffix))
                .extracting(FakeNode.Request::query)
                .containsExactly(expectedQuery);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--yes", "--for 0s", "--for 169h", "--for 2h --cancel"})
    void refusesInvalidOptions(String options) {
        assertThat(cluster.runCommand("node maintenance n4 --region north " + options)
                        .exitCode())
                .isEqualTo(ExitCode.USAGE);
        assertThat(cluster.north.listRequests(PATH)).isEmpty();
    }
}
