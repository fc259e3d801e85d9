package dev.custody.lab.operations;

import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.model.Names;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What status and metrics report for drills, deleted groups and a failing ensemble. Nodes 1 to 3 are its members. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RegionHealthIT {
    private static final TestCluster CLUSTER =
            new TestCluster(new ClusterOptions(4, LinkSettings.DEFAULT, Map.of()).withTls(true));

    @RegisterExtension
    static final SharedCluster SHARED_CLUSTER = new SharedCluster(CLUSTER);

    @AutoClose
    private final NodeProbes probes = new NodeProbes(CLUSTER.getLocalCluster());

    @Test
    @Order(1)
    void countsNeitherDrillsNorDeletedGroupsForAlerts() throws Exception {
        Path file = CLUSTER.writeGroupFile(
                "groups: [{name: orders, active_region: north, rpo: 5s, servers: [{name: db, disks: [{name: data, size: 1GiB}]}]}]");
        CLUSTER.runCustodyJson("group", "apply", "-f", file.toString());
        CLUSTER.runCustodyJson("group", "wait", "orders", "--for=protected");
        CLUSTER.runCustodyJson("drill", "start", "orders", "--yes");
        String drillName = Names.formatDrillName("orders");
        try (NbdClient disk = CLUSTER.connectExport(SOUTH, drillName + "/data")) {
            disk.write(0, new byte[] {1});
        }

        awaitCondition("the drill's write exceeds the RPO without a breach")
                .during(Duration.ofSeconds(6))
                .pollInterval(Duration.ofSeconds(1))
                .failFast(() -> probes.sumMetric(SOUTH, "custody_rpo_breached_groups", "") > 0)
                .until(() -> probes.sumMetric(SOUTH, "custody_groups", "\"drill\"") == 1);
        assertThat(probes.sumMetric(SOUTH, "custody_sending_groups", "")).isZero();

        CLUSTER.runCustodyJson("drill", "stop", "orders", "--yes");
        CLUSTER.runCustodyJson("group", "delete", "orders", "--yes");
        awaitCondition("the drill and its group are deleted")
                .until(() -> probes.sumMetric(SOUTH, "custody_groups", "\"deleted\"") == 2);
        assertThat(probes.sumMetric(SOUTH, "custody_sending_groups", "")).isZero();
        assertThat(probes.sumMetric(NORTH, "custody_sending_groups", "")).isZero();
    }

    @Test
    @Order(2)
    void reportsRemovedMemberAndThenLostQuorum() throws Exception {
        CLUSTER.getLocalCluster().killNodes(List.of("north-3"));
        awaitCondition("the removal of north-3 needs --force")
                .untilAsserted(() -> assertThat(CLUSTER.runCustody("node", "remove", "north-3", "--yes")
                                .assertExitCode(ExitCode.REFUSED)
                                .stderr())
                        .contains("2 of the 3 zookeeper_members serve"));
        awaitCondition("north-3 is removed")
                .until(() -> CLUSTER.runCustody("node", "remove", "north-3", "--yes", "--force")
                                .exitCode()
                        == 0);
        awaitCondition("status reports the missing member")
                .untilAsserted(() -> assertThat(CLUSTER.runCustody("status").stdout())
                        .containsPattern("north +3/3 +2/3 ")
                        .contains("north-3 is unreachable; one more failure ends the quorum"));

        CLUSTER.getLocalCluster().pauseNode("north-2");
        awaitCondition("node list reports the lost quorum").untilAsserted(() -> {
            CommandOutput nodes = CLUSTER.runCustody("node", "list", "--region=north");
            assertThat(nodes.stdout()).containsPattern("north-2 .* down ").doesNotContain("controller");
            assertThat(nodes.stderr()).containsPattern("without a ZooKeeper quorum, .* \\d+s old");
        });
        JsonNode regions = CLUSTER.runCustodyJson("status").required("regions");
        assertThat(regions.requiredAt("/north/ensemble/cache_age_seconds").asDouble())
                .isGreaterThan(1);
        assertThat(regions.requiredAt("/south/ensemble/cache_age_seconds").isNull())
                .isTrue();
        assertThat(probes.scrapeMetrics(
                        CLUSTER.getLocalCluster().listNodes(NORTH).getFirst()))
                .anyMatch(line -> line.matches("custody_region_zookeeper_members.*\"unreachable\"} 2.0"))
                .anyMatch(line -> line.matches("custody_region_nodes.*\"unknown\"} 1.0"));

        CLUSTER.getLocalCluster().resumeNode("north-2");
        awaitCondition("the quorum is back")
                .untilAsserted(
                        () -> assertThat(CLUSTER.runCustody("status").stdout()).containsPattern("north +3/3 +2/3 "));
    }
}
