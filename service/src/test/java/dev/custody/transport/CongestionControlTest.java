package dev.custody.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.custody.runtime.ShardLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CongestionControlTest {
    @TempDir
    Path settingsDirectory;

    @ParameterizedTest
    @CsvSource(textBlock = """
        # defaultName, allowedNames, isReplacementExpected
        bbr,   reno bbr,   true
        bbr3,  bbr3 reno,  true
        bbr,   bbr,        false
        cubic, reno cubic, false
        dctcp, reno dctcp, false
        """)
    void replacesOnlyBbr(String defaultName, String allowedNames, boolean isReplacementExpected) throws IOException {
        Files.writeString(settingsDirectory.resolve("tcp_congestion_control"), defaultName + "\n");
        Files.writeString(settingsDirectory.resolve("tcp_allowed_congestion_control"), allowedNames + "\n");

        assertThat(CongestionControl.needsReplacement(settingsDirectory)).isEqualTo(isReplacementExpected);
    }

    @Test
    void keepsTheDefaultIfTheSettingsAreMissing() {
        assertThat(CongestionControl.needsReplacement(settingsDirectory)).isFalse();
    }

    @Test
    void selectsRenoOnTheSocket() {
        assumeTrue(Epoll.isAvailable());
        try (var loops = new ShardLoops(Throwable::printStackTrace)) {
            Bootstrap bootstrap = loops.getLoop(0).createBootstrap().handler(new ChannelInboundHandlerAdapter());
            CongestionControl.selectUnpacedAlgorithm(bootstrap);

            Channel channel = bootstrap.register().syncUninterruptibly().channel();

            assertThat(US_ASCII.decode(channel.config().getOption(CongestionControl.OPTION))
                            .toString())
                    .startsWith("reno");
        }
    }
}
