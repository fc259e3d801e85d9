package dev.custody.gateway;

import dev.custody.group.rpc.DiskError;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the write of an older handle from following a newer handle's acknowledged write, among one gateway's handles on
 * one disk. The older client may be dead, and its request delayed in the network for any time.
 */
final class ConnectionOrder {
    private final Consumer<PendingWrite> onAdmitted;
    private final NavigableMap<Long, Integer> unansweredCountByAttachNumber = new TreeMap<>();

    /**
     * The first awaits the outcome of a newer handle's writes, because a refused write revokes no other handle. All later
     * writes wait behind it, so that a stream of refused ones cannot starve it.
     */
    private final List<PendingWrite> deferredWrites = new ArrayList<>();

    private long newestAcknowledgedAttachNumber;

    /** {@code onAdmitted} must apply the writes in the order in which it receives them. */
    ConnectionOrder(Consumer<PendingWrite> onAdmitted) {
        this.onAdmitted = onAdmitted;
    }

    void submitWrite(PendingWrite write) {
        DiskHandle handle = write.handle();
        long attachNumber = handle.getAttachNumber();
        if (attachNumber < newestAcknowledgedAttachNumber) {
            handle.revokeHandle(DiskError.STALE_ATTACHMENT);
        }
        if (handle.isRevoked()) {
            handle.rejectWrite(write);
        } else if (!deferredWrites.isEmpty() || unansweredCountByAttachNumber.higherKey(attachNumber) != null) {
            deferredWrites.add(write);
        } else {
            unansweredCountByAttachNumber.merge(attachNumber, 1, Integer::sum);
            onAdmitted.accept(write.withListener(error -> recordAnswer(attachNumber, error)));
        }
    }

    private void recordAnswer(long attachNumber, @Nullable DiskError error) {
        unansweredCountByAttachNumber.computeIfPresent(attachNumber, (_, count) -> count == 1 ? null : count - 1);
        if (error == null) {
            newestAcknowledgedAttachNumber = Math.max(newestAcknowledgedAttachNumber, attachNumber);
        }
        List<PendingWrite> writes = List.copyOf(deferredWrites);
        deferredWrites.clear();
        writes.forEach(this::submitWrite);
    }
}
