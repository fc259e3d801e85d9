package dev.custody.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class KeyUsageLimitTest {
    @Test
    void closesTheChannelAtTheLimit() {
        var channel = new EmbeddedChannel(new KeyUsageLimit(10));

        channel.writeOutbound(Unpooled.wrappedBuffer(new byte[9]));
        assertThat(channel.isOpen()).isTrue();
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
        channel.runPendingTasks();

        assertThat(channel.isOpen()).isFalse();
    }
}
