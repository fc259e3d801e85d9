package dev.custody.mirror;

import dev.custody.transport.Network;

/** What one shard's transfers to one node of the peer region share: stripes, a memory bound and a latency estimate. */
final class PeerPath {
    /** Above the 100 MB that 10 Gb/s holds at 80 ms. It counts uncompressed bytes, which the receiver must hold. */
    static final long MAX_UNACKNOWLEDGED_BYTES = 160 << 20;

    private static final int MAX_STRIPE_COUNT = 48;
    private static final long MIN_STALL_TIMEOUT_MILLIS = 1_000;
    private static final int LATENCIES_PER_STALL_TIMEOUT = 3;
    private static final double LATENCY_SMOOTHING = 0.25;

    private final Network link;
    private final String nodeName;
    private final long bytesPerStripe;
    private long unacknowledgedBytes;
    private int lastStripeIndex;
    private double latencyMillis;

    PeerPath(Network link, String nodeName, long bytesPerStripe) {
        this.bytesPerStripe = bytesPerStripe;
        this.link = link;
        this.nodeName = nodeName;
    }

    long getAvailableBytes() {
        return MAX_UNACKNOWLEDGED_BYTES - unacknowledgedBytes;
    }

    /** Returns how long a transfer may go without an acknowledgement before the link is not to blame. */
    long getStallTimeoutMillis() {
        return MIN_STALL_TIMEOUT_MILLIS + (long) (LATENCIES_PER_STALL_TIMEOUT * latencyMillis);
    }

    void addUnacknowledgedBytes(long byteCount) {
        unacknowledgedBytes += byteCount;
    }

    void recordLatency(long sampleMillis) {
        latencyMillis += (sampleMillis - latencyMillis) * LATENCY_SMOOTHING;
    }

    /** Takes turns among no more stripes than the bytes in flight need: each further one adds reordering. */
    int chooseStripe() {
        int neededCount = (int) Math.min(1 + unacknowledgedBytes / bytesPerStripe, MAX_STRIPE_COUNT);
        lastStripeIndex = (lastStripeIndex + 1) % link.openStripes(nodeName, neededCount);
        return lastStripeIndex;
    }
}
