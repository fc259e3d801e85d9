package dev.custody.nbd;

/**
 * Counts the unparsed input that a shard's connections keep after their clients' half-close. Reading a socket to its end
 * shows at once whether its client sent DISC or abandoned its requests, but {@link ShardMemory} has not admitted them.
 */
final class HalfClosedInput {
    private static final long LIMIT_BYTES = 16 << 20;

    private long totalBytes;

    /** Returns whether one more socket may be read to its end. */
    boolean isBelowLimit() {
        return totalBytes < LIMIT_BYTES;
    }

    /** {@code byteCount} is negative for a release. */
    void addBytes(long byteCount) {
        totalBytes += byteCount;
    }
}
