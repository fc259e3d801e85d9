package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs the pipeline of a dialed channel on a virtual clock. */
final class HandshakeTimeoutTest {
    /** One round trip for TCP's handshake and one for the transport's. TLS would add another. */
    private static final int ROUND_TRIP_COUNT = 2;

    @Test
    void acceptsReplyAtRoundTripOfOneSecond() {
        checkReplyIsAccepted(Duration.ofSeconds(1));
    }

    @Test
    void acceptsReplyAtRoundTripOfTwoSeconds() {
        checkReplyIsAccepted(Duration.ofSeconds(2));
    }

    @Test
    void allowsAnotherRoundTripAfterTheTlsHandshake() {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        HandshakeReader.initializeChannel(channel, _ -> {});

        advanceTime(channel, 4_000);
        channel.pipeline().fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);
        advanceTime(channel, 2_000);
        assertThat(channel.isOpen()).isTrue();

        advanceTime(channel, Handshake.TIMEOUT_MILLIS);
        assertThat(channel.isOpen()).isFalse();
    }

    private static void advanceTime(EmbeddedChannel channel, long millis) {
        channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
    }

    private static void checkReplyIsAccepted(Duration roundTripTime) {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        List<Handshake> replies = new ArrayList<>();
        HandshakeReader.initializeChannel(channel, replies::add);

        advanceTime(channel, ROUND_TRIP_COUNT * roundTripTime.toMillis());

        assertThat(channel.isOpen())
                .as("isOpen at roundTripTime=%s", roundTripTime)
                .isTrue();
        channel.writeInbound(Frames.encodeFrame(RawPeer.encodeHandshake("north", "a")));
        channel.finishAndReleaseAll();
        assertThat(replies).extracting(Handshake::sender).containsExactly(RawPeer.ID);
    }
}
