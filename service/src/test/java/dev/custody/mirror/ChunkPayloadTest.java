package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.transport.WireCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkPayloadTest {
    private final BlockBatch blocks = BlockBatch.create(List.of(new Extent(7, 9, false)), new byte[2 * BLOCK_BYTES]);

    @Test
    void refusesEveryTruncatedFrame() {
        byte[] frame = ChunkPayload.compressBlocks(blocks).zstdFrame();

        assertThat(decompressFrame(frame).blocks().getBytes()).isEqualTo(blocks.getBytes());
        for (int length = 0; length < frame.length; length++) {
            assertThat(decompressFrame(Arrays.copyOf(frame, length))).isNull();
        }
    }

    @Test
    void refusesBlockThatFailsItsChecksum() {
        byte[] bytes = blocks.getBytes().clone();
        bytes[bytes.length - 1] = 1;

        assertThat(decompressFrame(Zstd.compress(bytes))).isNull();
    }

    @Test
    void refusesUncompressedChunkWhoseBlockFailsItsChecksum() {
        var codec = new WireCodec(List.of(MirrorMessage.class));
        UUID id = new UUID(1, 2);
        var chunk = new MirrorMessage.DeltaChunk(
                id, new Delta(1, 1, id, id), 0, 0, 0, 0, 9, new ChunkPayload(blocks, null), true, null);
        assertThat(codec.decodeMessage(codec.encodeMessage(chunk))).isInstanceOf(MirrorMessage.DeltaChunk.class);

        blocks.getBytes()[blocks.getDataOffset(1)] = 1;

        assertThatThrownBy(() -> codec.decodeMessage(codec.encodeMessage(chunk)))
                .hasMessageContaining("checksum");
    }

    @Test
    void refusesFrameThatExpandsBeyondAnyChunk() {
        BlockBatch oversized = BlockBatch.create(List.of(new Extent(0, 2048, false)), new byte[2048 * BLOCK_BYTES]);

        assertThat(ChunkPayload.compressBlocks(oversized).decompressBlocks(BlockBatch.EMPTY))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15, 16, 63, 64, 255, 256})
    void findsEveryBlocksPreviousVersion(int blockCount) {
        byte[] data = generateData(blockCount);
        BlockBatch base = createBatch(data);
        for (int offset = 0; offset < data.length; offset += BLOCK_BYTES - 1) {
            data[offset]++;
        }
        BlockBatch changed = createBatch(data);

        ChunkPayload payload = ChunkPayload.compressBlocks(changed, base);

        assertThat(payload.getByteCount()).isLessThan(data.length / 20);
        assertThat(payload.decompressBlocks(base).blocks().getBytes()).isEqualTo(changed.getBytes());
        assertThat(payload.decompressBlocks(BlockBatch.EMPTY)).isNull();
    }

    @Test
    void refusesDifferentBaseWithEqualBlockChecksums() {
        byte[] data = generateData(1);
        BlockBatch base = createSelfChecksummedBlock(data);
        data[100]++;
        BlockBatch otherBase = createSelfChecksummedBlock(data);
        assertThat(otherBase.getChecksum(0)).isEqualTo(base.getChecksum(0));

        assertThat(ChunkPayload.compressBlocks(base, base).decompressBlocks(otherBase))
                .isNull();
    }

    @Test
    void refusesUnsortedOrOversizedBaseExtents() {
        List<Extent> unsorted = List.of(new Extent(4, 6, false), new Extent(5, 7, false));
        List<Extent> oversized = List.of(new Extent(0, 1025, false));

        assertThatThrownBy(() -> new ChunkPayload(BlockBatch.EMPTY, new byte[1], unsorted))
                .hasMessageContaining("previousEndAddress=6");
        assertThatThrownBy(() -> new ChunkPayload(BlockBatch.EMPTY, new byte[1], oversized))
                .hasMessageContaining("limit");
    }

    private static byte[] generateData(int blockCount) {
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        new Random(blockCount).nextBytes(data);
        return data;
    }

    private static BlockBatch createBatch(byte[] data) {
        return BlockBatch.create(List.of(new Extent(0, data.length / BLOCK_BYTES, false)), data);
    }

    /** Ends the block with the CRC32C of its other bytes. */
    private static BlockBatch createSelfChecksummedBlock(byte[] data) {
        int checksumOffset = BLOCK_BYTES - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(data, 0, checksumOffset);
        ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).putInt(checksumOffset, (int) checksum.getValue());
        return createBatch(data);
    }

    private static ChunkPayload decompressFrame(byte[] frame) {
        return new ChunkPayload(BlockBatch.EMPTY, frame).decompressBlocks(BlockBatch.EMPTY);
    }
}
