package dev.custody.group.io;

import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.WriteRestriction;
import dev.custody.runtime.CoalescedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a disk's consecutive small writes share one log entry. It submits the writes of a loop turn to the admission queue
 * together, so that the first finds the others. No write waits for one that has not arrived.
 */
final class WriteCombiner {
    /** Limits how far one entry can overdraw the group's rate. A larger one saves no more. */
    static final int MAX_COMBINED_BYTES = 256 << 10;

    private final PrimaryContext context;
    private final LagControl lag;
    private final RateLimiter rateLimiter;
    private final CoalescedTask submitTask;
    private List<QueuedWrite> unsubmittedWrites = new ArrayList<>();
    private @Nullable QueuedWrite lastWrite;

    WriteCombiner(PrimaryContext context, LagControl lag, RateLimiter rateLimiter) {
        this.context = context;
        this.lag = lag;
        this.rateLimiter = rateLimiter;
        submitTask = new CoalescedTask(context.getLoop(), this::submitWrites);
    }

    void addWrite(QueuedWrite write) {
        if (lastWrite != null) {
            lastWrite.setSuccessor(write);
        }
        lastWrite = write;
        unsubmittedWrites.add(write);
        submitTask.scheduleRun();
    }

    /** Returns the admitted write {@code first}, followed by the waiting writes that may join its entry. */
    List<QueuedWrite> collectWrites(QueuedWrite first, Predicate<GroupRequest.Write> isValid) {
        QueuedWrite next = first.findSuccessor();
        if (next == null || !isSmallAlignedWrite(first) || needsSeparateAdmission()) {
            return List.of(first);
        }
        List<QueuedWrite> writes = new ArrayList<>(List.of(first));
        long remainingBytes = Math.min(MAX_COMBINED_BYTES, context.getLog().getMinAvailableBytes())
                - first.getRequest().length();
        while (next != null
                && isSmallAlignedWrite(next)
                && next.getRequest().length() <= remainingBytes
                && continuesWrites(writes, next.getRequest())
                && isValid.test(next.getRequest())) {
            writes.add(next);
            remainingBytes -= next.getRequest().length();
            next = next.findSuccessor();
        }
        return writes;
    }

    /** Returns whether a later write could have to wait although the first is admitted. */
    private boolean needsSeparateAdmission() {
        return context.getCommitted().getOrigin() != null
                || rateLimiter.hasLimits()
                || lag.computeRestriction() != WriteRestriction.NONE;
    }

    /** A larger one has {@code blocks} instead of {@code data}. */
    private static boolean isSmallAlignedWrite(QueuedWrite write) {
        return write.getRequest().data() != null && write.getCall().prefetch() == null;
    }

    /** The extents of an entry must not overlap. */
    private static boolean continuesWrites(List<QueuedWrite> writes, GroupRequest.Write next) {
        for (QueuedWrite write : writes) {
            GroupRequest.Write earlier = write.getRequest();
            if (earlier.offset() < next.offset() + next.length()
                    && next.offset() < earlier.offset() + earlier.length()) {
                return false;
            }
        }
        GroupRequest.Write last = writes.getLast().getRequest();
        return next.attachment().equals(last.attachment())
                && next.sessionId() == last.sessionId()
                && next.sequence() == last.sequence() + 1;
    }

    private void submitWrites() {
        List<QueuedWrite> writes = unsubmittedWrites;
        unsubmittedWrites = new ArrayList<>();
        writes.forEach(context.getWriteQueue()::submitWrite);
    }
}
