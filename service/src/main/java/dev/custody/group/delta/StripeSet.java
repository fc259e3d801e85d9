package dev.custody.group.delta;

import dev.custody.transport.Network;
import java.util.Arrays;

/**
 * One shard's connections to one peer node. Each has a window that grows as TCP's slow start does. More bytes would wait
 * in its socket, where they hold the region's window without using the link (journal/link-windows.md).
 */
final class StripeSet {
    static final int MAX_STRIPE_COUNT = 48;
    private static final int MIN_CHUNK_BYTES = 64 << 10;

    /** Opening takes a few round trips, so stripes are opened ahead of their use. */
    private static final int STRIPE_GROWTH_FACTOR = 2;

    /** By default a window starts at 128 KiB, which a new TCP connection delivers in four round trips. */
    private static final int SLOW_START_DOUBLING_COUNT = 4;

    private final Network link;
    private final String nodeName;
    private final long bytesPerStripe;
    private final long[] unreceivedBytesByStripe = new long[MAX_STRIPE_COUNT];
    private final long[] receivedBytesByStripe = new long[MAX_STRIPE_COUNT];
    private final SlowPathDetector slowPathDetector = new SlowPathDetector();
    private long unreceivedBytes;
    private long expectedInFlightBytes;
    private long lastReceiptGeneration;
    private int openStripeCount = 1;

    StripeSet(Network link, String nodeName, long bytesPerStripe) {
        this.link = link;
        this.nodeName = nodeName;
        this.bytesPerStripe = bytesPerStripe;
    }

    String getNodeName() {
        return nodeName;
    }

    long getInitialWindowBytes() {
        return bytesPerStripe >> SLOW_START_DOUBLING_COUNT;
    }

    SlowPathDetector getSlowPathDetector() {
        return slowPathDetector;
    }

    /** Returns whether the node, and not the link, delays this path's chunks. They then take no part of the region's window. */
    boolean isSlow() {
        return slowPathDetector.isSlow();
    }

    long getAvailableBytes() {
        if (isSlow()) {
            return getInitialWindowBytes() - unreceivedBytes;
        }
        long capacityBytes = 0;
        for (int index = 0; index < openStripeCount; index++) {
            capacityBytes += getWindowBytes(index);
        }
        return capacityBytes - unreceivedBytes;
    }

    /** Opens stripes for {@code inFlightBytes}, and returns the largest chunk that suits every stripe in use. */
    long prepareChunk(long inFlightBytes) {
        if (unreceivedBytes == 0) {
            expectedInFlightBytes = 0;
            if (link.getConnectionGeneration(nodeName) != lastReceiptGeneration) {
                Arrays.fill(receivedBytesByStripe, 0);
            }
        }
        expectedInFlightBytes = Math.max(expectedInFlightBytes, inFlightBytes);
        openStripes(Math.max(unreceivedBytes, expectedInFlightBytes));
        return isSlow() ? MIN_CHUNK_BYTES : Math.max(MIN_CHUNK_BYTES, getWindowBytes(countNeededStripes() - 1));
    }

    void addUnreceivedBytes(int stripeIndex, long byteCount) {
        unreceivedBytesByStripe[stripeIndex] += byteCount;
        unreceivedBytes += byteCount;
        updateStripes();
    }

    void recordReceipt(int stripeIndex, long byteCount) {
        receivedBytesByStripe[stripeIndex] += byteCount;
        lastReceiptGeneration = link.getConnectionGeneration(nodeName);
    }

    /** Opens stripes for the bytes in flight, and notes those that have become usable. */
    void updateStripes() {
        openStripes(unreceivedBytes == 0 ? 0 : Math.max(unreceivedBytes, expectedInFlightBytes));
    }

    /** Chooses the least loaded among no more stripes than the bytes in flight need: each further one adds reordering. */
    int chooseStripe() {
        int chosenIndex = 0;
        int neededCount = countNeededStripes();
        for (int index = 1; index < neededCount; index++) {
            if (computeLoad(index) < computeLoad(chosenIndex)) {
                chosenIndex = index;
            }
        }
        return chosenIndex;
    }

    private void openStripes(long inFlightBytes) {
        long fullCount = 1 + inFlightBytes / bytesPerStripe;
        openStripeCount = link.openStripes(
                nodeName, fullCount == 1 ? 1 : (int) Math.min(STRIPE_GROWTH_FACTOR * fullCount, MAX_STRIPE_COUNT));
    }

    private int countNeededStripes() {
        int neededCount = 0;
        long capacityBytes = 0;
        while (neededCount < openStripeCount && capacityBytes <= unreceivedBytes) {
            capacityBytes += getWindowBytes(neededCount++) / 2;
        }
        return neededCount;
    }

    private double computeLoad(int stripeIndex) {
        return (double) unreceivedBytesByStripe[stripeIndex] / getWindowBytes(stripeIndex);
    }

    /** A longer queue on one stripe would delay the commit of all that the other stripes carry meanwhile. */
    private long getWindowBytes(int stripeIndex) {
        return Math.min(getInitialWindowBytes() + receivedBytesByStripe[stripeIndex], 2 * bytesPerStripe);
    }
}
