package dev.custody.group.io;

/** Bounds the data of the writes that one shard's primaries have queued or not yet committed. */
public final class WriteBudget {
    /** No write is refused up to this total. It equals a gateway's limit, so one node's clients do not exceed it. */
    private static final long UNRESTRICTED_BYTES = 160 << 20;

    private static final long MAX_SHARD_BYTES = 256 << 20;

    /** Above {@link #UNRESTRICTED_BYTES}, a group's bytes count this many times, so a stalled group leaves most free. */
    private static final int GROUP_BYTES_WEIGHT = 8;

    private long shardBytes;

    public Account openAccount() {
        return new Account();
    }

    /** The bytes of one primary. */
    public final class Account {
        private long groupBytes;
        private boolean isClosed;

        private Account() {}

        boolean fitsUnrestricted(int byteCount) {
            return shardBytes + byteCount <= UNRESTRICTED_BYTES;
        }

        /** A group that holds nothing may take half of what is free. */
        boolean fitsShare(int byteCount) {
            return GROUP_BYTES_WEIGHT * groupBytes + 2L * byteCount <= MAX_SHARD_BYTES - shardBytes;
        }

        /** {@code byteCount} is negative for a release. */
        void addBytes(long byteCount) {
            if (!isClosed) {
                groupBytes += byteCount;
                shardBytes += byteCount;
            }
        }

        /** Releases all bytes, and ignores later changes. */
        public void closeAccount() {
            addBytes(-groupBytes);
            isClosed = true;
        }
    }
}
