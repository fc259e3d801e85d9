package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.List;

/** Copies a machine's memory as QEMU does: at the end, it pauses the source and waits for its requests. */
final class SimulatedTransfer {
    private static final Duration MAX_COPY_DURATION = Duration.ofSeconds(3);

    final long migrationIndex;
    private final Scheduler scheduler;
    private final List<RecordAppender> target;
    private List<RecordAppender> source = List.of();
    private boolean isComplete;
    private boolean isAborted;
    private boolean hasMachineResumed;

    SimulatedTransfer(Scheduler scheduler, long migrationIndex, List<RecordAppender> target) {
        this.scheduler = scheduler;
        this.migrationIndex = migrationIndex;
        this.target = target;
        target.forEach(appender -> appender.setPaused(true));
    }

    void startSending(List<RecordAppender> sourceAppenders, boolean fails) {
        source = sourceAppenders;
        scheduler.schedule(
                scheduler.drawDuration(Duration.ZERO, MAX_COPY_DURATION),
                fails ? this::abortTransfer : this::finishTransfer);
    }

    boolean isComplete() {
        if (isAborted) {
            throw new IllegalArgumentException("the transfer has failed");
        }
        return isComplete;
    }

    void abortTransfer() {
        if (!isComplete && !isAborted) {
            isAborted = true;
            source.forEach(appender -> appender.setPaused(false));
        }
    }

    void resumeMachine(List<RecordAppender> machine) {
        assertThat(hasMachineResumed).as("the other machine has resumed").isFalse();
        assertThat(isComplete || !machine.equals(target))
                .as("the machine has all its memory")
                .isTrue();
        hasMachineResumed = true;
        abortTransfer();
        machine.forEach(appender -> appender.setPaused(false));
    }

    private void finishTransfer() {
        if (isAborted) {
            return;
        }
        source.forEach(appender -> appender.setPaused(true));
        if (source.stream().anyMatch(RecordAppender::hasPendingRequest)) {
            scheduler.schedule(Duration.ofMillis(10), this::finishTransfer);
            return;
        }
        for (int diskIndex = 0; diskIndex < source.size(); diskIndex++) {
            source.get(diskIndex).copyMemoryTo(target.get(diskIndex));
        }
        isComplete = true;
    }
}
