package dev.custody.storage.layer;

import dev.custody.model.Stored;
import java.util.Arrays;
import java.util.BitSet;

/** An immutable set of the page indexes of one checksum file, in the encoding of {@link BitSet#toByteArray}. */
public record PageBitmap(@Stored("bits") byte[] bits) {
    static final PageBitmap EMPTY = new PageBitmap(new byte[0]);

    boolean containsPage(long pageIndex) {
        return pageIndex < (long) bits.length * Byte.SIZE
                && (bits[(int) (pageIndex / Byte.SIZE)] & 1 << (pageIndex % Byte.SIZE)) != 0;
    }

    /** Returns the first page of the set in {@code [startIndex, endIndex)}, or else {@code endIndex}. */
    long findNextPage(long startIndex, long endIndex) {
        for (long index = startIndex; index < Math.min(endIndex, (long) bits.length * Byte.SIZE); index++) {
            if (containsPage(index)) {
                return index;
            }
        }
        return endIndex;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PageBitmap bitmap && Arrays.equals(bits, bitmap.bits);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bits);
    }
}
