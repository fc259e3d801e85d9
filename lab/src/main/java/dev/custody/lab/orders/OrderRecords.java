package dev.custody.lab.orders;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The format of an order disk: fixed-size records from offset 0 without gaps, then zeroes. A record holds a magic
 * number (4 bytes), its index (8), the length of its text (4), the text in UTF-8, padding, and a CRC32C (4).
 */
public final class OrderRecords {
    static final int RECORD_BYTES = 512;
    private static final int HEADER_BYTES = 16;
    private static final int CHECKSUM_OFFSET = RECORD_BYTES - Integer.BYTES;
    static final int MAX_TEXT_BYTES = CHECKSUM_OFFSET - HEADER_BYTES;
    private static final int READ_BYTES = 1 << 20;

    /** "ORD1", whose last byte is the format version. */
    private static final int MAGIC = 0x4f524431;

    private static final byte[] UNUSED_RECORD = new byte[RECORD_BYTES];

    /** Random access to a disk or to its exported image. */
    public interface DiskReader {
        byte[] readBytes(long offset, int length) throws IOException;
    }

    private OrderRecords() {}

    /** Returns the text of every order on a disk. A damaged record throws. */
    public static List<String> readOrders(DiskReader disk, long sizeBytes) throws IOException {
        List<String> orders = new ArrayList<>();
        for (long offset = 0; offset < sizeBytes; offset += READ_BYTES) {
            byte[] bytes = disk.readBytes(offset, (int) Math.min(READ_BYTES, sizeBytes - offset));
            for (int start = 0; start + RECORD_BYTES <= bytes.length; start += RECORD_BYTES) {
                byte[] record = Arrays.copyOfRange(bytes, start, start + RECORD_BYTES);
                if (Arrays.equals(record, UNUSED_RECORD)) {
                    return orders;
                }
                orders.add(decodeRecord(orders.size(), record));
            }
        }
        return orders;
    }

    /** Returns the text of every order in a raw image file. */
    public static List<String> readOrders(Path imageFile) throws IOException {
        try (var image = new RandomAccessFile(imageFile.toFile(), "r")) {
            DiskReader reader = (offset, length) -> {
                byte[] bytes = new byte[length];
                image.seek(offset);
                image.readFully(bytes);
                return bytes;
            };
            return readOrders(reader, image.length());
        }
    }

    /** Finds the first unused record by binary search. */
    static long countRecords(DiskReader disk, long sizeBytes) throws IOException {
        long lowIndex = 0;
        long highIndex = sizeBytes / RECORD_BYTES;
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex) / 2;
            if (Arrays.equals(disk.readBytes(middleIndex * RECORD_BYTES, RECORD_BYTES), UNUSED_RECORD)) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    static byte[] encodeRecord(long recordIndex, byte[] text) {
        if (text.length > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException("an order holds at most %d bytes".formatted(MAX_TEXT_BYTES));
        }
        ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES)
                .putInt(MAGIC)
                .putLong(recordIndex)
                .putInt(text.length)
                .put(text);
        return record.putInt(CHECKSUM_OFFSET, computeChecksum(record.array())).array();
    }

    private static String decodeRecord(long recordIndex, byte[] bytes) throws IOException {
        ByteBuffer record = ByteBuffer.wrap(bytes);
        if (record.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)
                || record.getInt() != MAGIC
                || record.getLong() != recordIndex) {
            throw new IOException("the order record at index=%d is damaged".formatted(recordIndex));
        }
        return new String(bytes, HEADER_BYTES, record.getInt(), StandardCharsets.UTF_8);
    }

    private static int computeChecksum(byte[] record) {
        var checksum = new CRC32C();
        checksum.update(record, 0, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }
}
