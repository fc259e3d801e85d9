package dev.custody.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class CloseNotifyGateTest {
    private static final byte[] REQUESTS = RawClient.concatenateBytes(encodeRecord(300), encodeRecord(45));
    private static final byte[] STREAM = RawClient.concatenateBytes(REQUESTS, encodeRecord(19));

    @Test
    void withholdsOnlyTheLastRecordAtAnyReadSize() {
        for (int readBytes = 1; readBytes <= STREAM.length; readBytes++) {
            var delivered = new ByteArrayOutputStream();
            var channel = new EmbeddedChannel(
                    new CloseNotifyGate(() -> delivered.size() == REQUESTS.length),
                    new SimpleChannelInboundHandler<ByteBuf>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                            delivered.writeBytes(ByteBufUtil.getBytes(bytes));
                        }
                    });

            for (int offset = 0; offset < STREAM.length; offset += readBytes) {
                channel.writeInbound(
                        Unpooled.wrappedBuffer(STREAM, offset, Math.min(readBytes, STREAM.length - offset)));
            }
            assertThat(delivered.toByteArray()).as("readBytes=%d", readBytes).isEqualTo(REQUESTS);
        }
    }

    private static byte[] encodeRecord(int length) {
        return ByteBuffer.allocate(5 + length)
                .put(new byte[] {23, 3, 3})
                .putShort((short) length)
                .array();
    }
}
