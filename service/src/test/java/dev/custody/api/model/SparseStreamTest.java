package dev.custody.api.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

public class SparseStreamTest {
    private static final int SIZE_BYTES = 10 << 20;

    @Test
    void decodesWhatWasEncoded() throws IOException {
        byte[] disk = new byte[SIZE_BYTES];
        new Random(1).nextBytes(disk);
        Arrays.fill(disk, 100, 1_000, (byte) 0);
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        SparseStreamWriter writer = new SparseStreamWriter(stream, SIZE_BYTES);
        writer.writeData(0, disk, 0, 100);
        writer.writeData(1_000, disk, 1_000, SIZE_BYTES - 1_000);
        writer.writeEnd();

        assertThat(Arrays.mismatch(decodeDisk(stream.toByteArray()), disk)).isEqualTo(-1);
    }

    @Test
    void detectsEveryTruncationAndFlippedBit() throws IOException {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        SparseStreamWriter writer = new SparseStreamWriter(stream, 64);
        writer.writeData(8, new byte[] {1, 2, 3}, 0, 3);
        writer.writeEnd();
        byte[] bytes = stream.toByteArray();

        for (int bitIndex = 0; bitIndex < bytes.length * Byte.SIZE; bitIndex++) {
            byte[] truncated = Arrays.copyOf(bytes, bitIndex / Byte.SIZE);
            byte[] corrupt = bytes.clone();
            corrupt[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> decodeDisk(truncated)).isInstanceOf(EOFException.class);
            assertThatThrownBy(() -> decodeDisk(corrupt)).isInstanceOf(IOException.class);
        }
    }

    public static byte[] decodeDisk(byte[] stream) throws IOException {
        SparseStreamReader reader = new SparseStreamReader(new ByteArrayInputStream(stream));
        ByteBuffer disk = ByteBuffer.allocate((int) reader.getSizeBytes());
        for (SparseStreamReader.Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
            disk.put((int) chunk.offset(), chunk.data());
        }
        return disk.array();
    }
}
