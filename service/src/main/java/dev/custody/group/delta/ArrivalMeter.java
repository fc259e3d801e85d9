package dev.custody.group.delta;

import dev.custody.custody.RegionCustody;
import dev.custody.group.rpc.GroupRequest.GetResyncProgress;
import dev.custody.mirror.link.Arrivals;
import dev.custody.runtime.flow.RateEstimator;

/** Counts the {@link Arrivals} of a group's latest split and resync. */
final class ArrivalMeter {
    private final RateEstimator recentDataBytes = new RateEstimator(GetResyncProgress.MAX_INTERVAL_MILLIS);
    private final RateEstimator recentLinkBytes = new RateEstimator(GetResyncProgress.MAX_INTERVAL_MILLIS);
    private long totalDataBytes;
    private long totalLinkBytes;

    /** Whether the last chunk was of an ordinary delta, so that the next split starts new totals. */
    private boolean hasResyncEnded;

    void recordChunk(long nowMillis, RegionCustody custody, long dataBytes, long linkBytes) {
        if (custody.current().isStandby() && !custody.atFork()) {
            hasResyncEnded = true;
            return;
        }
        totalDataBytes = dataBytes + (hasResyncEnded ? 0 : totalDataBytes);
        totalLinkBytes = linkBytes + (hasResyncEnded ? 0 : totalLinkBytes);
        hasResyncEnded = false;
        if (custody.atFork()) {
            recentDataBytes.addBytes(nowMillis, dataBytes);
            recentLinkBytes.addBytes(nowMillis, linkBytes);
        }
    }

    Arrivals describeArrivals(long nowMillis, long intervalMillis) {
        return new Arrivals(
                totalDataBytes,
                totalLinkBytes,
                recentDataBytes.countRecentBytes(nowMillis, intervalMillis),
                recentLinkBytes.countRecentBytes(nowMillis, intervalMillis));
    }
}
