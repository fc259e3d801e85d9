package dev.custody.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DeferredTasksTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final DeferredTasks tasks = new DeferredTasks(loop);
    private final List<String> events = new ArrayList<>();

    @Test
    void runsTasksOfOnePriorityInOrderAndNeverInsideTheCall() {
        List<String> names = IntStream.range(0, 100).mapToObj(String::valueOf).toList();
        names.forEach(name -> tasks.addTask(Priority.LOW, () -> events.add(name)));
        assertThat(events).isEmpty();

        scheduler.runFor(Duration.ofMillis(1));

        assertThat(events).isEqualTo(names);
    }

    @Test
    void prefersHighPriorityButRunsOneLowPriorityTaskInEachTurn() {
        addTasks(Priority.LOW, 3);
        addTasks(Priority.HIGH, 10);

        scheduler.runFor(Duration.ofMillis(1));

        assertThat(String.join("", events)).isEqualTo("HHHHL" + "HHHHL" + "HHL");
    }

    @Test
    void givesLowPriorityAShareOfALateTurn() {
        loop.pause();
        addTasks(Priority.LOW, 4);
        addTasks(Priority.HIGH, 16);
        scheduler.runFor(Duration.ofMillis(8));
        loop.resume();

        scheduler.runFor(Duration.ofMillis(1));

        assertThat(String.join("", events)).isEqualTo("H".repeat(12) + "LLL" + "HHHHL");
    }

    @Test
    void runsATaskThatADeferredTaskAdds() {
        tasks.addTask(Priority.LOW, () -> addTasks(Priority.HIGH, 1));

        scheduler.runFor(Duration.ofMillis(1));

        assertThat(events).containsExactly("H");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # queuedCount, waitMillis, expectedCount
            100,   0,    4
            100,   10,   14
            100,   1000, 32
            20004, 0,    4
            20100, 0,    100
            """)
    void letsAQueuedTaskOvertakeAllButOneTurn(int queuedCount, long waitMillis, int expectedCount) {
        loop.pause();
        tasks.addTask(Priority.LOW, () -> {
            events.add("L");
            loop.execute(() -> events.add("write"));
        });
        addTasks(Priority.LOW, queuedCount - 1);
        scheduler.runFor(Duration.ofMillis(waitMillis));
        loop.resume();

        scheduler.runFor(Duration.ofMillis(1));

        assertThat(events).hasSize(queuedCount + 1);
        assertThat(events.indexOf("write")).isEqualTo(expectedCount);
    }

    private void addTasks(Priority priority, int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            tasks.addTask(priority, () -> events.add(priority.name().substring(0, 1)));
        }
    }
}
