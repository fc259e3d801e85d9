package dev.custody.group.delta;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.SpaceReservations;
import java.time.Duration;

/**
 * Admits one of the {@link FreeingDeltas} at a time to the reserves of a standby's replicas. Concurrent ones could each stage
 * a part, and none would complete and free space.
 */
final class ReserveLock {
    /** Simultaneous requests can all be refused, so each waits for a random part of this time. */
    private static final long MAX_REQUEST_DELAY_MILLIS = 1_000;

    private static final long MIN_RETRY_MILLIS = 2_000;
    private static final long MAX_RETRY_MILLIS = 10_000;
    private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

    /** Outlasts the interval at which a sender probes. */
    private static final long IDLE_TIMEOUT_MILLIS = 6_000;

    private enum State {
        FREE,
        REQUESTED,
        HELD
    }

    private final PrimaryContext context;
    private final SpaceReservations locks;
    private State state = State.FREE;
    private long retryMillis = Long.MIN_VALUE;
    private long lastUseMillis;

    ReserveLock(PrimaryContext context) {
        this.context = context;
        this.locks = context.getSpace().getReserveLocks();
    }

    /** Returns whether the group holds the lock. If not, it requests the lock for a later call. */
    boolean tryAcquireLock() {
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (state == State.FREE && !isRefused()) {
            state = State.REQUESTED;
            long delayMillis = context.getLoop().getRandom().nextLong(MAX_REQUEST_DELAY_MILLIS);
            context.getLoop().schedule(Duration.ofMillis(delayMillis), this::sendRequest);
        } else if (state == State.HELD && nowMillis - lastUseMillis >= RENEWAL_INTERVAL_MILLIS) {
            lastUseMillis = nowMillis;
            locks.reserveSpace(context.getGroupId(), context.listInSyncMembers(), 1);
        }
        return state == State.HELD;
    }

    /** Returns whether another group had the lock recently. The sender then ends its transfer, which frees its link credit. */
    boolean isRefused() {
        return context.getLoop().getMonotonicMillis() < retryMillis;
    }

    void releaseIfIdle(long nowMillis) {
        if (state == State.HELD && nowMillis - lastUseMillis > IDLE_TIMEOUT_MILLIS) {
            releaseLock();
        }
    }

    void releaseLock() {
        if (state != State.FREE) {
            state = State.FREE;
            locks.cancelQueries(context.getGroupId());
            locks.reserveSpace(context.getGroupId(), context.listInSyncMembers(), 0);
        }
    }

    private void sendRequest() {
        if (state == State.REQUESTED && !locks.hasPendingQuery(context.getGroupId())) {
            locks.requestSpace(context.getGroupId(), context.listInSyncMembers(), 1, 1, this::handleAnswer);
        }
    }

    private void handleAnswer(long freeLockCount) {
        lastUseMillis = context.getLoop().getMonotonicMillis();
        if (freeLockCount > 0) {
            state = State.HELD;
        } else {
            retryMillis = lastUseMillis + context.getLoop().getRandom().nextLong(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
            releaseLock();
        }
    }
}
