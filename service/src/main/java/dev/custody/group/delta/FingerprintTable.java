package dev.custody.group.delta;

import dev.custody.model.Blocks;
import java.util.BitSet;

/**
 * Maps the fingerprints of the blocks that a shard's transfers have sent to their addresses, in fixed memory. Of the
 * fingerprints that share a slot, it keeps the one with the lowest hash. A full table is therefore a uniform sample of all
 * the blocks, and finds a duplicate equally well at any distance. An answer is only a hint.
 */
final class FingerprintTable {
    static final long NO_ADDRESS = -1;

    /** An owner's ID fits above an address in a positive long. ID 0 marks an empty slot. */
    private static final int MAX_OWNER_ID = (int) (Long.MAX_VALUE / Blocks.END_ADDRESS);

    private final int slotCount;
    private final BitSet openOwnerIds = new BitSet();
    private int[] tags = {};
    private long[] entries = {};
    private long ownerCount;
    private long offeredBlockCount;

    FingerprintTable(int slotCount) {
        this.slotCount = slotCount;
    }

    /** One transfer's part of the table. */
    final class Owner {
        private final long salt = mixBits(++ownerCount);
        private final int id = 1 + (int) (ownerCount % MAX_OWNER_ID);
        private long blockCount;

        /** Returns the address of this owner's first block with {@code fingerprint}; otherwise offers it {@code address}. */
        long findOrAddBlock(long fingerprint, long address) {
            if (entries.length == 0) {
                tags = new int[slotCount];
                entries = new long[slotCount];
            }
            openOwnerIds.set(id);
            long hash = mixBits(fingerprint ^ salt);
            int slotIndex = (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
            int tag = (int) hash;
            int slotOwnerId = (int) (entries[slotIndex] / Blocks.END_ADDRESS);
            if (slotOwnerId == id && tags[slotIndex] == tag) {
                return entries[slotIndex] % Blocks.END_ADDRESS;
            }
            if (!openOwnerIds.get(slotOwnerId) || tag < tags[slotIndex]) {
                tags[slotIndex] = tag;
                entries[slotIndex] = id * Blocks.END_ADDRESS + address;
            }
            blockCount++;
            offeredBlockCount++;
            return NO_ADDRESS;
        }

        /** Returns the mean number of blocks that compete for a slot. */
        double computeLoadFactor() {
            return (double) offeredBlockCount / slotCount;
        }

        /** Frees this owner's slots. Idempotent. */
        void close() {
            openOwnerIds.clear(id);
            offeredBlockCount -= blockCount;
            blockCount = 0;
        }
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
