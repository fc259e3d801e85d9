package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RpoHistoryTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long DAY_MILLIS = 24 * HOUR_MILLIS;

    @Test
    void keepsEveryBreachOfFortyDaysAndNoOlderOne() {
        RpoHistory history = createHistory(100, 3 * HOUR_MILLIS);

        assertThat(history.recorded()).containsExactly(new RpoHistory.Period(60 * DAY_MILLIS, 100 * DAY_MILLIS));
        assertThat(history.breaches()).hasSizeBetween(320, 321).allMatch(breach -> breach.mergedCount() == 1);
        assertThat(history.lag())
                .extracting(series -> series.maxAgesMillis().size())
                .containsExactly(3, 48, 40);
    }

    @Test
    void mergesBreachesAboveTheLimitWithoutLosingOne() {
        RpoHistory history = createHistory(30, HOUR_MILLIS);

        assertThat(history.breaches()).hasSize(RpoHistory.MAX_BREACH_COUNT);
        assertThat(history.breaches().stream()
                        .mapToInt(RpoHistory.Breach::mergedCount)
                        .sum())
                .isEqualTo(30 * 24);
        assertThat(LongStream.rangeClosed(1, 30 * 24).map(hour -> hour * HOUR_MILLIS))
                .allMatch(endMillis -> history.breaches().stream()
                        .anyMatch(breach ->
                                breach.startMillis() <= endMillis - 5_000 && breach.endMillis() >= endMillis));
    }

    @Test
    void forgetsTheShortestPeriodsAboveTheLimit() {
        RpoHistory history = createHistory(10, DAY_MILLIS);
        for (int index = 1; index <= 300; index++) {
            long startMillis = 10 * DAY_MILLIS + index * HOUR_MILLIS;
            history = history.withSegment(
                    new RpoHistory.Segment(startMillis, startMillis + index, 0, 60_000, null, null));
        }

        assertThat(history.recorded())
                .hasSize(RpoHistory.MAX_PERIOD_COUNT)
                .startsWith(new RpoHistory.Period(0, 10 * DAY_MILLIS));
        assertThat(history.breaches()).hasSize(10);
    }

    @Test
    void attributesAnAgeOnlyToTheMinutesThatHadIt() {
        RpoHistory.Segment segment = RpoHistory.Segment.createEmpty(50_000, 60_000, null)
                .extendTo(58_000, 7_000)
                .extendTo(65_000, 0)
                .extendTo(109_000, 44_000)
                .extendTo(115_000, 0)
                .extendTo(125_000, 8_000);

        assertThat(RpoHistory.EMPTY.withSegment(segment).lag().getFirst().maxAgesMillis())
                .containsExactly(7_000L, 44_000L, 8_000L);
    }

    /** Each interval ends with a breach of 5 s. */
    private static RpoHistory createHistory(int dayCount, long intervalMillis) {
        RpoHistory history = RpoHistory.EMPTY;
        for (long endMillis = intervalMillis; endMillis <= dayCount * DAY_MILLIS; endMillis += intervalMillis) {
            history = history.withSegment(new RpoHistory.Segment(
                            endMillis - intervalMillis, endMillis - 5_000, 60_000, 60_000, null, null))
                    .withSegment(new RpoHistory.Segment(
                            endMillis - 5_000, endMillis, 65_000, 60_000, RpoHistory.Cause.PAUSED, null));
        }
        return history;
    }

    @Test
    void givesEachIncarnationItsOwnBreachesAndLag() {
        RpoHistory history = RpoHistory.EMPTY
                .withSegment(
                        RpoHistory.Segment.createEmpty(0, 5_000, RpoHistory.Cause.PAUSED)
                                .extendTo(9_000, 14_000),
                        0)
                .withSegment(RpoHistory.Segment.createEmpty(10_000, 5_000, null).extendTo(20_000, 1_000), 3);

        var parts = history.splitByIncarnation(3);

        assertThat(parts.get(0L).breaches()).hasSize(1);
        assertThat(parts.get(3L).breaches()).isEmpty();
        assertThat(parts.get(3L).lag())
                .allMatch(series -> series.maxAgesMillis().equals(List.of(1_000L)));
        assertThat(history.splitByIncarnation(5).get(5L)).isEqualTo(RpoHistory.EMPTY);
    }
}
