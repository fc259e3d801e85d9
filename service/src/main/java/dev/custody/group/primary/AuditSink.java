package dev.custody.group.primary;

import dev.custody.model.AuditEvent;
import java.util.List;

/** Takes events for the region's audit trail. */
public interface AuditSink {
    /** Returns at once, and retries through outages. {@code onDurable} runs on any thread. */
    void submitEvents(List<AuditEvent> events, Runnable onDurable);
}
