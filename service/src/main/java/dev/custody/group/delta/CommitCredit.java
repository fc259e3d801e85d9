package dev.custody.group.delta;

/**
 * What a receiver lets one transfer keep uncommitted beyond its bandwidth-delay product. It follows the rate of commits,
 * so that chunks wait at their source while a replica is slow (journal/commit-credit.md).
 */
final class CommitCredit {
    /** What a sender assumes until its first acknowledgement. */
    static final long INITIAL_BYTES = 8 << 20;

    /** Bounds what a crash makes a transfer resend. */
    static final long MAX_BYTES = 56 << 20;

    private static final long MIN_BYTES = 4 << 20;
    private static final long TARGET_QUEUE_MILLIS = 2_000;

    /** A chunk's size, and the receiver's time and committed bytes when it was staged. */
    record StagedChunk(int byteCount, long stagingMillis, long committedBytesAtStaging) {}

    private long committedBytes;
    private long creditBytes = INITIAL_BYTES;

    StagedChunk recordStaging(long nowMillis, int byteCount) {
        return new StagedChunk(byteCount, nowMillis, committedBytes);
    }

    /** Measures the rate over the chunk's whole latency, because commits come in bursts. */
    void recordCommit(long nowMillis, StagedChunk chunk) {
        committedBytes += chunk.byteCount();
        long latencyMillis = Math.max(1, nowMillis - chunk.stagingMillis());
        long queueBytes = (committedBytes - chunk.committedBytesAtStaging()) * TARGET_QUEUE_MILLIS / latencyMillis;
        creditBytes = Math.min(MAX_BYTES, MIN_BYTES + queueBytes);
    }

    long getCreditBytes() {
        return creditBytes;
    }
}
