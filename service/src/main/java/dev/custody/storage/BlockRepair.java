package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of the stored blocks that one read found damaged. A checksum does not identify a block's version,
 * because all blocks that end in their own CRC32C have the same one. A layer, an address and an applied index do.
 */
public interface BlockRepair {
    /**
     * The damaged blocks in {@code range} have not been written in its layer since {@code minAppliedIndex}. So a replica
     * with the same log has the same versions at any applied index from that one to the local one.
     */
    record Request(DamagedBlocks range, long minAppliedIndex) {}

    /** What another replica's block contradicts, although it should have the local version. */
    enum Mismatch {
        NONE,
        /** It equals the stored block, so the local checksum is damaged. */
        CHECKSUM,
        /** Either replica may be wrong. */
        CHECKSUM_AND_DATA
    }

    /**
     * Returns the request that starts at the lowest remaining block, or null once no layer reads any of them. The result
     * changes when its layer is merged away or its first block is repaired, skipped or overwritten.
     *
     * @throws CorruptDataException if an index is damaged
     */
    @Nullable
    Request findRequest();

    /** Gives up the block at {@code address}. */
    void skipBlock(long address);

    /**
     * Overwrites the damaged blocks of the current request below {@code endAddress}. It leaves those for which {@code
     * sourceAppliedIndex} is outside the request's bounds, or {@code blocks} does not match the recorded checksum.
     *
     * @param blocks another replica's {@link Layers#readChanges} against {@link Layers#EMPTY} for the request's range
     * @return whether the request's first block was repaired
     */
    boolean writeBlocks(BlockBatch blocks, long endAddress, long sourceAppliedIndex);

    /** Compares the request's first block with {@code blocks}. The parameters are those of {@link #writeBlocks}. */
    Mismatch findMismatch(BlockBatch blocks, long endAddress, long sourceAppliedIndex);

    /** Ends the tracking of writes. Idempotent. */
    void close();
}
