package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.SuspensionReason;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All of the standby's nodes stall, or have slow disks, while a client writes. */
final class SlowStandbyTest {
    private final PairFixture pair = new PairFixture();
    private final TimedWriter writer = new TimedWriter(pair.scheduler, pair.north);
    private final List<SimulatedEventLoop> loops = pair.south.region().listNodes().stream()
            .map(node -> node.getProcess().loop())
            .toList();

    @Test
    void slowDisksBeginNoSuspension() {
        setSyncDuration(Duration.ofSeconds(5));

        assertKeepsRpo();
    }

    @ParameterizedTest
    @CsvSource({"4, 10", "4, 10000", "70, 10000"})
    void suspensionEndsAfterAStallOfAllNodes(int stallSeconds, int syncMillis) {
        setSyncDuration(Duration.ofMillis(syncMillis));
        pair.scheduler.runFor(Duration.ofSeconds(60));
        loops.forEach(SimulatedEventLoop::pause);
        pair.scheduler.runFor(Duration.ofSeconds(stallSeconds));
        loops.forEach(SimulatedEventLoop::resume);

        pair.scheduler.runFor(Duration.ofSeconds(90));

        assertKeepsRpo();
    }

    /** Every node reports a hung disk, so the standby has no quorum. */
    @Test
    void hungDisksCountAsACutUntilTheyAnswer() {
        setSyncDuration(Duration.ofSeconds(30));
        pair.scheduler.runFor(Duration.ofSeconds(150));
        long startMillis = pair.scheduler.getTimeMillis();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isEqualTo(SuspensionReason.CUT);
        assertThat(writer.measureLongestGapMillis(startMillis)).isLessThan(1_000);

        setSyncDuration(Duration.ofMillis(10));
        pair.scheduler.runFor(Duration.ofSeconds(90));

        assertKeepsRpo();
    }

    /** The delay applies both before the work and before its callback. */
    private void setSyncDuration(Duration duration) {
        loops.forEach(loop -> loop.setFixedBackgroundDelay(duration.dividedBy(2)));
    }

    private void assertKeepsRpo() {
        for (int index = 0; index < 30; index++) {
            var status = pair.north.awaitStatus(GROUP_NAME);
            assertThat(status.rpoSuspension()).isNull();
            assertThat(status.lagSeconds()).isLessThanOrEqualTo(60);
            pair.scheduler.runFor(Duration.ofSeconds(3));
        }
    }
}
