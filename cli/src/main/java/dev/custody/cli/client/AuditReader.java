package dev.custody.cli.client;

import dev.custody.api.model.AuditPage;
import dev.custody.model.AuditEvent;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads a region's audit trail page by page. */
public record AuditReader(ApiClient region) {
    private static final int MAX_PAGE_SIZE = 10_000;

    /** Returns up to {@code limit} distinct events, most recently recorded first. {@code filters} are query parameters. */
    public List<AuditEvent> listEvents(Map<String, String> filters, long limit) {
        String query = filters.entrySet().stream()
                .map(filter ->
                        "&" + filter.getKey() + "=" + URLEncoder.encode(filter.getValue(), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
        Map<String, AuditEvent> eventsById = new LinkedHashMap<>();
        String cursor = "";
        while (eventsById.size() < limit) {
            long pageSize = Math.min(limit - eventsById.size(), MAX_PAGE_SIZE);
            AuditPage page = region.sendRequest("/v1/audit?limit=" + pageSize + query + cursor, null, AuditPage.class);
            page.events().forEach(event -> eventsById.putIfAbsent(event.id(), event));
            if (page.nextCursor() == null) {
                break;
            }
            cursor = "&cursor=" + page.nextCursor();
        }
        return List.copyOf(eventsById.values());
    }
}
