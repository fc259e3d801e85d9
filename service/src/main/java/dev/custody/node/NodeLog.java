package dev.custody.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import org.slf4j.LoggerFactory;

/**
 * Writes a node's log on a thread of its own, so that a blocked standard error stops no other thread. Lines that do not
 * fit the queue are dropped.
 */
final class NodeLog {
    private static final String OUTPUT_APPENDER_NAME = "STDERR";
    private static final int MAX_QUEUED_LINE_COUNT = 16_384;
    private static final int FLUSH_TIMEOUT_MILLIS = 1_000;
    private static final AsyncAppender QUEUE = new AsyncAppender();

    private NodeLog() {}

    static void startQueue() {
        var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        Appender<ILoggingEvent> output = root.getAppender(OUTPUT_APPENDER_NAME);
        // The rate limit must apply before the queue, or a frequent message would displace the rare ones.
        output.getCopyOfAttachedFiltersList().forEach(QUEUE::addFilter);
        output.clearAllFilters();
        QUEUE.setContext(root.getLoggerContext());
        QUEUE.setQueueSize(MAX_QUEUED_LINE_COUNT);
        QUEUE.setNeverBlock(true);
        QUEUE.setMaxFlushTime(FLUSH_TIMEOUT_MILLIS);
        QUEUE.addAppender(output);
        QUEUE.start();
        root.addAppender(QUEUE);
        root.detachAppender(output);
    }

    /** Waits up to {@link #FLUSH_TIMEOUT_MILLIS} for the queued lines, and drops all later ones. */
    static synchronized void stopQueue() {
        // An interrupted thread would not wait.
        boolean wasInterrupted = Thread.interrupted();
        QUEUE.stop();
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
