package dev.custody.runtime.flow;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Grants a fixed amount of memory in the order of a {@link FairQueue}. The head of the queue collects all that is released,
 * so no request starves. It can wait only for a bounded time if holders that may stall {@link Credit#setReclaimer give their
 * credit back}. Meanwhile, a separate reserve serves the requests that their callers allow to use it.
 */
public final class CreditPool {
    /** A holder that keeps its credit for this long counts as stalled. */
    public static final long STALL_TIMEOUT_MILLIS = 5_000;

    private static final Duration RECLAIM_INTERVAL = Duration.ofMillis(250);
    private static final int REQUEST_COST_BYTES = 4 << 10;

    private enum State {
        WAITING,
        GRANTED,
        GRANTED_FROM_RESERVE,
        RELEASED
    }

    private record Reclaimer(long dueMillis, Runnable task) {}

    private final EventLoop loop;
    private final long capacityBytes;
    private final long reserveBytes;
    private final CoalescedTask grantTask;
    private final FairQueue<Credit> waiters = new FairQueue<>();
    private final Set<Credit> reserveWaiters = new LinkedHashSet<>();
    private final Map<Credit, Reclaimer> reclaimers = new LinkedHashMap<>();
    private long grantedBytes;
    private long grantedReserveBytes;
    private boolean isReserveCheckDue;
    private boolean isReclaimScheduled;

    public CreditPool(EventLoop loop, long capacityBytes, long reserveBytes) {
        this.loop = loop;
        this.capacityBytes = capacityBytes;
        this.reserveBytes = reserveBytes;
        grantTask = new CoalescedTask(loop, this::grantWaiters);
    }

    public long getUsedBytes() {
        return grantedBytes + grantedReserveBytes;
    }

    /** Unless the result {@link Credit#isGranted} at once, {@code onGranted} runs in a later task when it is. */
    public Credit requestCredit(Flow flow, long byteCount, boolean mayUseReserve, Runnable onGranted) {
        if (byteCount < 0 || byteCount > capacityBytes) {
            throw new IllegalArgumentException("byteCount=%d is outside 0 to %d".formatted(byteCount, capacityBytes));
        }
        var credit = new Credit(flow, byteCount, onGranted);
        if (waiters.isEmpty() && fitsCapacity(credit)) {
            credit.markGranted(State.GRANTED);
        } else if (mayUseReserve && fitsReserve(credit)) {
            credit.markGranted(State.GRANTED_FROM_RESERVE);
        } else {
            waiters.addItem(flow, credit);
            if (mayUseReserve) {
                reserveWaiters.add(credit);
            }
            grantTask.scheduleRun();
        }
        return credit;
    }

    private boolean fitsCapacity(Credit credit) {
        return grantedBytes + credit.byteCount <= capacityBytes;
    }

    /** A request takes at most half of what is free, so that large ones leave room for small ones. */
    private boolean fitsReserve(Credit credit) {
        return 2 * credit.byteCount <= reserveBytes - grantedReserveBytes;
    }

    private void grantWaiters() {
        for (Credit head = waiters.peekHead(); head != null && fitsCapacity(head); head = waiters.peekHead()) {
            waiters.removeHead(head.byteCount + REQUEST_COST_BYTES);
            reserveWaiters.remove(head);
            head.markGranted(State.GRANTED);
            head.onGranted.run();
        }
        if (isReserveCheckDue) {
            isReserveCheckDue = false;
            List.copyOf(reserveWaiters).forEach(this::grantFromReserve);
        }
        if (!waiters.isEmpty() && !isReclaimScheduled) {
            isReclaimScheduled = true;
            loop.schedule(RECLAIM_INTERVAL, this::reclaimStalledCredit);
        }
    }

    private void grantFromReserve(Credit credit) {
        if (fitsReserve(credit) && reserveWaiters.remove(credit)) {
            waiters.removeItem(credit.flow, credit);
            credit.markGranted(State.GRANTED_FROM_RESERVE);
            credit.onGranted.run();
            grantTask.scheduleRun();
        }
    }

    private void reclaimStalledCredit() {
        isReclaimScheduled = false;
        if (waiters.isEmpty()) {
            return;
        }
        for (Credit credit : List.copyOf(reclaimers.keySet())) {
            Reclaimer reclaimer = reclaimers.get(credit);
            if (reclaimer != null && loop.getMonotonicMillis() >= reclaimer.dueMillis()) {
                reclaimers.remove(credit);
                reclaimer.task().run();
            }
        }
        grantTask.scheduleRun();
    }

    /** One request, from its wait until its release. */
    public final class Credit {
        private final Flow flow;
        private final long byteCount;
        private final Runnable onGranted;
        private State state = State.WAITING;

        private Credit(Flow flow, long byteCount, Runnable onGranted) {
            this.flow = flow;
            this.byteCount = byteCount;
            this.onGranted = onGranted;
        }

        public boolean isGranted() {
            return state == State.GRANTED || state == State.GRANTED_FROM_RESERVE;
        }

        /**
         * Runs {@code task} once, if others wait while this credit is still held after {@code timeoutMillis}. The task should
         * free the memory and then release the credit. The call has no effect unless the credit is granted.
         */
        public void setReclaimer(long timeoutMillis, Runnable task) {
            if (isGranted()) {
                reclaimers.put(this, new Reclaimer(loop.getMonotonicMillis() + timeoutMillis, task));
            }
        }

        /** Lets a waiting request use the reserve from now on. */
        public void allowReserve() {
            if (state == State.WAITING && reserveWaiters.add(this)) {
                isReserveCheckDue = true;
                grantTask.scheduleRun();
            }
        }

        public void clearReclaimer() {
            reclaimers.remove(this);
        }

        /** Returns the credit, or ends the wait for it. It is idempotent, and grants nothing inside this call. */
        public void releaseCredit() {
            switch (state) {
                case WAITING -> {
                    waiters.removeItem(flow, this);
                    reserveWaiters.remove(this);
                }
                case GRANTED -> grantedBytes -= byteCount;
                case GRANTED_FROM_RESERVE -> {
                    grantedReserveBytes -= byteCount;
                    isReserveCheckDue = true;
                }
                case RELEASED -> {}
            }
            state = State.RELEASED;
            clearReclaimer();
            if (!waiters.isEmpty()) {
                grantTask.scheduleRun();
            }
        }

        private void markGranted(State grantedState) {
            state = grantedState;
            if (grantedState == State.GRANTED) {
                grantedBytes += byteCount;
            } else {
                grantedReserveBytes += byteCount;
            }
        }
    }
}
