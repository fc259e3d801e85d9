package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.Protection;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The primary of a group with an RPO of 60 s pauses for 61 s at each read of the clock while it builds a status. */
class PausedStatusTest {
    @Test
    void protectedStatusHasAgeWithinRpo() {
        int protectedCount = 0;
        boolean hasPaused = true;
        for (int pauseIndex = 0; hasPaused; pauseIndex++) {
            var pair = new PairFixture();
            pair.cutLink();
            pair.writeBytes(pair.north, 4096);
            SimulatedEventLoop loop = pair.findPrimary(pair.north).getProcess().loop();
            var remainingReadCount = new AtomicInteger(pauseIndex);
            loop.setClockReadListener(() -> {
                if (isBuildingStatus() && remainingReadCount.getAndDecrement() == 0) {
                    loop.skipTime(Duration.ofSeconds(61));
                }
            });

            Status status = pair.north.awaitStatus(GROUP_NAME);

            hasPaused = remainingReadCount.get() < 0;
            if (status.protection() == Protection.PROTECTED) {
                protectedCount++;
                assertThat(status.ageSeconds()).as("pauseIndex=%d", pauseIndex).isStrictlyBetween(0.0, 60.0);
            }
        }
        assertThat(protectedCount).isGreaterThan(1);
    }

    private static boolean isBuildingStatus() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".GroupDescriber")));
    }
}
