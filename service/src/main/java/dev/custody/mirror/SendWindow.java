package dev.custody.mirror;

import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.SlidingSum;
import dev.custody.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One transfer's unacknowledged chunks, and how much more it may send. */
final class SendWindow {
    /**
     * What a transfer may have in flight beyond its bandwidth-delay product. It bounds what a crash makes it resend,
     * and how much of the region's window a transfer to one slow standby can occupy.
     */
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private static final long RATE_INTERVAL_MILLIS = 250;

    /** {@code chargedBytes} is what the chunk costs on the link; {@code byteCount} is its uncompressed size. */
    record SentChunk(
            long endAddress, int stripeIndex, int byteCount, int chargedBytes, int dataBlockCount, long sendMillis) {}

    private final EventLoop loop;
    private final FlowScheduler scheduler;
    private final PeerPath path;
    private final Deque<SentChunk> chunks = new ArrayDeque<>();
    private final SlidingSum acknowledgements = new SlidingSum(RATE_INTERVAL_MILLIS);
    private long unacknowledgedBytes;
    private long chargedBytes;
    private long progressMillis;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long windowBytes = MAX_QUEUED_BYTES;

    SendWindow(EventLoop loop, FlowScheduler scheduler, PeerPath path) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.path = path;
    }

    @Nullable
    SentChunk findOldestChunk() {
        return chunks.peekFirst();
    }

    /** Returns the time of the last acknowledgement, or of the first send after all had been acknowledged. */
    long getProgressMillis() {
        return progressMillis;
    }

    long getAvailableBytes() {
        return isStalled() ? 0 : Math.min(windowBytes - unacknowledgedBytes, path.getAvailableBytes());
    }

    /** A stalled transfer's chunks are lost or wait in its standby, and must not keep other transfers off the link. */
    long getInFlightBytes() {
        return isStalled() ? 0 : chargedBytes;
    }

    void addChunk(SentChunk chunk) {
        if (chunks.isEmpty()) {
            progressMillis = chunk.sendMillis();
        }
        chunks.addLast(chunk);
        countChunk(chunk, 1);
    }

    /** Removes the chunks below {@code stagedAddress}, and returns their number of data blocks. */
    long acknowledgeChunks(long stagedAddress) {
        long nowMillis = loop.getMonotonicMillis();
        long dataBlockCount = 0;
        while (!chunks.isEmpty() && chunks.getFirst().endAddress() <= stagedAddress) {
            SentChunk chunk = chunks.removeFirst();
            countChunk(chunk, -1);
            dataBlockCount += chunk.dataBlockCount();
            progressMillis = nowMillis;
            minLatencyMillis = Math.min(minLatencyMillis, nowMillis - chunk.sendMillis());
            acknowledgements.addBytes(nowMillis, chunk.byteCount());
            windowBytes = MAX_QUEUED_BYTES + acknowledgements.getBytesPerSecond(nowMillis) * minLatencyMillis / 1000;
            path.recordLatency(nowMillis - chunk.sendMillis());
            scheduler.recordDelivery(chunk.chargedBytes());
        }
        return dataBlockCount;
    }

    void abandonChunks() {
        chunks.forEach(chunk -> countChunk(chunk, -1));
        chunks.clear();
        scheduler.handleFlowChange();
    }

    private boolean isStalled() {
        return !chunks.isEmpty() && loop.getMonotonicMillis() - progressMillis > path.getStallTimeoutMillis();
    }

    private void countChunk(SentChunk chunk, int sign) {
        unacknowledgedBytes += (long) sign * chunk.byteCount();
        chargedBytes += (long) sign * chunk.chargedBytes();
        path.addUnacknowledgedBytes((long) sign * chunk.byteCount());
    }
}
