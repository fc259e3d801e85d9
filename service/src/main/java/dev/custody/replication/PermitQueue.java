package dev.custody.replication;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Limits how many activities run at once, and starts the others in order of arrival. */
final class PermitQueue {
    /** A position in the queue or, once granted, a permit. */
    final class Permit {
        private final Runnable onGranted;
        private boolean granted;

        private Permit(Runnable onGranted) {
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
                grantTask.scheduleRun();
            }
        }
    }

    private final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    private final CoalescedTask grantTask;
    private int availableCount;

    PermitQueue(EventLoop loop, int permitCount) {
        availableCount = permitCount;
        grantTask = new CoalescedTask(loop, this::grantPermits);
    }

    /** {@code onGranted} never runs inside this call. */
    Permit requestPermit(Runnable onGranted) {
        var permit = new Permit(onGranted);
        waiting.add(permit);
        grantTask.scheduleRun();
        return permit;
    }

    private void grantPermits() {
        while (availableCount > 0 && !waiting.isEmpty()) {
            Permit permit = waiting.removeFirst();
            availableCount--;
            permit.granted = true;
            permit.onGranted.run();
        }
    }
}
