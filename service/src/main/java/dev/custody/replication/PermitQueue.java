package dev.custody.replication;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits how many activities run at once, and starts the others by priority, and then in order of arrival. */
final class PermitQueue {
    /** A position in the queue or, once granted, a permit. */
    final class Permit {
        private final Supplier<CopyPriority> priority;
        private final Runnable onGranted;
        private boolean granted;
        private boolean isPaced;

        private Permit(Supplier<CopyPriority> priority, Runnable onGranted) {
            this.priority = priority;
            this.onGranted = onGranted;
        }

        boolean isGranted() {
            return granted;
        }

        /** Returns the permit or leaves the queue. Idempotent. */
        void release() {
            waiting.remove(this);
            if (granted) {
                granted = false;
                availableCount++;
                pacedCount -= isPaced ? 1 : 0;
                grantTask.scheduleRun();
            }
        }
    }

    private final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    private final CoalescedTask grantTask;
    private int availableCount;
    private int pacedCount;

    PermitQueue(EventLoop loop, int permitCount) {
        availableCount = permitCount;
        grantTask = new CoalescedTask(loop, this::grantPermits);
    }

    /** {@code onGranted} never runs inside this call. */
    Permit requestPermit(Runnable onGranted) {
        return requestPermit(() -> CopyPriority.NONE, onGranted);
    }

    /** Call {@link #reviewPriorities} when the result of {@code priority} may have changed. */
    Permit requestPermit(Supplier<CopyPriority> priority, Runnable onGranted) {
        var permit = new Permit(priority, onGranted);
        waiting.add(permit);
        grantTask.scheduleRun();
        return permit;
    }

    void reviewPriorities() {
        grantTask.scheduleRun();
    }

    private @Nullable Permit findNextPermit() {
        return waiting.stream()
                .filter(permit -> availableCount + permit.priority.get().countExtraPermits(pacedCount) > 0)
                .min(Comparator.comparing(permit -> permit.priority.get()))
                .orElse(null);
    }

    private void grantPermits() {
        for (Permit permit = findNextPermit(); permit != null; permit = findNextPermit()) {
            waiting.remove(permit);
            availableCount--;
            permit.isPaced = permit.priority.get().isPaced();
            pacedCount += permit.isPaced ? 1 : 0;
            permit.granted = true;
            permit.onGranted.run();
        }
    }
}
