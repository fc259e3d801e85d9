package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import java.util.function.Consumer;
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

    /** What another replica's blocks did for the request's first block. */
    enum Outcome {
        REPAIRED,
        /** They may have another version, or the layer no longer reads the damaged block. */
        IGNORED,
        /** The other replica's block equals the stored one, so the local checksum is damaged. */
        CHECKSUM_DAMAGED,
        /** The block shares an unreadable page with other bytes, which a write of that page would destroy. */
        UNWRITABLE,
        /** It matches neither the checksum nor the stored block, so either replica may be wrong. */
        MISMATCHED
    }

    /** Returns whether background work is running. Only {@link #skipBlock} and {@link #close} may be called meanwhile. */
    boolean isBusy();

    /**
     * Returns the request that starts at the lowest remaining block, or null once no layer reads any of them. The result
     * changes when its layer is merged away or its first block is repaired, skipped or overwritten. It is null too if the call
     * has made the repair {@link #isBusy busy} with the search for a layer, after which {@code onIdle} runs.
     */
    @Nullable
    Request findRequest(Runnable onIdle);

    /** Gives up the block at {@code address}. */
    void skipBlock(long address);

    /**
     * Overwrites the damaged blocks of the current request below {@code endAddress}. It leaves those for which {@code
     * sourceAppliedIndex} is outside the request's bounds, or {@code blocks} does not match the recorded checksum.
     *
     * @param blocks another replica's {@link Layers#readChanges} against {@link Layers#EMPTY} for the request's range
     * @param onOutcome runs once the written blocks are durable, and never inside this call
     */
    void writeBlocks(BlockBatch blocks, long endAddress, long sourceAppliedIndex, Consumer<Outcome> onOutcome);

    /** Ends the tracking of writes. Idempotent. */
    void close();
}
