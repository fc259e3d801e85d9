package dev.custody.group.primary;

/** The space that storing a delta takes beyond its data. */
public final class SpaceOverhead {
    /** The indexes of scattered blocks take up to this fraction of their size. */
    private static final int INDEX_SPACE_DIVISOR = 128;

    /** The log and the rewrites of a delta briefly take more than its blocks, which matters on a small volume. */
    private static final int REWRITE_SPACE_DIVISOR = 8;

    private static final long MAX_REWRITE_BYTES = 128 << 20;

    private SpaceOverhead() {}

    public static long addOverhead(long dataBytes) {
        return dataBytes
                + dataBytes / INDEX_SPACE_DIVISOR
                + Math.min(dataBytes / REWRITE_SPACE_DIVISOR, MAX_REWRITE_BYTES);
    }

    /** The inverse of {@link #addOverhead}, up to rounding. */
    public static long removeOverhead(long byteCount) {
        double indexedRatio = 1 + 1.0 / INDEX_SPACE_DIVISOR;
        return (long) Math.max(
                byteCount / (indexedRatio + 1.0 / REWRITE_SPACE_DIVISOR),
                (byteCount - MAX_REWRITE_BYTES) / indexedRatio);
    }
}
