package dev.custody.replication;

import dev.custody.storage.CorruptDataException.DamagedBlocks;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The damaged blocks that no other replica could supply either. A rebuild would not restore them, so reads of them fail
 * at once and copies carry them as they are. After a restart they are found again.
 */
final class LostBlocks {
    private static final int MAX_BLOCK_COUNT = 65_536;

    private final NavigableMap<Long, Long> layerIdsByAddress = new TreeMap<>();

    /** Returns false if there is no room for the block. */
    boolean addFirstBlock(DamagedBlocks range) {
        if (layerIdsByAddress.size() == MAX_BLOCK_COUNT && !containsAddress(range.startAddress())) {
            return false;
        }
        layerIdsByAddress.put(range.startAddress(), range.layerId());
        return true;
    }

    /** Another layer may read another block at the same address, which may be repairable. */
    boolean containsFirstBlock(DamagedBlocks range) {
        return Long.valueOf(range.layerId()).equals(layerIdsByAddress.get(range.startAddress()));
    }

    /** Ignores the layer, which may have been merged into another since. */
    boolean containsAddress(long address) {
        return layerIdsByAddress.containsKey(address);
    }

    void removeRange(DamagedBlocks range) {
        layerIdsByAddress
                .subMap(range.startAddress(), range.endAddress())
                .values()
                .removeIf(layerId -> layerId == range.layerId());
    }
}
