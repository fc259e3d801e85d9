package dev.custody.group.delta;

/**
 * Bounds the chunks that one shard's primaries are replicating, in equal shares for the transfers that have any.
 * A transfer may always replicate one chunk, so a group that cannot commit delays no other.
 */
public final class StagingBudget {
    private final long maxBytes;
    private int activeShareCount;

    StagingBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    public Share createShare() {
        return new Share();
    }

    /** One receiver's part. While it has no room it has unlogged bytes, whose release will follow. */
    public final class Share {
        private long unloggedBytes;

        private Share() {}

        public boolean hasRoom() {
            return unloggedBytes * activeShareCount < maxBytes;
        }

        /** {@code byteCount} is negative once they are logged. */
        public void addBytes(long byteCount) {
            activeShareCount += Long.signum(unloggedBytes + byteCount) - Long.signum(unloggedBytes);
            unloggedBytes += byteCount;
        }

        public void releaseBytes() {
            addBytes(-unloggedBytes);
        }
    }
}
