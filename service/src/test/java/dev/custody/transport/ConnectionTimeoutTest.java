package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.ShardLoops;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the ticks for which a dialed connection stays open although nothing arrives on it. */
final class ConnectionTimeoutTest {
    @AutoClose
    private final ShardLoops loops = new ShardLoops(_ -> {});

    @ParameterizedTest
    @CsvSource(textBlock = """
        # hasNodeHeartbeats, sendsFrame, expectedTickCount
        false,               false,      13
        true,                true,       13
        true,                false,      253
        """)
    void closesUnlessItIsUnusedAndNodeHeartbeatsArrive(
            boolean hasNodeHeartbeats, boolean sendsFrame, int expectedTickCount) {
        NettyEventLoop loop = loops.getLoop(0);
        var handshake = new Handshake("north", RawPeer.ID, "a", 0, false, false);

        int tickCount = CompletableFuture.supplyAsync(
                        () -> {
                            var connection =
                                    new Connection(loop, loop, new EmbeddedChannel(), handshake, true, _ -> () -> {});
                            if (sendsFrame) {
                                connection.sendHeartbeat();
                            }
                            int openTickCount = 0;
                            for (; connection.isOpen(); openTickCount++) {
                                connection.handleTick(hasNodeHeartbeats ? 1 : Ticks.IDLE_TIMEOUT);
                            }
                            return openTickCount;
                        },
                        loop)
                .join();

        assertThat(tickCount).isEqualTo(expectedTickCount);
    }
}
