package dev.custody.model;

/**
 * The flat block address space of a group. An address is {@code diskNumber << 36 | blockIndex}, so storage and
 * mirroring treat all the disks of a group as one sorted sequence of 4 KiB blocks.
 */
public final class Blocks {
    public static final int BLOCK_BYTES = 4096;
    private static final int BLOCK_INDEX_BITS = 36;
    public static final long MAX_DISK_BYTES = (1L << BLOCK_INDEX_BITS) * BLOCK_BYTES;
    public static final int MAX_DISK_COUNT = 4096;

    /** The exclusive upper bound of all addresses. */
    public static final long END_ADDRESS = (long) MAX_DISK_COUNT << BLOCK_INDEX_BITS;

    /** The largest payload of one read or write. */
    public static final int MAX_REQUEST_BYTES = 32 << 20;

    private Blocks() {}

    /** Returns the address of the block that holds the byte at {@code offset}. */
    public static long toAddress(int diskNumber, long offset) {
        return ((long) diskNumber << BLOCK_INDEX_BITS) + offset / BLOCK_BYTES;
    }

    /** Returns the address after the last block that holds a byte below {@code endOffset}. */
    public static long toEndAddress(int diskNumber, long endOffset) {
        return toAddress(diskNumber, endOffset + BLOCK_BYTES - 1);
    }

    /** Returns the byte offset of {@code address} from the start of disk {@code diskNumber}. */
    public static long toOffset(int diskNumber, long address) {
        return (address - toAddress(diskNumber, 0)) * BLOCK_BYTES;
    }

    public static int toDiskNumber(long address) {
        return (int) (address >>> BLOCK_INDEX_BITS);
    }
}
