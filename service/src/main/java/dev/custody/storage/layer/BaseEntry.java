package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * The first half of an entry in a base's checksum file, which is never 0. A base is overwritten in place, so a write that the
 * disk loses leaves the previous version, whose CRC32C may be the same. A checksum with another polynomial detects that.
 */
public final class BaseEntry {
    /** What releases up to 0.2.0 wrote, and what a block gets that is damaged when it is folded. */
    public static final int NO_SECOND_CHECKSUM = 1;

    private BaseEntry() {}

    public static int computeSecondChecksum(ByteBuffer content, int offset) {
        CRC32 crc = new CRC32();
        crc.update(content.slice(offset, BLOCK_BYTES));
        return (int) crc.getValue() | Integer.MIN_VALUE;
    }

    public static boolean matchesSecondChecksum(ByteBuffer content, int offset, int secondChecksum) {
        return secondChecksum == NO_SECOND_CHECKSUM || secondChecksum == computeSecondChecksum(content, offset);
    }
}
