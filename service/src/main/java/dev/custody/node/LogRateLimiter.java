package dev.custody.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.event.KeyValuePair;

/**
 * Bounds the log's growth while a fault affects thousands of groups or lasts for days. Each message template has a
 * token bucket, so a frequent message never hides a rare one. DEBUG output, which is off by default, is not limited.
 */
public final class LogRateLimiter extends Filter<ILoggingEvent> {
    static final int BURST_LINE_COUNT = 200;
    static final long MILLIS_PER_LINE = TimeUnit.SECONDS.toMillis(10);

    /** A library may concatenate values into its templates. Templates beyond this count share one bucket. */
    static final int MAX_TEMPLATE_COUNT = 1024;

    private static final class Bucket {
        long creditMillis = BURST_LINE_COUNT * MILLIS_PER_LINE;
        long updateMillis;
        long suppressedCount;

        boolean tryAcquire(long nowMillis) {
            long elapsedMillis = Math.max(0, nowMillis - updateMillis);
            updateMillis = nowMillis;
            creditMillis = Math.min(BURST_LINE_COUNT * MILLIS_PER_LINE, creditMillis + elapsedMillis);
            if (creditMillis < MILLIS_PER_LINE) {
                return false;
            }
            creditMillis -= MILLIS_PER_LINE;
            return true;
        }
    }

    private final Map<String, Bucket> bucketsByTemplate = new HashMap<>();
    private final Bucket sharedBucket = new Bucket();

    @Override
    public synchronized FilterReply decide(ILoggingEvent event) {
        if (!event.getLevel().isGreaterOrEqual(Level.INFO)) {
            return FilterReply.NEUTRAL;
        }
        Bucket bucket = getBucket(event);
        if (!bucket.tryAcquire(event.getTimeStamp())) {
            bucket.suppressedCount++;
            return FilterReply.DENY;
        }
        if (bucket.suppressedCount > 0 && event instanceof LoggingEvent line) {
            line.addKeyValuePair(new KeyValuePair("suppressed_line_count", bucket.suppressedCount));
            bucket.suppressedCount = 0;
        }
        return FilterReply.NEUTRAL;
    }

    private Bucket getBucket(ILoggingEvent event) {
        String template = event.getLoggerName() + ": " + event.getMessage();
        // The product's own templates are constants, and must not be crowded out by a library's.
        boolean hasRoom = bucketsByTemplate.size() < MAX_TEMPLATE_COUNT
                || event.getLoggerName().startsWith("dev.custody.");
        return hasRoom
                ? bucketsByTemplate.computeIfAbsent(template, _ -> new Bucket())
                : bucketsByTemplate.getOrDefault(template, sharedBucket);
    }
}
