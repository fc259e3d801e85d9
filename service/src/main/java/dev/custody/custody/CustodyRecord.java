package dev.custody.custody;

import dev.custody.model.CustodyState;
import dev.custody.model.PlannedCustody;
import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A region's claim on a group.
 *
 * @param epoch 0 before the group's creation or first snapshot; for a standby, that of the custody it follows
 * @param takeoverId random, so that equal epochs cannot hide different takeovers
 * @param recoveredFrom the snapshot from which the region last went from standby to active
 * @param failoverOperator set only in the release of a planned failover, which asks the peer to take over
 */
public record CustodyRecord(
        @Wire(1) @Stored("state") CustodyState state,
        @Wire(2) @Stored("epoch") long epoch,
        @Wire(3) @Stored("takeoverId") UUID takeoverId,
        @Wire(4) @Stored("recoveredFrom") @Nullable UUID recoveredFrom,
        @Wire(5) @Stored("requestId") String requestId,
        @Wire(6) @Stored("failoverOperator") @Nullable String failoverOperator) {
    public static final String AUTOMATIC_REQUEST_ID_PREFIX = "automatic/";

    static final CustodyRecord UNCREATED = createStandby(0);

    public CustodyRecord(
            CustodyState state, long epoch, UUID takeoverId, @Nullable UUID recoveredFrom, String requestId) {
        this(state, epoch, takeoverId, recoveredFrom, requestId, null);
    }

    static CustodyRecord createStandby(long epoch) {
        return new CustodyRecord(CustodyState.STANDBY, epoch, new UUID(0, 0), null, "");
    }

    PlannedCustody.Side toSide() {
        return new PlannedCustody.Side(state, epoch);
    }

    public boolean isActive() {
        return state == CustodyState.ACTIVE;
    }

    public boolean isAutomaticTakeover() {
        return isActive() && requestId.startsWith(AUTOMATIC_REQUEST_ID_PREFIX);
    }

    public boolean isStandby() {
        return state == CustodyState.STANDBY;
    }

    public boolean isReleased() {
        return state == CustodyState.RELEASED;
    }
}
