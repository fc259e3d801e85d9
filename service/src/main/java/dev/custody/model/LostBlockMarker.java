package dev.custody.model;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The data block that stands for a lost one in a copy. It is stored and mirrored like any other, and a client's read of
 * it fails. Its checksum is the complement of its content's, so no client can write one.
 */
public final class LostBlockMarker {
    private static final byte[] CONTENT = "LOST".repeat(BLOCK_BYTES / 4).getBytes(StandardCharsets.US_ASCII);
    static final int CHECKSUM = ~BlockBatch.computeChecksum(CONTENT, 0);

    private LostBlockMarker() {}

    /** Returns whether the block at {@code offset}, whose recorded checksum is {@code checksum}, is a marker. */
    public static boolean isMarker(byte[] data, int offset, int checksum) {
        return checksum == CHECKSUM && Arrays.equals(data, offset, offset + BLOCK_BYTES, CONTENT, 0, BLOCK_BYTES);
    }

    /** Writes a marker at {@code offset}, and returns the checksum to record. */
    static int writeMarker(byte[] data, int offset) {
        System.arraycopy(CONTENT, 0, data, offset, BLOCK_BYTES);
        return CHECKSUM;
    }
}
