package dev.custody.api;

import dev.custody.control.ChangeRequestCounter;
import dev.custody.control.ChangeScope;
import dev.custody.control.ChangeTable;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples the region's change count, and takes a gap between two samples for a pause of this node. A request that is handled
 * across a pause, or just after one, may be as old as the pause. It can wait for a quorum too, so a failed sample is a gap.
 */
final class PauseMonitor {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

    private static final long MAX_GAP_MILLIS = 1_500;

    /** The time in which a node starts to handle the requests that its sockets have buffered. */
    private static final long BACKLOG_MILLIS = 2_000;

    private record Pause(int countBefore, ChangeTable tableAfter, long endMillis) {}

    private record Sample(
            long timeMillis, int changeCount, @Nullable Pause latestPause) {
        @Nullable
        Pause findPauseAffecting(long arrivalMillis) {
            return latestPause != null && arrivalMillis <= latestPause.endMillis() + BACKLOG_MILLIS
                    ? latestPause
                    : null;
        }
    }

    private final ChangeRequestCounter counter;
    private final LongSupplier monotonicMillis;
    private volatile @Nullable Sample latestSample;

    PauseMonitor(ChangeRequestCounter counter, LongSupplier monotonicMillis) {
        this.counter = counter;
        this.monotonicMillis = monotonicMillis;
    }

    long getMonotonicMillis() {
        return monotonicMillis.getAsLong();
    }

    /** Blocks. One thread calls it every {@link #SAMPLE_INTERVAL}. */
    void takeSample() {
        Sample previous = latestSample;
        int changeCount = counter.readCount();
        long nowMillis = getMonotonicMillis();
        if (previous == null || nowMillis - previous.timeMillis() <= MAX_GAP_MILLIS) {
            latestSample = new Sample(nowMillis, changeCount, previous == null ? null : previous.latestPause());
            return;
        }
        // This node's ZooKeeper member may have been paused with it.
        changeCount = counter.readLatestCount();
        Pause adjoining = previous.findPauseAffecting(previous.timeMillis());
        var pause = new Pause(
                adjoining == null ? previous.changeCount() : adjoining.countBefore(),
                counter.readTable(),
                getMonotonicMillis());
        latestSample = new Sample(pause.endMillis(), changeCount, pause);
    }

    /**
     * Returns whether a change that supersedes {@code scope} has begun during a pause which may have delayed a request.
     *
     * @param arrivalMillis when the request's handling began
     * @param minCount the changes up to this count precede the request
     */
    boolean isSupersededDuringPause(ChangeScope scope, long arrivalMillis, int minCount, ChangeTable presentTable) {
        Sample sample = latestSample;
        if (sample == null) {
            return false;
        }
        Pause pause = sample.findPauseAffecting(arrivalMillis);
        boolean isPauseUnsampled = getMonotonicMillis() - sample.timeMillis() > MAX_GAP_MILLIS;
        return (pause != null && hasChangeAfter(pause.tableAfter(), scope, Math.max(pause.countBefore(), minCount)))
                || (isPauseUnsampled && hasChangeAfter(presentTable, scope, Math.max(sample.changeCount(), minCount)));
    }

    private static boolean hasChangeAfter(ChangeTable table, ChangeScope scope, int count) {
        return count < table.getCount() && table.supersedesRequest(scope, count);
    }
}
