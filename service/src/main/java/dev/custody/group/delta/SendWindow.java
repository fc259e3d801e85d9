package dev.custody.group.delta;

import dev.custody.mirror.MirrorMessage.ChunkCredit;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkStatus;
import dev.custody.mirror.link.Precedence;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.LinkCredit;
import dev.custody.runtime.flow.RateEstimator;
import dev.custody.runtime.flow.TrafficClass;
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
    private static final long RATE_INTERVAL_MILLIS = 250;

    /** The last chunk can exceed the window. */
    private static final int MIN_CHUNKS_PER_WINDOW = 4;

    private static final int MAX_CHUNKS_PER_BURST = 8;

    /** A stripe is opened in advance only if the transfer can fill it for this many round trips. */
    private static final int MIN_STRIPE_ROUND_TRIP_COUNT = 4;

    /** {@code chargedBytes} is what the chunk costs on the link; {@code byteCount} is its uncompressed size. */
    record SentChunk(
            long endAddress, int routeIndex, int byteCount, int chargedBytes, int dataBlockCount, long sendMillis) {}

    record Rate(PeerPath path, long bytesPerSecond) {}

    private record UnreceivedChunk(SentChunk chunk, long receivedBytesAtSend) {}

    private final EventLoop loop;
    private final FlowScheduler scheduler;
    private final PeerPath path;
    private final ChunkRoutes routes;
    private final Deque<SentChunk> chunks = new ArrayDeque<>();
    private final Map<Long, UnreceivedChunk> unreceivedChunksByEndAddress = new HashMap<>();
    private final RateEstimator receipts = new RateEstimator(RATE_INTERVAL_MILLIS);
    private final RateEstimator uncompressedReceipts = new RateEstimator(RATE_INTERVAL_MILLIS);
    private long unacknowledgedBytes;
    private long commitCreditBytes = CommitCredit.INITIAL_BYTES;
    private long unreceivedBytes;
    private long receivedBytes;
    private double compressionRatio = 1;
    private long bytesPerSecond;
    private long inheritedBytesPerSecond;
    private long progressMillis;
    private TrafficClass creditClass;

    /** That of the last receipt in {@link #creditClass}. */
    private @Nullable ChunkCredit ownCredit;

    SendWindow(EventLoop loop, FlowScheduler scheduler, PeerPath path, Precedence precedence) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.path = path;
        this.routes = new ChunkRoutes(loop, path.getStripes());
        this.creditClass = toCreditClass(precedence);
    }

    /** Starts at the rate that {@code previous} reached, if that was on the same path. */
    void inheritRate(Rate previous) {
        if (previous.path().equals(path)) {
            inheritedBytesPerSecond = previous.bytesPerSecond();
            bytesPerSecond = inheritedBytesPerSecond;
        }
    }

    Rate getRate() {
        return new Rate(path, bytesPerSecond);
    }

    TrafficClass getCreditClass() {
        return creditClass;
    }

    void setPrecedence(Precedence precedence) {
        if (creditClass != toCreditClass(precedence)) {
            creditClass = toCreditClass(precedence);
            ownCredit = null;
        }
    }

    void setCredit(ChunkCredit newCredit) {
        ownCredit = newCredit;
        path.recordCredit(creditClass, newCredit);
    }

    /** See {@link CommitCredit}. */
    void setCommitCredit(long creditBytes) {
        commitCreditBytes = creditBytes;
    }

    /** A transfer can wait long for its turn, while others bring newer credit. */
    private ChunkCredit getCredit() {
        return ownCredit == null ? path.getLastCredit(creditClass) : ownCredit;
    }

    private static TrafficClass toCreditClass(Precedence precedence) {
        return switch (precedence.trafficClass()) {
            case PROTECTED -> TrafficClass.MIRROR;
            case UNPROTECTED, AGING -> TrafficClass.RECOVERY;
            case BACKGROUND -> TrafficClass.BACKGROUND;
        };
    }

    /** One chunk is always allowed, because its receipt brings new credit. */
    private long computeMaxUnreceivedBytes() {

        if (receivedBytes == 0 && creditClass != TrafficClass.MIRROR && path.hasSlowFollower()) {
            return IntakeCredit.MIN_PAYLOAD_BYTES;
        }
        ChunkCredit credit = getCredit();
        // Small chunks are for followers that are slow. A full burst would be hundreds of them.
        long burstBytes = creditClass == TrafficClass.MIRROR || !path.hasCredit()
                ? credit.link().burstBytes()
                : Math.min(credit.link().burstBytes(), (long) MAX_CHUNKS_PER_BURST * credit.maxChunkBytes());
        return Math.max(
                IntakeCredit.MIN_PAYLOAD_BYTES, burstBytes + getCurrentBytesPerSecond() * getWindowMillis() / 1000);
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

        long uncompressedLinkBytes = (long) (getCurrentBytesPerSecond() * compressionRatio * delayMillis / 1000);
        long maxUnacknowledgedBytes = commitCreditBytes + uncompressedLinkBytes;
        long linkWindowBytes = (long) ((computeMaxUnreceivedBytes() - unreceivedBytes) * compressionRatio);
        long stripeWindowBytes = (long) (path.getStripes().getAvailableBytes() * compressionRatio);
        return Math.min(
                Math.min(maxUnacknowledgedBytes - unacknowledgedBytes, linkWindowBytes),
                Math.min(stripeWindowBytes, path.getAvailableBytes() + uncompressedLinkBytes));
    }

    /** Returns the rate of receipts if the window or the source limits it, after the window has had time to grow; otherwise 0. */
    long getNodeLimitedBytesPerSecond(long unsentBytes, boolean isSourceBusy) {
        boolean isLimited = unsentBytes > 0
                && receivedBytes > LinkCredit.MAX_BURST_BYTES
                && (isSourceBusy || getInFlightBytes() * compressionRatio > 2 * Math.max(0, getAvailableBytes()));
        return isLimited ? receipts.getBytesPerSecond(loop.getMonotonicMillis()) : 0;
    }

    /** A stalled transfer's chunks are lost or wait for admission, and must not keep other transfers off the link. */
    long getInFlightBytes() {
        long exemptBytes = scheduler.getLinkStatus().isVerySlow() ? 0 : routes.countBytesOnSlowPaths();
        return isStalled() ? 0 : unreceivedBytes - exemptBytes;
    }

    /** Opens the stripes that the transfer is about to need, and returns the uncompressed size of its next chunk. */
    int prepareChunk(int maxBytes, long unsentBytes) {
        long inFlightBytes = Math.min(path.getExpectedInFlightBytes(), unsentBytes / MIN_STRIPE_ROUND_TRIP_COUNT);
        double expectedRatio = receivedBytes == 0 ? path.getCompressionRatio() : compressionRatio;
        long stripeBytes = routes.prepareChunk(inFlightBytes);
        // A stripe limits link bytes. Using that to the full pays only on a fast link, where the chunks' CPU time
        // counts.
        long maxStripeChunkBytes = Math.max(stripeBytes, Math.min((long) (stripeBytes * expectedRatio), maxBytes / 2));
        long maxChunkBytes = Math.clamp(
                (long) (computeMaxUnreceivedBytes() * expectedRatio) / MIN_CHUNKS_PER_WINDOW,
                Math.min(IntakeCredit.EFFICIENT_PAYLOAD_BYTES, getCredit().maxChunkBytes()),
                getCredit().maxChunkBytes());
        return (int) Math.min(Math.min(maxBytes, maxChunkBytes), maxStripeChunkBytes);
    }

    void addChunk(SentChunk chunk) {
        if (chunks.isEmpty()) {
            progressMillis = chunk.sendMillis();
        }
        chunks.addLast(chunk);
        addUnacknowledgedBytes(chunk.byteCount());
        unreceivedChunksByEndAddress.put(chunk.endAddress(), new UnreceivedChunk(chunk, receivedBytes));
        addUnreceivedBytes(chunk, chunk.chargedBytes());
    }

    /** Returns the chunk, unless it had a receipt. {@code decodeMillis} is no part of the link's delay. */
    @Nullable
    SentChunk recordReceipt(long endAddress, long decodeMillis) {
        UnreceivedChunk unreceived = unreceivedChunksByEndAddress.remove(endAddress);
        if (unreceived == null) {
            return null;
        }
        SentChunk chunk = unreceived.chunk();
        addUnreceivedBytes(chunk, -chunk.chargedBytes());
        receipts.addBytes(loop.getMonotonicMillis(), chunk.chargedBytes());
        uncompressedReceipts.addBytes(loop.getMonotonicMillis(), chunk.byteCount());
        compressionRatio = Math.max(
                1,
                (double) uncompressedReceipts.getBytes(loop.getMonotonicMillis())
                        / Math.max(1, receipts.getBytes(loop.getMonotonicMillis())));
        path.setCompressionRatio(compressionRatio);
        routes.recordReceipt(chunk.routeIndex(), chunk.chargedBytes());
        routes.getStripes(chunk.routeIndex())
                .getSlowPathDetector()
                .recordReceipt(
                        loop.getMonotonicMillis(),
                        chunk,
                        scheduler.getLinkStatus().chunkLatencyMillis());
        receivedBytes += chunk.chargedBytes();
        long latencyMillis = Math.max(0, loop.getMonotonicMillis() - chunk.sendMillis() - decodeMillis);
        updateRate(receivedBytes - unreceived.receivedBytesAtSend(), latencyMillis);
        scheduler.recordDelivery(chunk.chargedBytes(), latencyMillis);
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
            dataBlockCount += chunk.dataBlockCount();
            progressMillis = nowMillis;
            path.recordLatency(nowMillis - chunk.sendMillis());
            scheduler.handleFlowChange();
        }
        return dataBlockCount;
    }

    void abandonChunks() {
        addUnacknowledgedBytes(-unacknowledgedBytes);
        unreceivedChunksByEndAddress.values().stream()
                .map(UnreceivedChunk::chunk)
                .forEach(chunk -> addUnreceivedBytes(chunk, -chunk.chargedBytes()));
        unreceivedChunksByEndAddress.clear();
        chunks.clear();
        scheduler.handleFlowChange();
    }

    /**
     * {@code byteCount} was received while one chunk was in flight. A late chunk shows the rate of a queue, which the recent
     * receipts overstate if the credit is small. Until there is one, the previous delta's rate still counts.
     */
    private void updateRate(long byteCount, long latencyMillis) {
        long recentBytesPerSecond = receipts.getBytesPerSecond(loop.getMonotonicMillis());
        if (latencyMillis > Math.max(RATE_INTERVAL_MILLIS, getWindowMillis())) {
            inheritedBytesPerSecond = 0;
            bytesPerSecond = creditClass == TrafficClass.RECOVERY
                    ? recentBytesPerSecond
                    : Math.min(recentBytesPerSecond, byteCount * 1000 / latencyMillis);
        } else {
            bytesPerSecond = Math.max(recentBytesPerSecond, inheritedBytesPerSecond);
        }
    }

    /** A slow link with a queue for each connection shows only in the latency of large chunks, and must not limit a protected delta. */
    private long getWindowMillis() {
        LinkStatus link = scheduler.getLinkStatus();
        long windowMillis = link.delayMillis() + getCredit().link().queueMillis();
        return creditClass == TrafficClass.MIRROR && link.chunkLatencyMillis() != Long.MAX_VALUE
                ? Math.max(windowMillis, SlowPathDetector.MIN_SLOWDOWN_FACTOR * link.chunkLatencyMillis())
                : windowMillis;
    }

    private long getCurrentBytesPerSecond() {
        return Math.max(
                inheritedBytesPerSecond,
                Math.min(bytesPerSecond, receipts.getBytesPerSecond(loop.getMonotonicMillis())));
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
