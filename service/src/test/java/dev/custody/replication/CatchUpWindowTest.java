package dev.custody.replication;

import static dev.custody.runtime.flow.FollowerWindow.MIN_WINDOW_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CatchUpWindowTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final CatchUpWindow window = new CatchUpWindow(new SimulatedEventLoop(scheduler));

    @BeforeEach
    void limitQueue() {
        window.setMaxQueueMillis(500L);
    }

    @Test
    void keepsHalfOfTheBytesInFlightBesideWriters() {
        window.addEntries(1 << 20, 1 << 20);

        assertThat(window.hasRoom(2 << 20)).isFalse();
        assertThat(window.hasRoom(3 << 20)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"10, 0, true", "900, 900, true", "1000, 0, false"})
    void growsUnlessTheNetworkDelaysTheCredit(long delayMillis, long syncMillis, boolean expectsGrowth) {
        window.addEntries(MIN_WINDOW_BYTES, MIN_WINDOW_BYTES);
        scheduler.runFor(Duration.ofMillis(delayMillis));
        window.recordSync(syncMillis);
        window.recordCredit(MIN_WINDOW_BYTES);

        window.addEntries(2 * MIN_WINDOW_BYTES, MIN_WINDOW_BYTES);

        assertThat(window.hasRoom(MIN_WINDOW_BYTES)).isEqualTo(expectsGrowth);
    }
}
