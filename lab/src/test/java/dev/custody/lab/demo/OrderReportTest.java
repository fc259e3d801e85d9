package dev.custody.lab.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.lab.demo.OrderReport.RegionCounts;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OrderReportTest {
    private static final Set<String> SURVIVING_ORDERS = Set.of("north-1", "north-2", "unacknowledged-1");

    @Test
    void passesWhenEveryOrderIsOnDiskOrInBackup() {
        OrderReport report = createReport(Set.of("north-1", "south-1", "south-2"));

        assertThat(report.regions())
                .containsExactly(new RegionCounts("north", 2, 2, 0, 0), new RegionCounts("south", 2, 0, 2, 0));
        assertThat(report.getExitCode()).isEqualTo(ExitCode.DONE);
        assertThat(report.formatText()).endsWith("PASS: all 4 acknowledged orders were found.");
    }

    @Test
    void failsWhenOneOrderIsMissingEvenIfCountsMatch() {
        OrderReport report = createReport(Set.of("north-1", "south-1", "unacknowledged-2"));

        assertThat(report.regions()).contains(new RegionCounts("south", 2, 0, 1, 1));
        assertThat(report.getExitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(report.formatText()).endsWith("FAIL: 1 of 4 acknowledged orders are missing.");
    }

    private static OrderReport createReport(Set<String> backupOrders) {
        return new OrderReport(List.of(
                RegionCounts.countOrders("north", List.of("north-1", "north-2"), SURVIVING_ORDERS, backupOrders),
                RegionCounts.countOrders("south", List.of("south-1", "south-2"), SURVIVING_ORDERS, backupOrders)));
    }
}
