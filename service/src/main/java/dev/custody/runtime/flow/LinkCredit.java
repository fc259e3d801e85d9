package dev.custody.runtime.flow;

import dev.custody.model.Wire;

/**
 * What one transfer may queue in front of the node that grants it, beyond the bytes that fill the link's delay:
 * {@code burstBytes}, and {@code queueMillis} at the transfer's rate. A negative time drains a queue.
 */
public record LinkCredit(@Wire(1) long burstBytes, @Wire(2) long queueMillis) {
    public static final long MAX_BURST_BYTES = 4 << 20;

    /** A quarter of a region's smallest window, so that a slow node's deltas leave room for other nodes' deltas. */
    private static final long MIRROR_BURST_BYTES = 512 << 10;

    /**
     * A transfer that its nodes limit then leaves room for the next in order. If it could fill the region's window, the region
     * would take its rate for the link's.
     */
    private static final long QUEUE_MILLIS = 100;

    /** Above this latency inside the region, background transfers yield the node's network. */
    private static final long CONGESTED_LATENCY_MILLIS = 50;

    /** From this latency on, the full burst of a resync could delay heartbeats. */
    private static final long OVERLOADED_LATENCY_MILLIS = 150;

    /** Returns the credit that a sender assumes until it has been granted one. */
    public static LinkCredit createInitial(TrafficClass trafficClass) {
        return computeCredit(trafficClass, 1, 0, 0, 0);
    }

    /**
     * Concurrent protected deltas share a small burst. Any other transfer may be first in order on a slow link, and then needs
     * the region's whole window.
     *
     * @param recentBytes what the node has just received over the link
     * @param windowBytes its window inside the region, where a fetch takes {@code latencyMillis}
     */
    static LinkCredit computeCredit(
            TrafficClass trafficClass, int mirrorCount, long recentBytes, long windowBytes, long latencyMillis) {
        if (trafficClass == TrafficClass.MIRROR && mirrorCount > 1) {
            return new LinkCredit(
                    Math.min(MAX_BURST_BYTES, (MIRROR_BURST_BYTES + recentBytes) / mirrorCount), QUEUE_MILLIS);
        } else if (trafficClass == TrafficClass.MIRROR
                || (trafficClass == TrafficClass.RECOVERY && latencyMillis < OVERLOADED_LATENCY_MILLIS)) {
            return new LinkCredit(MAX_BURST_BYTES, QUEUE_MILLIS);
        }
        return trafficClass == TrafficClass.BACKGROUND && latencyMillis > CONGESTED_LATENCY_MILLIS
                ? new LinkCredit(0, CONGESTED_LATENCY_MILLIS - latencyMillis)
                : new LinkCredit(Math.min(MAX_BURST_BYTES, windowBytes), QUEUE_MILLIS);
    }
}
