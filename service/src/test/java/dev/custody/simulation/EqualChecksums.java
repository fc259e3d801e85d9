package dev.custody.simulation;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Makes blocks end in the CRC32C of their other bytes, as ext4's do. All such blocks have the same CRC32C. */
public final class EqualChecksums {
    private EqualChecksums() {}

    /** Changes each block that {@code data} covers completely when it is written at {@code diskOffset}. */
    public static byte[] embedChecksums(byte[] data, long diskOffset) {
        ByteBuffer buffer = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
        int checksumOffset = BLOCK_BYTES - Integer.BYTES;
        for (int offset = Math.floorMod(-diskOffset, BLOCK_BYTES);
                offset + BLOCK_BYTES <= data.length;
                offset += BLOCK_BYTES) {
            CRC32C crc = new CRC32C();
            crc.update(data, offset, checksumOffset);
            buffer.putInt(offset + checksumOffset, (int) crc.getValue());
        }
        return data;
    }
}
