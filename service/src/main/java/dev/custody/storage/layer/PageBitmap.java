package dev.custody.storage.layer;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Stored;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of the page indexes of one checksum file, in the smaller of two encodings. Exactly one component is null.
 *
 * @param bits as from {@link BitSet#toByteArray}, which takes 64 KiB for the last page alone
 * @param pageIndexes in ascending order
 */
public record PageBitmap(
        @Stored("bits") byte @Nullable [] bits,
        @Stored("pageIndexes") int @Nullable [] pageIndexes) {
    static final PageBitmap EMPTY = new PageBitmap(new byte[0], null);

    /** Releases up to 0.4.0 stored only {@code bits}. */
    public PageBitmap {
        if (bits != null) {
            BitSet pages = BitSet.valueOf(bits);
            if ((long) pages.cardinality() * Integer.BYTES < bits.length) {
                pageIndexes = pages.stream().toArray();
                bits = null;
            }
        }
    }

    static PageBitmap copyPages(BitSet pages) {
        return new PageBitmap(pages.toByteArray(), null);
    }

    BitSet toBitSet() {
        if (bits != null) {
            return BitSet.valueOf(bits);
        }
        var pages = new BitSet();
        Arrays.stream(requireNonNull(pageIndexes)).forEach(pages::set);
        return pages;
    }

    boolean containsPage(long pageIndex) {
        return findNextPage(pageIndex, pageIndex + 1) == pageIndex;
    }

    /** Returns the first page of the set in {@code [startIndex, endIndex)}, or else {@code endIndex}. */
    long findNextPage(long startIndex, long endIndex) {
        if (bits == null) {
            int[] indexes = requireNonNull(pageIndexes);
            int match = Arrays.binarySearch(indexes, Math.toIntExact(startIndex));
            int position = match >= 0 ? match : -match - 1;
            return position < indexes.length ? Math.min(indexes[position], endIndex) : endIndex;
        }
        for (long index = startIndex; index < Math.min(endIndex, (long) bits.length * Byte.SIZE); index++) {
            if ((bits[(int) (index / Byte.SIZE)] & 1 << (index % Byte.SIZE)) != 0) {
                return index;
            }
        }
        return endIndex;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PageBitmap bitmap
                && Arrays.equals(bits, bitmap.bits)
                && Arrays.equals(pageIndexes, bitmap.pageIndexes);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(bits) + Arrays.hashCode(pageIndexes);
    }
}
