package dev.custody.mirror.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkDelayTest {
    private final LinkDelay delay = new LinkDelay();
    private long nowMillis;

    @ParameterizedTest
    @ValueSource(longs = {80, 125, 300})
    void keepsWindowJustAboveGrowingRoundTrip(long roundTripMillis) {
        delay.recordLatency(nowMillis, 80);
        simulateFullLink(80);

        simulateFullLink(roundTripMillis);

        assertThat(delay.getWindowMillis() - roundTripMillis).isBetween(20L, 60L);
    }

    /** Runs for 10 s. On a full link, a receipt takes as long as the window's deliveries. */
    private void simulateFullLink(long roundTripMillis) {
        for (long endMillis = nowMillis + 10_000; nowMillis < endMillis; nowMillis += 10) {
            delay.recordLatency(nowMillis, Math.max(roundTripMillis, delay.getWindowMillis()));
        }
    }
}
