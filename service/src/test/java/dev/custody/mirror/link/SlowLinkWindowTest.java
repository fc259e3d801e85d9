package dev.custody.mirror.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The link has had a round trip of 40 ms until time 0. */
final class SlowLinkWindowTest {
    private static final long REGULAR_BYTES = 2 << 20;

    private final SlowLinkWindow window = new SlowLinkWindow();

    @BeforeEach
    void measureRoundTrip() {
        deliverBytes(0, REGULAR_BYTES, 40);
    }

    @Test
    void ignoresOneNodesSilenceAndASilenceWithoutTraffic() {
        window.recordSilence(100, REGULAR_BYTES);
        window.recordSilence(5_000, 4096);

        assertThat(window.isLimiting()).isFalse();
    }

    @Test
    void staysSmallAfterASilenceIfReceiptsAreLate() {
        window.recordSilence(5_000, REGULAR_BYTES);

        for (int chunkIndex = 0; chunkIndex < 100; chunkIndex++) {
            deliverBytes(6_000 + 700L * chunkIndex, LinkCapacity.MIN_CHUNK_BYTES, 700);
        }

        assertThat(window.getWindowBytes()).isEqualTo(LinkCapacity.MIN_CHUNK_BYTES);
    }

    @Test
    void endsWithinFiveRoundTripsAfterARealCut() {
        window.recordSilence(5_000, REGULAR_BYTES);
        assertThat(window.isLimiting()).isTrue();

        for (int roundIndex = 0; roundIndex < 5; roundIndex++) {
            deliverBytes(6_000 + 40L * roundIndex, window.getWindowBytes(), 40);
        }

        assertThat(window.isLimiting()).isFalse();
    }

    private void deliverBytes(long nowMillis, long byteCount, long latencyMillis) {
        window.recordDelivery(nowMillis, byteCount, byteCount * latencyMillis);
        window.updateWindow(nowMillis, latencyMillis, 0, REGULAR_BYTES);
    }
}
