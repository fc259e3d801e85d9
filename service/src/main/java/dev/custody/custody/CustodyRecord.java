package dev.custody.custody;

import dev.custody.model.CustodyState;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A region's claim on a group.
 *
 * @param epoch 0 before the group's creation or first snapshot; for a standby, that of the custody it follows
 * @param takeoverId random, so that equal epochs cannot hide different takeovers
 * @param recoveredFrom the snapshot from which the region last went from standby to active
 */
public record CustodyRecord(
        CustodyState state,
        long epoch,
        UUID takeoverId,
        @Nullable UUID recoveredFrom,
        String requestId) {
    static final CustodyRecord UNCREATED = createStandby(0);

    static CustodyRecord createStandby(long epoch) {
        return new CustodyRecord(CustodyState.STANDBY, epoch, new UUID(0, 0), null, "");
    }

    public boolean isActive() {
        return state == CustodyState.ACTIVE;
    }

    public boolean isStandby() {
        return state == CustodyState.STANDBY;
    }

    public boolean isReleased() {
        return state == CustodyState.RELEASED;
    }
}
