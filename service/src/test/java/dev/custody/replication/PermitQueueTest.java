package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of 4 GiB has the only ordinary permit. */
class PermitQueueTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final PermitQueue queue = new PermitQueue(new SimulatedEventLoop(scheduler), 1);
    private final Map<String, CopyPriority> priorities = new HashMap<>();
    private final Map<String, PermitQueue.Permit> permits = new HashMap<>();
    private final List<String> startedNames = new ArrayList<>();

    @BeforeEach
    void startFirstCopy() {
        requestPermit("first", 2, 4096);
    }

    @Test
    void startsSmallestWaitingCopyFirst() {
        requestPermit("large", 2, 9000);
        requestPermit("move", 3, 3000);
        requestPermit("medium", 2, 5000);

        for (int count = 0; count < 3; count++) {
            permits.get(startedNames.getLast()).release();
            scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(startedNames).containsExactly("first", "medium", "large", "move");
    }

    @Test
    void reservesPermitsForSmallCopyAndForGroupThatCannotWrite() {
        requestPermit("small", 2, 64);
        requestPermit("second small", 2, 64);
        requestPermit("stalled", 1, 9000);
        requestPermit("second stalled", 1, 9000);

        assertThat(startedNames).containsExactly("first", "small", "stalled");
    }

    @Test
    void startsWaitingCopyOnceItsGroupLosesAnotherReplica() {
        requestPermit("large", 2, 9000);
        assertThat(startedNames).containsExactly("first");

        priorities.put("large", new CopyPriority(1, 9000L << 20, false));
        queue.reviewPriorities();
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(startedNames).containsExactly("first", "large");
    }

    @Test
    void startsPacedCopiesAtOnceAndThenOnlyThoseOfGroupsThatCannotWrite() {
        for (String name : List.of("paced", "second paced", "third paced")) {
            requestPermit(name, new CopyPriority(2, 9000L << 20, true));
        }
        requestPermit("small", 2, 64);
        requestPermit("stalled", 1, 9000);

        assertThat(startedNames).containsExactly("first", "paced", "second paced", "third paced", "stalled");
    }

    private void requestPermit(String name, int replicaCount, long mebibytes) {
        requestPermit(name, new CopyPriority(replicaCount, mebibytes << 20, false));
    }

    private void requestPermit(String name, CopyPriority priority) {
        priorities.put(name, priority);
        permits.put(name, queue.requestPermit(() -> priorities.get(name), () -> startedNames.add(name)));
        scheduler.runFor(Duration.ofSeconds(1));
    }
}
