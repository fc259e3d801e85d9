package dev.custody.group.delta;

import dev.custody.mirror.SegmentMasks;
import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A few evenly spaced blocks of a chunk's base, which predict whether reading all of it gains. */
final class BaseSample {
    private static final int MAX_BLOCK_COUNT = 8;
    private static final int MIN_STRIDE = 8;

    private BaseSample() {}

    /** {@code addresses} are sorted and not empty. */
    static List<Extent> selectExtents(long[] addresses) {
        // An odd stride reaches every position within database pages of 2 or 4 blocks.
        int stride = Math.max(MIN_STRIDE, Math.ceilDiv(addresses.length, MAX_BLOCK_COUNT)) | 1;
        return Extent.joinAddresses(IntStream.iterate(
                        Math.min(stride, addresses.length) / 2,
                        index -> index < addresses.length,
                        index -> index + stride)
                .mapToLong(index -> addresses[index]));
    }

    /** Returns whether a block of {@code sample} shares a segment with its version in {@code blocks}. It takes microseconds. */
    static boolean showsGain(BlockBatch blocks, BlockBatch sample) {
        long[] addresses = blocks.listDataAddresses();
        long[] sampleAddresses = sample.listDataAddresses();
        var comparator = new SegmentMasks();
        try (BlockBuffer data = blocks.retainData();
                BlockBuffer sampleData = sample.retainData()) {
            return IntStream.range(0, sampleAddresses.length)
                    .mapToLong(sampleIndex -> comparator.compareBlocks(
                            data.getContent(),
                            Arrays.binarySearch(addresses, sampleAddresses[sampleIndex]),
                            sampleData.getContent(),
                            sampleIndex))
                    .anyMatch(mask -> mask != SegmentMasks.ALL_SEGMENTS);
        }
    }
}
