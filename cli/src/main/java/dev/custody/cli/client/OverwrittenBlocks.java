package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.api.model.SparseStreamReader.Chunk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The blocks of one disk that later increments have changed. It takes one bit for each block near a change. */
final class OverwrittenBlocks {
    private static final long PAGE_BYTES = 1 << 30;

    private final Map<Long, BitSet> pagesByIndex = new HashMap<>();

    /** Passes on the parts of {@code chunk}, which starts at a block, that precede {@code maxOffset} and are not overwritten. */
    void filterChunk(Chunk chunk, long maxOffset, boolean overwritesLaterChunks, Consumer<Chunk> consumer) {
        long endOffset = Math.min(maxOffset, chunk.offset() + chunk.length());
        for (long pageIndex = chunk.offset() / PAGE_BYTES; pageIndex * PAGE_BYTES < endOffset; pageIndex++) {
            long pageOffset = pageIndex * PAGE_BYTES;
            int firstBlock = (int) (Math.max(0, chunk.offset() - pageOffset) / BLOCK_BYTES);
            int endBlock = (int) Math.ceilDiv(Math.min(PAGE_BYTES, endOffset - pageOffset), BLOCK_BYTES);
            BitSet page = pagesByIndex.computeIfAbsent(pageIndex, _ -> new BitSet());
            for (int start = page.nextClearBit(firstBlock); start < endBlock; ) {
                int nextOverwritten = page.nextSetBit(start);
                int end = nextOverwritten < 0 ? endBlock : Math.min(endBlock, nextOverwritten);
                consumer.accept(sliceChunk(
                        chunk,
                        pageOffset + (long) start * BLOCK_BYTES,
                        Math.min(endOffset, pageOffset + (long) end * BLOCK_BYTES)));
                start = page.nextClearBit(end);
            }
            if (overwritesLaterChunks && firstBlock < endBlock) {
                page.set(firstBlock, endBlock);
            }
        }
    }

    private static Chunk sliceChunk(Chunk chunk, long offset, long endOffset) {
        byte[] data = chunk.isZeroRange() || endOffset - offset == chunk.length()
                ? chunk.data()
                : Arrays.copyOfRange(chunk.data(), (int) (offset - chunk.offset()), (int) (endOffset - chunk.offset()));
        return new Chunk(offset, endOffset - offset, data, false);
    }
}
