package dev.custody.storage.file;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C of metadata. */
public final class Checksums {
    private Checksums() {}

    public static int computeChecksum(ByteBuffer buffer, int position, int length) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.slice(position, length));
        return (int) crc.getValue();
    }

    /** Appends the checksum of the bytes before the buffer's position, and flips the buffer. */
    public static ByteBuffer appendChecksum(ByteBuffer buffer) {
        return buffer.putInt(computeChecksum(buffer, 0, buffer.position())).flip();
    }

    /** Returns whether the last four bytes of {@code buffer} are the checksum of the others. */
    public static boolean endsWithChecksum(ByteBuffer buffer) {
        int length = buffer.limit() - Integer.BYTES;
        return length >= 0 && buffer.getInt(length) == computeChecksum(buffer, 0, length);
    }
}
