package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.transport.WireCodec;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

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

        assertThat(ChunkPayload.compressBlocks(oversized).decompressBlocks()).isNull();
    }

    private static ChunkPayload decompressFrame(byte[] frame) {
        return new ChunkPayload(BlockBatch.EMPTY, frame).decompressBlocks();
    }
}
