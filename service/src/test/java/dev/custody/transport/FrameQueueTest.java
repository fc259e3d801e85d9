package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FrameQueueTest {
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

    private byte[] addFrame(int groupNumber, int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        scheduler.getRandom().nextBytes(body);
        queue.addFrame(Frames.encodeFrame(body), new Flow(TrafficClass.FOREGROUND, new UUID(0, groupNumber)));
        return body;
    }

    private List<byte[]> receiveBodies() {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<ByteBuf>readOutbound());
        }
        List<byte[]> bodies = new ArrayList<>();
        for (ByteBuf body = receiver.readInbound(); body != null; body = receiver.readInbound()) {
            bodies.add(ByteBufUtil.getBytes(body));
            body.release();
        }
        return bodies;
    }
}
