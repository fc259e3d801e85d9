package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.link.FlowScheduler;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.RateEstimator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One transfer's unacknowledged chunks, and how much more it may send. A chunk occupies this window until the standby has
 * committed it, but the region's only until its receipt, so that slow commits are not taken for a slow link.
 */
final class SendWindow {
    /** What a transfer may have uncommitted beyond its bandwidth-delay product. It bounds what a crash makes it resend. */
    private static final long MAX_QUEUED_BYTES = 56 << 20;

    /** Keeps a queue below the 8 s after which a follower takes a payload for lost. See {@link #limitToCommitRate}. */
    private static final long COMMIT_QUEUE_MILLIS = 2_000;

    /** A late chunk delays the commit of all later ones, so commits come in bursts. */
    private static final long COMMIT_RATE_INTERVAL_MILLIS = 10_000;

    static final long INITIAL_WINDOW_BYTES = 4 << 20;
    private static final long RATE_INTERVAL_MILLIS = 250;

    /**
     * What a transfer may queue at its own nodes, beyond the link's delay. One that they limit then leaves room for the
     * next in order. If it could fill the region's window, the region would take its rate for the link's.
     */
    private static final long NODE_QUEUE_MILLIS = 100;

    /** A stripe is opened in advance only if the transfer can fill it for this many round trips. */
    private static final int MIN_STRIPE_ROUND_TRIP_COUNT = 4;

    /** {@code chargedBytes} is what the chunk costs on the link; {@code byteCount} is its uncompressed size. */
    record SentChunk(
            long endAddress, int routeIndex, int byteCount, int chargedBytes, int dataBlockCount, long sendMillis) {}

    private final EventLoop loop;
    private final FlowScheduler scheduler;
    private final PeerPath path;
    private final ChunkRoutes routes;
    private final Deque<SentChunk> chunks = new ArrayDeque<>();
    private final Map<Long, SentChunk> unreceivedChunksByEndAddress = new HashMap<>();
    private final Map<Long, Long> receiptMillisByEndAddress = new HashMap<>();
    private final FollowerShare followers;
    private final RateEstimator receipts = new RateEstimator(RATE_INTERVAL_MILLIS);
    private final RateEstimator uncompressedReceipts = new RateEstimator(RATE_INTERVAL_MILLIS);
    private final RateEstimator commits = new RateEstimator(COMMIT_RATE_INTERVAL_MILLIS);
    private boolean followsCommitRate;
    private long unacknowledgedBytes;
    private long unreceivedBytes;
    private long receivedBytes;
    private double compressionRatio = 1;
    private long progressMillis;

    /** When the last acknowledged chunk and all before it had been received, so that its commit could begin. */
    private long stagingMillis = Long.MIN_VALUE;

    SendWindow(EventLoop loop, FlowScheduler scheduler, PeerPath path) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.path = path;
        this.routes = new ChunkRoutes(loop, path.getStripes());
        this.followers = new FollowerShare(loop);
    }

    FollowerShare getFollowers() {
        return followers;
    }

    /** Call it after every change of the chunks, and regularly. {@code reservedBytes} are about to be sent. */
    void updateFollowers(long reservedBytes) {
        if (isStalled()) {
            followers.releaseAfterStall();
        } else {
            followers.setUncommittedBytes(unacknowledgedBytes + reservedBytes);
        }
    }

    /**
     * From now on, the queue grows only with the rate of commits. In front of a slow follower, {@link #MAX_QUEUED_BYTES} outlast
     * the timeouts of payloads and probes, and are then sent twice. The limit is not the default, because it also slows a
     * transfer whose commits take longer than {@link #COMMIT_QUEUE_MILLIS} for another reason.
     */
    void limitToCommitRate() {
        followsCommitRate = true;
    }

    ChunkRoutes getRoutes() {
        return routes;
    }

    @Nullable
    SentChunk findOldestChunk() {
        return chunks.peekFirst();
    }

    /** Returns the time of the last acknowledgement, or of the first send after all had been acknowledged. */
    long getProgressMillis() {
        return progressMillis;
    }

    /** Returns uncompressed bytes. The limits on link bytes are converted at the ratio of the recent receipts. */
    long getAvailableBytes() {
        if (isStalled()) {
            return 0;
        }
        long delayMillis = scheduler.getLinkStatus().delayMillis();
        long bytesPerSecond = receipts.getBytesPerSecond(loop.getMonotonicMillis());
        long maxUnreceivedBytes = INITIAL_WINDOW_BYTES + bytesPerSecond * (delayMillis + NODE_QUEUE_MILLIS) / 1000;
        long uncompressedLinkBytes =
                uncompressedReceipts.getBytesPerSecond(loop.getMonotonicMillis()) * delayMillis / 1000;
        long maxUnacknowledgedBytes = computeMaxQueuedBytes() + uncompressedLinkBytes;
        long linkWindowBytes = (long) ((maxUnreceivedBytes - unreceivedBytes) * compressionRatio);
        long stripeWindowBytes = (long) (path.getStripes().getAvailableBytes() * compressionRatio);
        return Math.min(
                Math.min(maxUnacknowledgedBytes - unacknowledgedBytes, linkWindowBytes),
                Math.min(stripeWindowBytes, path.getAvailableBytes() + uncompressedLinkBytes));
    }

    /** Returns the rate of receipts if the window or the source limits it, after the window has had time to grow; otherwise 0. */
    long getNodeLimitedBytesPerSecond(long unsentBytes, boolean isSourceBusy) {
        boolean isLimited = unsentBytes > 0
                && receivedBytes > INITIAL_WINDOW_BYTES
                && (isSourceBusy || getInFlightBytes() * compressionRatio > 2 * Math.max(0, getAvailableBytes()));
        return isLimited ? receipts.getBytesPerSecond(loop.getMonotonicMillis()) : 0;
    }

    /** A stalled transfer's chunks are lost or wait for admission, and must not keep other transfers off the link. */
    long getInFlightBytes() {
        return isStalled() ? 0 : unreceivedBytes - routes.countBytesOnSlowPaths();
    }

    /** Opens the stripes that the transfer is about to need, and returns the size of its next chunk. */
    int prepareChunk(int maxBytes, long unsentBytes) {
        long inFlightBytes = Math.min(path.getExpectedInFlightBytes(), unsentBytes / MIN_STRIPE_ROUND_TRIP_COUNT);
        return (int) Math.min(followers.limitChunkBytes(maxBytes), routes.prepareChunk(inFlightBytes));
    }

    void addChunk(SentChunk chunk) {
        if (chunks.isEmpty()) {
            progressMillis = chunk.sendMillis();
        }
        chunks.addLast(chunk);
        addUnacknowledgedBytes(chunk.byteCount());
        unreceivedChunksByEndAddress.put(chunk.endAddress(), chunk);
        addUnreceivedBytes(chunk, chunk.chargedBytes());
    }

    /** Returns the chunk, unless it had a receipt. {@code decodeMillis} is no part of the link's delay. */
    @Nullable
    SentChunk recordReceipt(long endAddress, long decodeMillis) {
        SentChunk chunk = unreceivedChunksByEndAddress.remove(endAddress);
        if (chunk != null) {
            receiptMillisByEndAddress.put(endAddress, loop.getMonotonicMillis());
            addUnreceivedBytes(chunk, -chunk.chargedBytes());
            receipts.addBytes(loop.getMonotonicMillis(), chunk.chargedBytes());
            uncompressedReceipts.addBytes(loop.getMonotonicMillis(), chunk.byteCount());
            compressionRatio = Math.max(
                    1,
                    (double) uncompressedReceipts.getBytes(loop.getMonotonicMillis())
                            / Math.max(1, receipts.getBytes(loop.getMonotonicMillis())));
            routes.recordReceipt(chunk.routeIndex(), chunk.chargedBytes());
            routes.getStripes(chunk.routeIndex())
                    .getSlowPathDetector()
                    .recordReceipt(
                            loop.getMonotonicMillis(),
                            chunk,
                            scheduler.getLinkStatus().chunkLatencyMillis());
            receivedBytes += chunk.chargedBytes();
            scheduler.recordDelivery(
                    chunk.chargedBytes(), Math.max(0, loop.getMonotonicMillis() - chunk.sendMillis() - decodeMillis));
        }
        return chunk;
    }

    /** Removes the chunks below {@code stagedAddress}, and returns their number of data blocks. */
    long acknowledgeChunks(long stagedAddress) {
        long nowMillis = loop.getMonotonicMillis();
        long dataBlockCount = 0;
        while (!chunks.isEmpty() && chunks.getFirst().endAddress() <= stagedAddress) {
            SentChunk chunk = chunks.removeFirst();
            addUnacknowledgedBytes(-chunk.byteCount());
            recordReceipt(chunk.endAddress(), 0);
            stagingMillis =
                    Math.max(stagingMillis, requireNonNull(receiptMillisByEndAddress.remove(chunk.endAddress())));
            followers.recordCommit(chunk.byteCount(), nowMillis - stagingMillis);
            commits.addBytes(nowMillis, chunk.byteCount());
            dataBlockCount += chunk.dataBlockCount();
            progressMillis = nowMillis;
            path.recordLatency(nowMillis - chunk.sendMillis());
            scheduler.handleFlowChange();
        }
        return dataBlockCount;
    }

    void abandonChunks() {
        addUnacknowledgedBytes(-unacknowledgedBytes);
        unreceivedChunksByEndAddress.values().forEach(chunk -> addUnreceivedBytes(chunk, -chunk.chargedBytes()));
        unreceivedChunksByEndAddress.clear();
        receiptMillisByEndAddress.clear();
        chunks.clear();
        scheduler.handleFlowChange();
    }

    private long computeMaxQueuedBytes() {
        if (!followsCommitRate) {
            return MAX_QUEUED_BYTES;
        }
        long bytesPerSecond = commits.getBytesPerSecond(loop.getMonotonicMillis());
        return Math.min(MAX_QUEUED_BYTES, INITIAL_WINDOW_BYTES + bytesPerSecond * COMMIT_QUEUE_MILLIS / 1000);
    }

    private boolean isStalled() {
        return !chunks.isEmpty() && loop.getMonotonicMillis() - progressMillis > path.getStallTimeoutMillis();
    }

    private void addUnreceivedBytes(SentChunk chunk, long byteCount) {
        unreceivedBytes += byteCount;
        routes.addUnreceivedBytes(chunk.routeIndex(), byteCount);
    }

    private void addUnacknowledgedBytes(long byteCount) {
        unacknowledgedBytes += byteCount;
        path.addUnacknowledgedBytes(byteCount);
    }
}
