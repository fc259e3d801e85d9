package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.CapacityReport;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.control.NodeStatus;
import dev.custody.control.UsageHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityRoutesTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final long CAPACITY_BYTES = 100_000;

    @Test
    void extrapolatesTheLastWeekAndOmitsTheSpaceOfANodeThatIsDown() {
        UsageHistory history =
                UsageHistory.EMPTY.addSample(List.of(createNode("a", true, 90_000), createNode("b", true, 0)), 0);
        for (int hour = 100; hour < 300; hour++) {
            history = history.addSample(
                    List.of(createNode("a", true, 100L * hour), createNode("b", hour < 200, 6_000)),
                    hour * HOUR_MILLIS);
        }

        assertThat(describeCapacity(history, 300, createNode("a", true, 30_000), createNode("b", false, 6_000)))
                .isEqualTo(new CapacityReport(
                        "north",
                        30_000,
                        70_000,
                        Duration.ofDays(7).minusHours(300 - 199).toSeconds(),
                        2_400L,
                        70_000 / 2_400.0,
                        "a",
                        30.0,
                        List.of("b"),
                        List.of()));
    }

    @Test
    void doesNotCountTheRebuildOfALostNodeAsGrowth() {
        UsageHistory history = UsageHistory.EMPTY;
        for (int hour = 0; hour < 4; hour++) {
            history = history.addSample(
                    List.of(createNode("a", true, hour < 2 ? 1_000 : 7_000), createNode("b", hour < 2, 6_000)),
                    hour * HOUR_MILLIS);
        }

        assertThat(describeCapacity(history, 4, createNode("a", true, 7_000), createNode("b", false, 6_000))
                        .growthBytesPerDay())
                .isZero();
        assertThat(describeCapacity(history, 4, createNode("a", true, 1_000), createNode("b", true, 6_000))
                        .growthBytesPerDay())
                .isZero();
    }

    @Test
    void omitsTheFreeSpaceOfADrainingNode() {
        assertThat(describeCapacity(
                        UsageHistory.EMPTY, 0, createNode("a", true, 30_000), createNode("b", true, true, 6_000)))
                .extracting(CapacityReport::usedBytes, CapacityReport::freeBytes, CapacityReport::drainingNodes)
                .containsExactly(36_000L, 70_000L, List.of("b"));
    }

    @Test
    void countsNeitherAnAddedNorARemovedNodeAsGrowth() {
        NodeStatus first = createNode("a", true, 1_000);
        NodeStatus second = createNode("b", true, 50_000);
        UsageHistory history = UsageHistory.EMPTY.addSample(List.of(first), 0).addSample(List.of(first), HOUR_MILLIS);

        assertThat(describeCapacity(history, 2, first, second).growthBytesPerDay())
                .isZero();
        assertThat(describeCapacity(history.addSample(List.of(first, second), 2 * HOUR_MILLIS), 3, first)
                        .growthBytesPerDay())
                .isNull();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # laterMinutes, laterBytes, expectedGrowthBytes
        59,  2000,
        -90, 2000,
        60,  1000, 0
        60,  999,  -24
        """)
    void givesNoDaysWithoutGrowth(long laterMinutes, long laterBytes, Long expectedGrowthBytes) {
        UsageHistory history = UsageHistory.EMPTY.addSample(List.of(createNode("a", true, 1_000)), 0);

        assertThat(CapacityRoutes.describeCapacity(
                        "north",
                        history,
                        List.of(createNode("a", true, laterBytes)),
                        NodeStatus::live,
                        Duration.ofMinutes(laterMinutes).toMillis()))
                .extracting(CapacityReport::growthBytesPerDay, CapacityReport::daysLeft)
                .containsExactly(expectedGrowthBytes, null);
    }

    @ParameterizedTest
    @CsvSource({"SERVING, true", "ELECTING, true", "UNREACHABLE, false"})
    void probesAMemberWhoseSessionHasNotExpired(EnsembleHealth.MemberState state, boolean isExpectedToRun) {
        var ensemble = new EnsembleHealth(null, List.of(new EnsembleHealth.Member("b", state)));

        assertThat(CapacityRoutes.isRunning(createNode("b", true, 0), ensemble, "a"))
                .isEqualTo(isExpectedToRun);
    }

    private static CapacityReport describeCapacity(UsageHistory history, int hour, NodeStatus... nodes) {
        return CapacityRoutes.describeCapacity("north", history, List.of(nodes), NodeStatus::live, hour * HOUR_MILLIS);
    }

    private static NodeStatus createNode(String name, boolean isLive, long usedBytes) {
        return createNode(name, isLive, false, usedBytes);
    }

    private static NodeStatus createNode(String name, boolean isLive, boolean isDraining, long usedBytes) {
        return new NodeStatus(
                name,
                null,
                isLive,
                true,
                isDraining,
                null,
                "",
                "",
                "",
                "",
                CAPACITY_BYTES,
                isLive ? CAPACITY_BYTES - usedBytes : 0,
                0,
                0,
                null,
                false,
                null,
                false);
    }
}
