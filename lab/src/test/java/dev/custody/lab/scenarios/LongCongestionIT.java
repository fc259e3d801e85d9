package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.scenarios.Scenario.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupView;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.model.GroupSpec;
import dev.custody.model.Protection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The memory bound of report 9 in docs/internals/field-reports.md. Whatever the duration, the backlog grows to twice the heap. */
@EnabledIfSystemProperty(named = "scenarios.congestion.seconds", matches = "[0-9]+")
class LongCongestionIT {
    private static final List<String> GROUP_NAMES = List.of("orders");
    private static final int HEAP_MEBIBYTES = 256;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withNodeJvmOptions(
            List.of("-Xmx" + HEAP_MEBIBYTES + "m", "-XX:+ExitOnOutOfMemoryError")));

    private final Scenario scenario = new Scenario(cluster);

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void keepsRunningWhileBacklogOutgrowsHeap() throws IOException {
        long durationSeconds = Long.getLong("scenarios.congestion.seconds");
        GroupModel group = scenario.createMirroredGroup(GROUP_NAMES.getFirst());
        scenario.takeOver(SOUTH, List.of(group));
        scenario.applyGroups(
                SOUTH,
                List.of(new GroupFile.Group(
                        group.getName(),
                        NORTH,
                        null,
                        null,
                        GroupSpec.RpoPolicy.REPORT,
                        null,
                        List.of(GroupModel.defineServer("1GiB")))));
        scenario.limitLink((long) HEAP_MEBIBYTES * MIB / durationSeconds / 2);
        scenario.standDown(NORTH, List.of(group));
        var initialTerms = scenario.listTerms();

        int writeCount = HEAP_MEBIBYTES * 5 / 2;
        try (var load = new WriteLoad(
                SOUTH, List.of(group), MIB, Duration.ofSeconds(durationSeconds).dividedBy(writeCount))) {
            while (load.getAcknowledgedCount() < writeCount) {
                load.waitForWrites();
            }
        }

        GroupView.Status status = scenario.readStatus(SOUTH, group.getName());
        assertThat(status.protection()).isEqualTo(Protection.CATCHING_UP);
        assertThat(status.divergedBytes()).isGreaterThanOrEqualTo(2L * HEAP_MEBIBYTES * MIB);
        scenario.restoreLinkRate();
        scenario.waitUntilMirrored(SOUTH, GROUP_NAMES);
        for (String region : LocalCluster.REGIONS) {
            scenario.waitUntilReplicated(region, GROUP_NAMES);
        }
        assertThat(scenario.listTerms()).isEqualTo(initialTerms);
        scenario.assertConverged(SOUTH, List.of(group));
    }
}
