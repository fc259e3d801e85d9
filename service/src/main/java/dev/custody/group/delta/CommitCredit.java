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

    /** That of the last chunk that had no other ahead of it. A smaller credit would not shorten it. */
    private long idleLatencyMillis;

    StagedChunk recordStaging(long nowMillis, int byteCount) {
        return new StagedChunk(byteCount, nowMillis, committedBytes);
    }

    /** Measures the rate over the chunk's whole latency, because commits come in bursts. */
    void recordCommit(long nowMillis, StagedChunk chunk) {
        long latencyMillis = Math.max(1, nowMillis - chunk.stagingMillis());
        boolean wasIdle = committedBytes == chunk.committedBytesAtStaging();
        idleLatencyMillis = wasIdle ? latencyMillis : Math.min(idleLatencyMillis, latencyMillis);
        committedBytes += chunk.byteCount();
        long targetMillis = idleLatencyMillis + TARGET_QUEUE_MILLIS;
        long queueBytes = (committedBytes - chunk.committedBytesAtStaging()) * targetMillis / latencyMillis;
        // A chunk that is not late shows only how much its sender has sent.
        creditBytes = Math.clamp(MIN_BYTES + queueBytes, latencyMillis > targetMillis ? 0 : creditBytes, MAX_BYTES);
    }

    long getCreditBytes() {
        return creditBytes;
    }
}
