package dev.custody.storage.file;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.DutyCycle;
import dev.custody.storage.CorruptDataException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;

/**
 * Disposes of the files that no durable state, job or read needs. Freeing blocks can occupy a disk for as long as writing
 * them did, so a large file is truncated in steps.
 */
public final class GarbageFiles {
    private static final long STEP_BYTES = 8 << 20;

    /** Deleting a file costs at least as much as freeing this many bytes. */
    private static final long MIN_COST_BYTES = 32 << 10;

    private static final DutyCycle DUTY_CYCLE = new DutyCycle(25, 100);

    public enum Policy {
        /** Space is short. */
        DELETE_AT_ONCE,
        DELETE_SLOWLY
    }

    private final EventLoop loop;
    private final Volume volume;
    private final SpaceMonitor space;
    private final List<String> addedNames = new ArrayList<>();
    private Policy policy = Policy.DELETE_AT_ONCE;
    private boolean running;

    /** One background step at a time uses this; the event loop does so only between steps. */
    private final Queue<String> remainingNames = new ArrayDeque<>();

    GarbageFiles(EventLoop loop, Volume volume, SpaceMonitor space) {
        this.space = space;
        this.loop = loop;
        this.volume = volume;
    }

    void addFiles(Collection<String> names) {
        addedNames.addAll(names);
        if (!running) {
            runNextStep();
        }
    }

    void setPolicy(Policy newPolicy) {
        policy = newPolicy;
    }

    private void runNextStep() {
        running = !addedNames.isEmpty() || !remainingNames.isEmpty();
        if (!running) {
            return;
        }
        List<String> newNames = List.copyOf(addedNames);
        addedNames.clear();
        Policy stepPolicy = policy;
        long startMillis = loop.getMonotonicMillis();
        loop.runInBackground(() -> disposeFiles(newNames, stepPolicy), hasRemainingFiles -> {
            long pauseMillis = DUTY_CYCLE.computePauseMillis(loop.getMonotonicMillis() - startMillis);
            if (hasRemainingFiles) {
                loop.schedule(Duration.ofMillis(pauseMillis), this::runNextStep);
            } else {
                runNextStep();
            }
        });
    }

    /** Returns whether files remain for another step. */
    private boolean disposeFiles(List<String> newNames, Policy stepPolicy) {
        remainingNames.addAll(newNames);
        freeBytes(stepPolicy == Policy.DELETE_AT_ONCE ? Long.MAX_VALUE : STEP_BYTES);
        return !remainingNames.isEmpty();
    }

    private void freeBytes(long maxBytes) {
        for (long budgetBytes = maxBytes; budgetBytes > 0 && !remainingNames.isEmpty(); ) {
            String name = remainingNames.element();
            long sizeBytes = measureFile(name);
            // The size of a sparse file says nothing about its blocks, and would take thousands of steps.
            if (sizeBytes > budgetBytes && !FileKind.isSparse(name)) {
                // Truncation inside a page reads that page, which may be unreadable.
                volume.truncateFile(name, (sizeBytes - budgetBytes) & -Volume.UNCACHED_ALIGNMENT_BYTES);
            } else {
                volume.deleteFile(remainingNames.remove());
            }
            space.recordDeletion(name);
            budgetBytes -= Math.max(sizeBytes, MIN_COST_BYTES);
        }
    }

    /** The files of a damaged replica may be missing. */
    private long measureFile(String name) {
        try {
            return volume.getFileSize(name);
        } catch (CorruptDataException _) {
            return 0;
        }
    }
}
