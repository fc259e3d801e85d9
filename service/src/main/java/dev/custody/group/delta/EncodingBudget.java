package dev.custody.group.delta;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.TokenBucket;
import java.util.OptionalDouble;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;

/**
 * Decides how many of a shard's chunks are encoded. All are, until the <i>codec</i> limits the transfers: the encoder, the
 * receiver's decoder, or the reads that either needs. The budget then follows the codec's measured capacity, and the
 * other chunks fill the rest of the link uncompressed. It grows again while the codec keeps up.
 */
final class EncodingBudget {
    private static final long INTERVAL_MILLIS = 100;

    /** Half of the chunks that a shard prepares at once. */
    private static final int MIN_BACKLOG_CHUNK_COUNT = TransferScheduler.MAX_PENDING_CHUNK_COUNT / 2;

    /** Half of the queue that a {@link SendWindow} allows at the receiver. */
    private static final long MIN_BACKLOG_DECODE_MILLIS = 50;

    /** The fractions of the codec's capacity during a backlog, and just after it. */
    private static final double DRAIN_FACTOR = 0.5;

    private static final double STEADY_FACTOR = 0.85;

    /** The exponent is cubic, so the budget passes the old capacity slowly, and soon forgets one that no longer holds. */
    private static final double FIRST_DOUBLING_MILLIS = 4_000;

    /** A cold JVM is slow for a moment, so a first backlog must last this much longer than a recurring one. */
    private static final long CONFIRMATION_MILLIS = 600;

    private static final long RECURRENCE_MILLIS = 8_000;

    /** Beside a faster codec, uncompressed chunks would multiply the link bytes, and save under a third of the time. */
    private static final double MAX_CAPACITY_OVER_LINK_RATE = 2;

    private static final double MIN_BYTES_PER_MILLI = 1e3;
    private static final double MAX_BYTES_PER_MILLI = 1e9;

    private final EventLoop loop;
    private final BooleanSupplier isLinkSaturated;
    private final LongSupplier ceilingBytesPerSecond;
    private final TokenBucket bucket;
    private final StageMeter encoder = new StageMeter();
    private final StageMeter decoder = new StageMeter();
    private double capacityBytesPerMilli = MAX_BYTES_PER_MILLI;
    private double budgetBytesPerMilli = MAX_BYTES_PER_MILLI;
    private int waitingChunkCount;
    private long decoderBacklogEndMillis;
    private long updateMillis;
    private long intervalStartMillis;
    private long lastLimitedMillis;
    private long lastUnlimitedMillis;

    /** While {@code isLinkSaturated}, an uncompressed chunk would take the link from other shards' encoded ones. */
    EncodingBudget(EventLoop loop, BooleanSupplier isLinkSaturated, LongSupplier ceilingBytesPerSecond) {
        this.ceilingBytesPerSecond = ceilingBytesPerSecond;
        this.loop = loop;
        this.isLinkSaturated = isLinkSaturated;
        this.updateMillis = loop.getMonotonicMillis();
        this.intervalStartMillis = updateMillis;
        this.decoderBacklogEndMillis = updateMillis;
        this.lastLimitedMillis = updateMillis - RECURRENCE_MILLIS;
        this.lastUnlimitedMillis = updateMillis;
        this.bucket = new TokenBucket(updateMillis - INTERVAL_MILLIS);
    }

    /** Returns whether to encode a chunk of {@code byteCount} uncompressed bytes. */
    boolean tryAcquireBytes(int byteCount) {
        advanceTime();
        if (bucket.getTokenBytes() <= 0) {
            return false;
        }
        bucket.chargeTokens(byteCount);
        return true;
    }

    /** Counts the chunks that have been read, and wait for their own encoding or that of an earlier chunk. */
    void addWaitingChunks(int chunkCount) {
        advanceTime();
        waitingChunkCount += chunkCount;
    }

    /** Starts to time the encoding of acquired bytes. The result records its end, whether or not they shrank. */
    Runnable startEncoding(int byteCount) {
        long startMillis = loop.getMonotonicMillis();
        return () -> encoder.addCompletedChunk(byteCount, loop.getMonotonicMillis() - startMillis);
    }

    /** Records how long a chunk waited for its own decoding or that of an earlier chunk. */
    void recordDecoding(int decodedBytes, long decodeMillis) {
        advanceTime();
        if (decodedBytes > 0) {
            decoder.addCompletedChunk(decodedBytes, decodeMillis);
        }
        if (decodeMillis >= MIN_BACKLOG_DECODE_MILLIS) {
            decoderBacklogEndMillis = updateMillis + Math.min(decodeMillis, INTERVAL_MILLIS);
        }
    }

    private void advanceTime() {
        long nowMillis = loop.getMonotonicMillis();
        encoder.addBacklogMillis(waitingChunkCount >= MIN_BACKLOG_CHUNK_COUNT ? nowMillis - updateMillis : 0);
        decoder.addBacklogMillis(Math.clamp(decoderBacklogEndMillis, updateMillis, nowMillis) - updateMillis);
        updateMillis = nowMillis;
        if (nowMillis - intervalStartMillis >= INTERVAL_MILLIS) {
            completeInterval(nowMillis);
        }
        bucket.refillTokens(nowMillis, budgetBytesPerMilli, INTERVAL_MILLIS);
    }

    private void completeInterval(long nowMillis) {
        double elapsedMillis = (double) (nowMillis - intervalStartMillis);
        intervalStartMillis = nowMillis;
        OptionalDouble capacity = DoubleStream.concat(
                        encoder.completeInterval(elapsedMillis).stream(),
                        decoder.completeInterval(elapsedMillis).stream())
                .min();
        double maxLimitingBytesPerMilli = MAX_CAPACITY_OVER_LINK_RATE * ceilingBytesPerSecond.getAsLong() / 1000;
        if (capacity.isEmpty() || capacity.getAsDouble() > maxLimitingBytesPerMilli || isLinkSaturated.getAsBoolean()) {
            lastUnlimitedMillis = nowMillis;
        }
        long confirmationMillis = nowMillis - lastLimitedMillis < RECURRENCE_MILLIS ? 0 : CONFIRMATION_MILLIS;
        double factor = DRAIN_FACTOR;
        if (nowMillis - lastUnlimitedMillis > confirmationMillis) {
            capacityBytesPerMilli = Math.max(capacity.orElseThrow(), MIN_BYTES_PER_MILLI);
            lastLimitedMillis = nowMillis;
        } else {
            capacityBytesPerMilli = Math.max(
                    capacityBytesPerMilli,
                    Math.min(encoder.getSerialBytesPerMilli(), decoder.getSerialBytesPerMilli()));
            double exponent = StrictMath.pow((nowMillis - lastLimitedMillis) / FIRST_DOUBLING_MILLIS, 3);
            factor = STEADY_FACTOR * StrictMath.pow(2, exponent);
        }
        budgetBytesPerMilli = Math.min(capacityBytesPerMilli * factor, MAX_BYTES_PER_MILLI);
    }
}
