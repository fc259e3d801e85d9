package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the pipeline of a dialed channel on a virtual clock. {@link Dialer} builds it before the channel connects. */
final class HandshakeTimeoutTest {
    /** One round trip for TCP's handshake and one for the transport's. TLS would add another. */
    private static final int ROUND_TRIP_COUNT = 2;

    @Test
    void acceptsReplyAtRoundTripOfOneSecond() {
        checkReplyIsAccepted(Duration.ofSeconds(1));
    }

    @Test
    @ExpectedToFail(
            value = "the handshake timeout of 3 s includes the TCP connect, so it expires before the reply",
            withExceptions = AssertionError.class)
    void acceptsReplyAtRoundTripOfTwoSeconds() {
        checkReplyIsAccepted(Duration.ofSeconds(2));
    }

    private static void checkReplyIsAccepted(Duration roundTripTime) {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        List<Handshake> replies = new ArrayList<>();
        HandshakeReader.initializeChannel(channel, replies::add);

        channel.advanceTimeBy(ROUND_TRIP_COUNT * roundTripTime.toMillis(), TimeUnit.MILLISECONDS);
        channel.runPendingTasks();

        assertThat(channel.isOpen())
                .as("isOpen at roundTripTime=%s", roundTripTime)
                .isTrue();
        channel.writeInbound(Frames.encodeFrame(RawPeer.encodeHandshake("north", "a")));
        channel.finishAndReleaseAll();
        assertThat(replies).extracting(Handshake::sender).containsExactly(RawPeer.ID);
    }
}
