package dev.custody.node;

import static dev.custody.node.LogRateLimiter.BURST_LINE_COUNT;
import static dev.custody.node.LogRateLimiter.MAX_TEMPLATE_COUNT;
import static dev.custody.node.LogRateLimiter.MILLIS_PER_LINE;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class LogRateLimiterTest {
    private static final String LOGGER_NAME = "dev.custody.Example";

    private final LogRateLimiter limiter = new LogRateLimiter();

    @Test
    void boundsMessageThatRepeatsEverySecondForADay() {
        long durationMillis = Duration.ofDays(1).toMillis();

        long lineCount = LongStream.rangeClosed(0, durationMillis / 1000)
                .filter(second -> isLogged(createEvent(LOGGER_NAME, Level.WARN, "group={} failed", second * 1000)))
                .count();

        assertThat(lineCount).isEqualTo(BURST_LINE_COUNT + durationMillis / MILLIS_PER_LINE);
    }

    @Test
    void countsSuppressedLinesAndLimitsNoOtherMessage() {
        IntStream.range(0, 4000).forEach(_ -> limiter.decide(createEvent(LOGGER_NAME, Level.WARN, "frequent", 0)));

        assertThat(isLogged(createEvent(LOGGER_NAME, Level.WARN, "rare", 0))).isTrue();
        assertThat(isLogged(createEvent(LOGGER_NAME, Level.DEBUG, "frequent", 0)))
                .isTrue();
        LoggingEvent nextEvent = createEvent(LOGGER_NAME, Level.WARN, "frequent", MILLIS_PER_LINE);
        assertThat(isLogged(nextEvent)).isTrue();
        assertThat(nextEvent.getKeyValuePairs())
                .containsExactly(new KeyValuePair("suppressed_line_count", 4000L - BURST_LINE_COUNT));
    }

    @Test
    void boundsLibraryThatNeverRepeatsATemplate() {
        long lineCount = IntStream.range(0, 10_000)
                .filter(index -> isLogged(createEvent("library", Level.ERROR, "failure " + index, 0)))
                .count();

        assertThat(lineCount).isEqualTo(MAX_TEMPLATE_COUNT + BURST_LINE_COUNT);
        assertThat(isLogged(createEvent(LOGGER_NAME, Level.ERROR, "halting", 0)))
                .isTrue();
    }

    private boolean isLogged(LoggingEvent event) {
        return limiter.decide(event) != FilterReply.DENY;
    }

    private static LoggingEvent createEvent(String loggerName, Level level, String template, long timeMillis) {
        var event = new LoggingEvent();
        event.setLoggerName(loggerName);
        event.setLevel(level);
        event.setMessage(template);
        event.setTimeStamp(timeMillis);
        return event;
    }
}
