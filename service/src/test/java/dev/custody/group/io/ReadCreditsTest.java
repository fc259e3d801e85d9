package dev.custody.group.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Names;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadCreditsTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final ReadCredits queue = new ReadCredits(new SimulatedEventLoop(scheduler));
    private final List<String> startedCallers = new ArrayList<>();

    private final List<Runnable> reservations = new ArrayList<>();

    @Test
    void servesOtherCallersBesideAStalledOne() {
        submitReads(32, "a", "a", "a", "a", "b");

        assertThat(startedCallers).containsExactly("a", "b");
    }

    @Test
    void servesCallersRoundRobinAtTheShardLimit() {
        submitReads(32, "a", "b", "c");
        submitReads(16, "d");
        submitReads(32, "e");
        submitReads(8, "f", "f", "g");
        assertThat(startedCallers).containsExactly("a", "b", "c", "d");

        releaseFirstReservation();
        releaseFirstReservation();

        assertThat(startedCallers).containsExactly("a", "b", "c", "d", "e", "f", "g");
    }

    @Test
    void startsAReadHoweverLongItHasWaited() {
        submitReads(32, "a", "a");
        scheduler.runFor(Duration.ofMinutes(1));

        releaseFirstReservation();

        assertThat(startedCallers).containsExactly("a", "a");
    }

    private void submitReads(int mebibytes, String... callerNames) {
        for (String name : callerNames) {
            queue.submitRead(
                    name,
                    new Flow(TrafficClass.FOREGROUND, Names.deriveGroupId(name)),
                    mebibytes << 20,
                    reservation -> {
                        startedCallers.add(name);
                        reservations.add(reservation);
                    });
        }
        scheduler.runFor(Duration.ofMillis(10));
    }

    private void releaseFirstReservation() {
        reservations.getFirst().run();
        scheduler.runFor(Duration.ofMillis(10));
    }
}
