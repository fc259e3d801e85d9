package dev.custody.group.primary;

import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds one primary's block writes, in their order, until they can be logged. The time of all that wait counts toward
 * the reason of the first. {@link WriteAdmission} retries that one.
 */
public final class AdmissionQueue {
    public interface Write {
        /** Logs or refuses the write and returns null, or returns why it must be tried again. */
        @Nullable
        WaitReason tryRun();
    }

    private final WriteAdmission admission;
    private final WaitMeter meter;
    private final Queue<Write> waitingWrites = new ArrayDeque<>(0);
    private @Nullable WaitReason waitReason;
    private boolean closed;

    AdmissionQueue(WriteAdmission admission, WaitMeter meter) {
        this.admission = admission;
        this.meter = meter;
    }

    /** Tries {@code write} inside this call if no other is waiting. */
    public void submitWrite(Write write) {
        if (closed) {
            return;
        }
        if (waitingWrites.isEmpty()) {
            waitReason = write.tryRun();
            if (waitReason == null) {
                return;
            }
        }
        waitingWrites.add(write);
        meter.recordState(waitReason, waitingWrites.size());
        admission.addWaitingQueue(this);
    }

    /** If the first write waits for {@code endedReason}, retries it before the next poll, but not inside this call. */
    public void scheduleRetry(WaitReason endedReason) {
        if (waitReason == endedReason) {
            admission.scheduleRetry();
        }
    }

    boolean hasWaitingWrites() {
        return !waitingWrites.isEmpty();
    }

    /** Returns whether a write left the queue. */
    boolean admitNextWrite() {
        if (!hasWaitingWrites()) {
            return false;
        }
        waitReason = waitingWrites.element().tryRun();
        if (waitReason == null) {
            waitingWrites.poll();
        }
        meter.recordState(waitReason, waitingWrites.size());
        return waitReason == null;
    }

    /** Drops the waiting writes and all later ones. Their callers resend them to the next primary. */
    void close() {
        closed = true;
        waitingWrites.clear();
    }
}
