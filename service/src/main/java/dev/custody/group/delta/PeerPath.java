package dev.custody.group.delta;

import dev.custody.transport.Network;

/** What one shard's transfers to one node of the peer region share: stripes, a memory bound and a latency estimate. */
final class PeerPath {
    /** Above the 100 MB that 10 Gb/s holds at 80 ms. It counts uncompressed bytes, which the receiver must hold. */
    static final long MAX_UNACKNOWLEDGED_BYTES = 160 << 20;

    /** Divided among the peer's nodes: the more there are, the less of the link any one of them is likely to carry. */
    private static final long REGION_INITIAL_WINDOW_BYTES = 128 << 20;

    private static final long MIN_INITIAL_WINDOW_BYTES = 2 << 20;
    private static final int MAX_STRIPE_COUNT = 48;

    /** Opening takes a few round trips, so stripes are opened ahead of their use. */
    private static final int STRIPE_GROWTH_FACTOR = 2;

    private static final long MIN_STALL_TIMEOUT_MILLIS = 1_000;
    private static final int LATENCIES_PER_STALL_TIMEOUT = 3;
    private static final double LATENCY_SMOOTHING = 0.25;

    private final Network link;
    private final String nodeName;
    private final long bytesPerStripe;
    private final long[] unreceivedBytesByStripe = new long[MAX_STRIPE_COUNT];
    private long unacknowledgedBytes;
    private long unreceivedBytes;
    private int openStripeCount = 1;
    private double latencyMillis;

    PeerPath(Network link, String nodeName, long bytesPerStripe) {
        this.bytesPerStripe = bytesPerStripe;
        this.link = link;
        this.nodeName = nodeName;
    }

    /** A long queue on one stripe would delay the commit of all that the other stripes carry meanwhile. */
    long getAvailableBytes() {
        long stripeCapacityBytes = 2 * bytesPerStripe * openStripeCount;
        return Math.min(MAX_UNACKNOWLEDGED_BYTES - unacknowledgedBytes, stripeCapacityBytes - unreceivedBytes);
    }

    /** Returns how many unreceived bytes a transfer may have before any receipt. */
    long getInitialWindowBytes() {
        int nodeCount = Math.max(1, link.listNodes().size());
        return Math.max(MIN_INITIAL_WINDOW_BYTES, REGION_INITIAL_WINDOW_BYTES / nodeCount);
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

    void addUnreceivedBytes(int stripeIndex, long byteCount) {
        unreceivedBytesByStripe[stripeIndex] += byteCount;
        unreceivedBytes += byteCount;
        updateStripes();
    }

    /** Opens stripes for the bytes in flight, and notes those that have become usable. */
    void updateStripes() {
        int neededCount = countNeededStripes();
        int requestedCount = neededCount == 1 ? 1 : Math.min(STRIPE_GROWTH_FACTOR * neededCount, MAX_STRIPE_COUNT);
        openStripeCount = link.openStripes(nodeName, requestedCount);
    }

    /** Chooses the least loaded among no more stripes than the bytes in flight need: each further one adds reordering. */
    int chooseStripe() {
        int chosenIndex = 0;
        for (int index = 1; index < Math.min(countNeededStripes(), openStripeCount); index++) {
            if (unreceivedBytesByStripe[index] < unreceivedBytesByStripe[chosenIndex]) {
                chosenIndex = index;
            }
        }
        return chosenIndex;
    }

    private int countNeededStripes() {
        return (int) Math.min(1 + unreceivedBytes / bytesPerStripe, MAX_STRIPE_COUNT);
    }
}
