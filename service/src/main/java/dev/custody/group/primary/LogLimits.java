package dev.custody.group.primary;

import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Two limits on one group's use of the shard's log, which a light group never reaches. Its <em>debt</em> is the cost of its
 * writes that the shard's budget has not yet paid. And while other groups write too, its uncommitted bytes are bounded,
 * because each of their writes waits for the sync of those bytes.
 */
public final class LogLimits {
    static final long MAX_UNCOMMITTED_BYTES = 2 << 20;

    /** The cost of four scattered blocks. */
    static final long MAX_DEBT_BYTES = 256 << 10;

    private final WriteAdmission admission;
    private final UUID groupId;
    private final List<AdmissionQueue> queues = new ArrayList<>(2);
    private long uncommittedBytes;

    /** {@link WriteAdmission} maintains both. */
    long debtBytes;

    boolean isDebtor;

    LogLimits(WriteAdmission admission, UUID groupId) {
        this.admission = admission;
        this.groupId = groupId;
    }

    /** Returns a queue that is retried after each payment of the debt. */
    AdmissionQueue createQueue(WaitMeter meter) {
        queues.add(new AdmissionQueue(admission, meter));
        return queues.getLast();
    }

    /** Returns null if the group may log blocks now. */
    public @Nullable WaitReason findWaitReason() {
        if (!admission.allowsWrite(debtBytes)) {
            return WaitReason.STORE_BACKLOG;
        }
        return uncommittedBytes >= MAX_UNCOMMITTED_BYTES && admission.hasOtherWriter(groupId)
                ? WaitReason.UNCOMMITTED_BYTES
                : null;
    }

    /** Runs {@code write} and returns null, or returns why it must wait. */
    @Nullable
    WaitReason runIfWithinLimits(Runnable write) {
        WaitReason reason = findWaitReason();
        if (reason == null) {
            write.run();
        }
        return reason;
    }

    /** Counts a client's write; {@code byteCount} is negative for its commit. A delta has a window of its own. */
    public void addUncommittedBytes(long byteCount) {
        uncommittedBytes += byteCount;
    }

    UUID getGroupId() {
        return groupId;
    }

    /** The queues take turns, one write each. */
    void admitWaitingWrites() {
        for (boolean hasAdmitted = true; hasAdmitted && debtBytes <= MAX_DEBT_BYTES; ) {
            hasAdmitted = false;
            for (AdmissionQueue queue : queues) {
                hasAdmitted |= queue.admitNextWrite();
            }
        }
    }
}
