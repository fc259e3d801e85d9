package dev.custody.group.delta;

import dev.custody.mirror.MirrorMessage.ChunkCredit;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.LinkCredit;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.transport.Network;
import java.util.EnumMap;
import java.util.Map;

/** What one shard's transfers to one node of the peer region share: stripes, a memory bound and a latency estimate. */
final class PeerPath {
    /** The uncompressed bytes that the receiver may have to hold. A transfer adds those that it has on the link. */
    static final long MAX_UNACKNOWLEDGED_BYTES = 160 << 20;

    private static final long MIN_STALL_TIMEOUT_MILLIS = 1_000;
    private static final int LATENCIES_PER_STALL_TIMEOUT = 3;
    private static final double LATENCY_SMOOTHING = 0.25;

    private final Network link;
    private final StripeSet stripes;
    private final Map<TrafficClass, LinkCredit> lastCredits = new EnumMap<>(TrafficClass.class);

    private int maxChunkBytes = IntakeCredit.MIN_PAYLOAD_BYTES;

    private boolean hasCredit;
    private long unacknowledgedBytes;
    private double latencyMillis;
    private double compressionRatio = 1;

    PeerPath(Network link, String nodeName, long bytesPerStripe) {
        this.link = link;
        this.stripes = new StripeSet(link, nodeName, bytesPerStripe);
    }

    StripeSet getStripes() {
        return stripes;
    }

    /** Returns the credit with which a new transfer starts. */
    ChunkCredit getLastCredit(TrafficClass creditClass) {
        return new ChunkCredit(lastCredits.computeIfAbsent(creditClass, LinkCredit::createInitial), maxChunkBytes);
    }

    /** Returns whether the node's last credit was for the smallest chunks. */
    boolean hasSlowFollower() {
        return hasCredit && maxChunkBytes == IntakeCredit.MIN_PAYLOAD_BYTES;
    }

    boolean hasCredit() {
        return hasCredit;
    }

    void recordCredit(TrafficClass creditClass, ChunkCredit credit) {
        lastCredits.put(creditClass, credit.link());
        maxChunkBytes = credit.maxChunkBytes();
        hasCredit = true;
    }

    /** Returns that of the transfer with the last receipt. Most transfers send all their chunks before their own first one. */
    double getCompressionRatio() {
        return compressionRatio;
    }

    void setCompressionRatio(double newRatio) {
        compressionRatio = newRatio;
    }

    long getAvailableBytes() {
        return MAX_UNACKNOWLEDGED_BYTES - unacknowledgedBytes;
    }

    /** The more nodes the peer has, the less of the link any one of them is likely to carry. */
    long getExpectedInFlightBytes() {
        return MAX_UNACKNOWLEDGED_BYTES / Math.max(1, link.listNodes().size());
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
}
