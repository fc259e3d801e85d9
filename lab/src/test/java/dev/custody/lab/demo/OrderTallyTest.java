package dev.custody.lab.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.lab.demo.OrderTally.RegionTally;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OrderTallyTest {
    private static final Set<String> SURVIVING_ORDERS = Set.of("north-1", "north-2", "unacknowledged-1");

    @Test
    void passesWhenEveryOrderIsOnDiskOrInBackup() {
        OrderTally tally = createTally(Set.of("north-1", "south-1", "south-2"));

        assertThat(tally.regions())
                .containsExactly(new RegionTally("north", 2, 2, 0, 0), new RegionTally("south", 2, 0, 2, 0));
        assertThat(tally.getExitCode()).isEqualTo(ExitCode.DONE);
        assertThat(tally.formatTally()).endsWith("PASS: all 4 acknowledged orders were found.");
    }

    @Test
    void failsWhenOneOrderIsMissingEvenIfCountsMatch() {
        OrderTally tally = createTally(Set.of("north-1", "south-1", "unacknowledged-2"));

        assertThat(tally.regions()).contains(new RegionTally("south", 2, 0, 1, 1));
        assertThat(tally.getExitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(tally.formatTally()).endsWith("FAIL: 1 of 4 acknowledged orders are missing.");
    }

    private static OrderTally createTally(Set<String> backupOrders) {
        return new OrderTally(List.of(
                RegionTally.countOrders("north", List.of("north-1", "north-2"), SURVIVING_ORDERS, backupOrders),
                RegionTally.countOrders("south", List.of("south-1", "south-2"), SURVIVING_ORDERS, backupOrders)));
    }
}
