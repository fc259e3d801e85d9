package dev.custody.api.model;

import dev.custody.model.AuditEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/audit}. {@code nextCursor} is null only at the end of the trail. */
public record AuditPage(
        String region, List<AuditEvent> events, @Nullable Long nextCursor) {}
