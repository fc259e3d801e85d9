package dev.custody.control;

import dev.custody.group.primary.AuditSink;
import dev.custody.model.AuditEvent;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A region's record of who changed what. Its own methods block, and throw {@link RegionException}. Thread-safe. */
public interface AuditTrail extends AuditSink {
    /** {@code nextCursor} is null at the end of the trail. A page before the end may be short, or even empty. */
    record Page(List<AuditEvent> events, @Nullable Long nextCursor) {}

    /** Returns once {@code event} is durable. The result replaces the event's outcome, and never throws. */
    Consumer<String> recordEvent(AuditEvent event);

    /** Returns matching events, most recently recorded first. The first {@code cursor} is {@link Long#MAX_VALUE}. */
    Page listEvents(Predicate<AuditEvent> filter, long cursor, int limit);
}
