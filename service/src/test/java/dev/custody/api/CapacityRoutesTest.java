package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.CapacityReport;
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
    void extrapolatesTheLastWeekAndKeepsStoppedNodes() {
        UsageHistory history =
                UsageHistory.EMPTY.addSample(List.of(createNode("a", true, 90_000), createNode("b", true, 0)), 0);
        for (int hour = 100; hour <= 300; hour++) {
            history = history.addSample(
                    List.of(createNode("a", true, 100L * hour), createNode("b", hour < 200, 6_000)),
                    hour * HOUR_MILLIS);
        }

        assertThat(CapacityRoutes.describeHistory("north", history))
                .isEqualTo(new CapacityReport(
                        "north",
                        36_000,
                        164_000,
                        Duration.ofDays(7).toSeconds(),
                        2_400L,
                        164_000 / 2_400.0,
                        "a",
                        30.0));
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
        UsageHistory history = UsageHistory.EMPTY
                .addSample(List.of(createNode("a", true, 1_000)), 0)
                .addSample(
                        List.of(createNode("a", true, laterBytes)),
                        Duration.ofMinutes(laterMinutes).toMillis());

        assertThat(CapacityRoutes.describeHistory("north", history))
                .extracting(CapacityReport::growthBytesPerDay, CapacityReport::daysLeft)
                .containsExactly(expectedGrowthBytes, null);
    }

    private static NodeStatus createNode(String name, boolean isLive, long usedBytes) {
        return new NodeStatus(
                name,
                null,
                isLive,
                true,
                false,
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
