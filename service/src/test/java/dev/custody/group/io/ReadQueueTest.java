package dev.custody.group.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadQueueTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final ReadQueue queue = new ReadQueue(new SimulatedEventLoop(scheduler));
    private final List<String> startedCallers = new ArrayList<>();
    private final List<String> refusedCallers = new ArrayList<>();
    private final List<ReadQueue.Reservation> reservations = new ArrayList<>();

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
    void refusesAReadThatWaitedOverFiveSeconds() {
        submitReads(32, "a", "a");
        scheduler.runFor(Duration.ofSeconds(6));

        releaseFirstReservation();

        assertThat(startedCallers).containsExactly("a");
        assertThat(refusedCallers).containsExactly("a");
    }

    private void submitReads(int mebibytes, String... callerNames) {
        for (String name : callerNames) {
            queue.submitRead(
                    name,
                    mebibytes << 20,
                    reservation -> {
                        startedCallers.add(name);
                        reservations.add(reservation);
                    },
                    () -> refusedCallers.add(name));
        }
        scheduler.runFor(Duration.ofMillis(10));
    }

    private void releaseFirstReservation() {
        reservations.getFirst().releaseBytes();
        scheduler.runFor(Duration.ofMillis(10));
    }
}
