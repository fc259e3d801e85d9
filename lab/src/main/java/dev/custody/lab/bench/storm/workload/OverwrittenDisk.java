package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/** The two versions of a disk whose blocks are each overwritten once, with the mix of edits and new pages of {@code data}. */
public record OverwrittenDisk(DataKind data, long seed) {
    /** Edited and new pages alternate in runs of this length. */
    private static final int RUN_BLOCK_COUNT = 16;

    /** Returns whether the changes resemble the blocks that they replace. Otherwise the disk starts empty. */
    public boolean hasBase() {
        return data.findProfile() != null;
    }

    /** {@code offset} and {@code byteCount} are multiples of the block size. */
    public byte[] generateBase(long offset, int byteCount) {
        return hasBase() ? generateBlocks(offset, byteCount, _ -> data.createContent(seed)) : new byte[byteCount];
    }

    public byte[] generateChanges(long offset, int byteCount) {
        return generateBlocks(offset, byteCount, this::selectChange);
    }

    private BlockContent selectChange(long address) {
        ChangeProfile profile = data.findProfile();
        double draw = new SplittableRandom(seed + address / RUN_BLOCK_COUNT).nextDouble();
        return profile != null && draw < profile.editedShare()
                ? new BlockContent.TextRows(seed, 0, profile.hexWordCount(), ~seed, profile.editedRowCount())
                : data.createContent(~seed);
    }

    private static byte[] generateBlocks(long offset, int byteCount, LongFunction<BlockContent> selectContent) {
        ByteBuffer blocks = ByteBuffer.allocate(byteCount);
        for (long address = offset / BLOCK_BYTES; blocks.hasRemaining(); address++) {
            selectContent.apply(address).generateBlock(address, blocks);
        }
        return blocks.array();
    }
}
