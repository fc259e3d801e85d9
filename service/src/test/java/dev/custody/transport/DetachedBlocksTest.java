package dev.custody.transport;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Extent;
import dev.custody.model.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DetachedBlocksTest {
    private static final int POOLED_BLOCK_COUNT = 64;
    private static final MessageCodec CODEC = new MessageCodec(List.of(Chunk.class));

    @Wire(1)
    record Chunk(@Wire(1) BlockBatch blocks) implements Message {
        @Override
        public BlockBatch getDetachedBlocks() {
            return blocks;
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "2, 100000", "64, 16384", "256, 4099", "257, 16384"})
    void deliversConsecutiveBatchesInReadsOfAnyLength(int blockCount, int readBytes) throws IOException {
        BlockBatch first = createBatch(blockCount, 1);
        BlockBatch second = createBatch(blockCount, 2);
        byte[] stream = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(encodeFrame(first), encodeFrame(second)));

        assertThat(decodeFrames(stream, readBytes))
                .extracting(BlockBatch::getBytes)
                .containsExactly(first.getBytes(), second.getBytes());
    }

    @Test
    void deliversALostBlock() throws IOException {
        BlockBatch received = transferBatch(createBatch(POOLED_BLOCK_COUNT, 1).withLostBlocks(List.of(3L)));

        assertThat(received.listLostAddresses()).containsExactly(3L);
    }

    @Test
    void refusesAFlippedBitInAnyByte() {
        byte[] frame = encodeFrame(createBatch(2, 1));
        for (int position = Integer.BYTES; position < frame.length; position++) {
            byte[] damaged = frame.clone();
            damaged[position] ^= (byte) (1 << (position % Byte.SIZE));

            assertThatThrownBy(() -> decodeFrames(damaged, damaged.length), "position=%d", position)
                    .isInstanceOf(DecoderException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK_BYTES, 3 * BLOCK_BYTES, Frames.MAX_DETACHED_BYTES + 1})
    void refusesDataWhoseLengthContradictsTheIndex(int dataBytes) {
        byte[] valid = encodeFrame(createBatch(2, 1));
        byte[] frame = Arrays.copyOf(valid, valid.length - 2 * BLOCK_BYTES + dataBytes);
        Frames.finishFrame(Unpooled.wrappedBuffer(frame).setInt(Frames.HEADER_BYTES, dataBytes));

        assertThatThrownBy(() -> decodeFrames(frame, frame.length))
                .hasMessageFindingMatch("detachedBytes=|contradicts its counts");
    }

    @Test
    void receivesIntoAlignedNativeMemory() throws IOException {
        try (BlockBuffer data =
                transferBatch(createBatch(POOLED_BLOCK_COUNT, 1)).retainData()) {
            assertThat(data.getContent().alignmentOffset(0, BLOCK_BYTES)).isZero();
        }
    }

    @Test
    void keepsTheIndexButRefusesTheDataAfterItsRelease() throws IOException {
        BlockBatch sent = createBatch(POOLED_BLOCK_COUNT, 1);
        BlockBatch received = transferBatch(sent);

        received.releaseData();

        assertThat(received.copyIndex()).isEqualTo(sent.copyIndex());
        assertThatThrownBy(received::getBytes).hasMessageContaining("after its release");
        assertThatThrownBy(received::retainData).hasMessageContaining("after its release");
    }

    @Test
    void keepsAQueuedFrameAndAHeapCopyIntactWhileBuffersAreRecycled() throws IOException {
        BlockBatch sent = createBatch(POOLED_BLOCK_COUNT, 1);
        BlockBatch forwarded = transferBatch(sent);
        ByteBuf queuedFrame = CODEC.encodeFrame(new Chunk(forwarded));
        BlockBatch moved = transferBatch(sent);
        moved.moveToHeap();

        List.of(forwarded, forwarded, moved).forEach(BlockBatch::releaseData);
        for (int seed = 2; seed < 5; seed++) {
            transferBatch(createBatch(POOLED_BLOCK_COUNT, seed));
        }

        assertThat(ByteBufUtil.getBytes(Frames.finishFrame(queuedFrame))).isEqualTo(encodeFrame(sent));
        assertThat(moved.getBytes()).isEqualTo(sent.getBytes());
        queuedFrame.release();
    }

    private static BlockBatch createBatch(int blockCount, long seed) {
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        new SplittableRandom(seed).nextBytes(data);
        return BlockBatch.create(List.of(new Extent(0, Math.max(1, blockCount), blockCount == 0)), data);
    }

    private static BlockBatch transferBatch(BlockBatch blocks) throws IOException {
        return decodeFrames(encodeFrame(blocks), 1 << 14).getFirst();
    }

    private static byte[] encodeFrame(BlockBatch blocks) {
        ByteBuf frame = Frames.finishFrame(CODEC.encodeFrame(new Chunk(blocks)));
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    private static List<BlockBatch> decodeFrames(byte[] stream, int readBytes) throws IOException {
        var channel = new EmbeddedChannel(new Frames.Decoder(Frames.MAX_BODY_BYTES));
        for (int position = 0; position < stream.length; position += readBytes) {
            channel.writeInbound(
                    Unpooled.copiedBuffer(stream, position, Math.min(readBytes, stream.length - position)));
        }
        List<BlockBatch> batches = new ArrayList<>();
        for (ByteBuf body = channel.readInbound(); body != null; body = channel.readInbound()) {
            batches.add(requireNonNull(CODEC.decodeBody(body).getDetachedBlocks()));
            body.release();
        }
        return batches;
    }
}
