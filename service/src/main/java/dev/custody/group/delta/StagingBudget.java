package dev.custody.group.delta;

/**
 * Bounds the chunks that one shard has logged and not yet committed, in equal shares for the transfers that have any.
 * A transfer may always log one chunk, so a group that cannot commit delays no other.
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

    /** One receiver's part. While it has no room it has uncommitted bytes, so one of its own commits will follow. */
    public final class Share {
        private long uncommittedBytes;

        private Share() {}

        public boolean hasRoom() {
            return uncommittedBytes * activeShareCount < maxBytes;
        }

        /** {@code byteCount} is negative for a commit. */
        public void addBytes(long byteCount) {
            activeShareCount += Long.signum(uncommittedBytes + byteCount) - Long.signum(uncommittedBytes);
            uncommittedBytes += byteCount;
        }

        public void releaseBytes() {
            addBytes(-uncommittedBytes);
        }
    }
}
