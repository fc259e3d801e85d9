package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import java.util.List;

/**
 * Consecutive blocks of one layer in a replica's copy.
 *
 * @param sequenceNumber counts the chunks of one export from 0
 * @param machineStatePart the next bytes of the state machine's state, which may be too large for one message
 * @param hasLostBlocks whether some blocks are known to fail their checksums
 * @param last whether this chunk completes the copy; every export has such a chunk
 * @param unreadableRanges in address order, the ranges for which damage hides the layer's writes
 * @param completedAddress unless 0, the copy has all layers' blocks below this address with this chunk, and none above
 * @param lostBlocks what the sender knows about the versions of the blocks that fail their checksums
 */
public record ReplicaChunk(
        @Wire(1) long sequenceNumber,
        @Wire(2) byte[] machineStatePart,
        @Wire(3) long layerId,
        @Wire(4) BlockBatch blocks,
        @Wire(5) boolean hasLostBlocks,
        @Wire(6) boolean last,
        @Wire(7) List<DamagedBlocks> unreadableRanges,
        @Wire(8) long completedAddress,
        @Wire(9) List<LostBlock> lostBlocks) {
    /**
     * A block that no in-sync replica could supply.
     *
     * @param secondChecksum as in a base's checksum file
     * @param isUnchanged whether the block is that of the layer's origin at the oldest index of the header's basis
     * @param actualSecondChecksum that of the sender's stored bytes if they fail {@code secondChecksum}, and otherwise 0
     */
    public record LostBlock(
            @Wire(1) long address,
            @Wire(2) int secondChecksum,
            @Wire(3) boolean isUnchanged,
            @Wire(4) int actualSecondChecksum) {}
}
