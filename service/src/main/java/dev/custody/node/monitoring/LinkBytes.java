package dev.custody.node.monitoring;

import dev.custody.security.CertificateGrants;
import dev.custody.security.ChannelSecurity;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Counts the bytes on the sockets of a node's connections with the peer region. */
@ChannelHandler.Sharable
final class LinkBytes extends ChannelDuplexHandler {
    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder receivedBytes = new LongAdder();

    /** The counter goes in front of the handlers of {@code security}, and so includes their overhead. */
    ChannelSecurity meterChannels(ChannelSecurity security) {
        return new ChannelSecurity() {
            @Override
            public boolean isEncrypted() {
                return security.isEncrypted();
            }

            @Override
            public void secureAcceptedChannel(Channel channel) {
                security.secureAcceptedChannel(channel);
                channel.pipeline().addFirst(LinkBytes.this);
            }

            @Override
            public void secureDialedChannel(Channel channel) {
                security.secureDialedChannel(channel);
                channel.pipeline().addFirst(LinkBytes.this);
            }

            @Override
            public CertificateGrants getPeerGrants(Channel channel) {
                return security.getPeerGrants(channel);
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        receivedBytes.add(((ByteBuf) bytes).readableBytes());
        context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        sentBytes.add(((ByteBuf) bytes).readableBytes());
        context.write(bytes, promise);
    }

    void registerMeters(MeterRegistry registry) {
        Map.of("sent", sentBytes, "received", receivedBytes)
                .forEach((direction, total) -> FunctionCounter.builder("custody.link.bytes", total, LongAdder::sum)
                        .description("Bytes on the connections with the peer region")
                        .tag("direction", direction)
                        .register(registry));
    }
}
