package dev.custody.transport;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Extent;
import dev.custody.model.Wire;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FrameQueueTest {
    private static final MessageCodec CODEC = new MessageCodec(List.of(Batches.class));

    @Wire(1)
    record Batches(@Wire(1) List<BlockBatch> batches) implements Message {
        @Override
        public List<BlockBatch> listDetachedBlocks() {
            return batches;
        }
    }

    private final Scheduler scheduler = new Scheduler(1);
    private final EmbeddedChannel sender = new EmbeddedChannel();
    private final EmbeddedChannel receiver = new EmbeddedChannel(new Frames.Decoder(Frames.MAX_BODY_BYTES));
    private final FrameQueue queue = new FrameQueue(new SimulatedEventLoop(scheduler), sender, true);

    @AfterEach
    void releaseBuffers() {
        sender.finishAndReleaseAll();
        receiver.finishAndReleaseAll();
    }

    @Test
    void letsOtherFlowsOvertakeALargeFrameButNotItsOwn() {
        byte[] largeBody = addFrame(1, 16 * Frames.FRAGMENT_BYTES - Frames.HEADER_BYTES);
        byte[] followingBody = addFrame(1, 10);
        byte[] mediumBody = addFrame(2, 3 * Frames.FRAGMENT_BYTES);
        byte[] smallBody = addFrame(3, 4096);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(receiveBodies()).containsExactly(smallBody, mediumBody, largeBody, followingBody);
    }

    /** The indexes are those of the flags, the length, the frame's ID, and the content. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 7, 100})
    void refusesAFrameWithADamagedFragment(int byteIndex) {
        addFrame(1, 3 * Frames.FRAGMENT_BYTES);
        scheduler.runFor(Duration.ofSeconds(1));
        var fragment = (ByteBuf) List.copyOf(sender.outboundMessages()).get(1);
        fragment.setByte(byteIndex, fragment.getByte(byteIndex) ^ 0x20);

        assertThatThrownBy(this::receiveBodies).isInstanceOf(CorruptedFrameException.class);
        assertThat(receiver.inboundMessages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interleavesFramesWithDetachedDataAndRecyclesTheirBuffers(boolean isNative) throws IOException {
        var recycledCount = new AtomicInteger();
        List<BlockBatch> large = List.of(createBatch(200), createBatch(0), createBatch(1), createBatch(55));
        List<BlockBatch> medium = List.of(createBatch(16));
        for (List<BlockBatch> batches : List.of(large, medium)) {
            List<BlockBatch> pooled = batches.stream()
                    .map(blocks -> copyToBuffer(blocks, isNative, recycledCount::incrementAndGet))
                    .toList();
            addBatches(batches.size(), pooled);
            pooled.forEach(BlockBatch::releaseData);
        }
        assertThat(recycledCount).hasValue(0);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(receiveBatches())
                .extracting(BlockBatch::getBytes)
                .containsExactlyElementsOf(Stream.concat(medium.stream(), large.stream())
                        .map(BlockBatch::getBytes)
                        .toList());
        assertThat(recycledCount).hasValue(5);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 8", "0, 9", "0, 13", "0, 17", "0, 30", "0, 5000", "1, 0", "1, 7", "1, 100", "2, 8"})
    void refusesDetachedDataWithADamagedFragment(int fragmentIndex, int byteIndex) {
        addBatches(1, List.of(createBatch(40)));
        scheduler.runFor(Duration.ofSeconds(1));
        var fragment = (ByteBuf) List.copyOf(sender.outboundMessages()).get(fragmentIndex);
        fragment.setByte(byteIndex, fragment.getByte(byteIndex) ^ 0x20);

        assertThatThrownBy(this::receiveBatches).isInstanceOf(DecoderException.class);
    }

    private BlockBatch createBatch(int blockCount) {
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        scheduler.getRandom().nextBytes(data);
        return BlockBatch.create(List.of(new Extent(0, Math.max(1, blockCount), blockCount == 0)), data);
    }

    private static BlockBatch copyToBuffer(BlockBatch blocks, boolean isNative, Runnable recycler) {
        int byteCount = blocks.getDataByteCount();
        ByteBuffer content = isNative ? ByteBuffer.allocateDirect(byteCount) : ByteBuffer.allocate(byteCount);
        content.put(blocks.retainData().getContent()).flip();
        return BlockBatch.joinParts(blocks.copyIndex(), new BlockBuffer(content, recycler));
    }

    private void addBatches(int groupNumber, List<BlockBatch> batches) {
        queue.addFrame(
                Frames.finishFrame(CODEC.encodeFrame(new Batches(batches))),
                new Flow(TrafficClass.FOREGROUND, new UUID(0, groupNumber)));
    }

    private List<BlockBatch> receiveBatches() throws IOException {
        deliverOutput();
        List<BlockBatch> batches = new ArrayList<>();
        for (ByteBuf body = receiver.readInbound(); body != null; body = receiver.readInbound()) {
            batches.addAll(CODEC.decodeBody(body).listDetachedBlocks());
            body.release();
        }
        return batches;
    }

    private void deliverOutput() {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<ByteBuf>readOutbound());
        }
    }

    private byte[] addFrame(int groupNumber, int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        scheduler.getRandom().nextBytes(body);
        queue.addFrame(Frames.encodeFrame(body), new Flow(TrafficClass.FOREGROUND, new UUID(0, groupNumber)));
        return body;
    }

    private List<byte[]> receiveBodies() {
        deliverOutput();
        List<byte[]> bodies = new ArrayList<>();
        for (ByteBuf body = receiver.readInbound(); body != null; body = receiver.readInbound()) {
            bodies.add(ByteBufUtil.getBytes(body));
            body.release();
        }
        return bodies;
    }
}
