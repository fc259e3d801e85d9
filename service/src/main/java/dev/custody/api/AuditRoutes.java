package dev.custody.api;

import dev.custody.api.model.AuditPage;
import dev.custody.control.AuditTrail;
import dev.custody.control.Region;
import dev.custody.model.AuditEvent;
import dev.custody.model.SpecDifference;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reading the audit trail. */
record AuditRoutes(Region region, AuditTrail trail) {
    private static final List<String> ASYNCHRONOUS_ACTIONS = List.of("submit_job", "cancel_job", "rebuild_replicas");
    private static final Pattern GROUP_PATH = Pattern.compile("/v1/groups/((?:[\\w.-]|%\\p{XDigit}{2})++)/");
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 10_000;

    /** The largest value that a query parameter can have. */
    private static final long UNBOUNDED = 999_999_999_999_999_999L;

    List<Route> listRoutes() {
        return List.of(Route.createGet(
                "/v1/audit",
                this::listEvents,
                "group",
                "actor",
                "action",
                "request_id",
                "since_millis",
                "until_millis",
                "cursor",
                "limit"));
    }

    private AuditPage listEvents(ApiCall call) {
        AuditTrail.Page page =
                trail.listEvents(parseFilter(call), call.getInteger("cursor", UNBOUNDED, UNBOUNDED), (int)
                        call.getInteger("limit", DEFAULT_LIMIT, MAX_LIMIT));
        return new AuditPage(
                region.getName(),
                page.events().stream()
                        .map(event -> describeEvent(event)
                                .withRequestId(formatRequestId(event))
                                .withDetail(SpecDifference.hideParameterValues(event.detail())))
                        .toList(),
                page.nextCursor());
    }

    /** A request that only instructs a job or a rebuild has not changed a group. The groups' own events have the results. */
    private static AuditEvent describeEvent(AuditEvent event) {
        return ASYNCHRONOUS_ACTIONS.contains(event.action()) && event.outcome().equals(AuditEvent.DONE)
                ? event.withOutcome(AuditEvent.ACCEPTED)
                : event;
    }

    /** A request's own event has the ID as it was sent, which need not be valid. */
    private static String formatRequestId(AuditEvent event) {
        return event.group() == null ? event.requestId() : JobKeys.formatRequestId(event.requestId());
    }

    private static Predicate<AuditEvent> parseFilter(ApiCall call) {
        String group = call.findQueryParameter("group");
        String actor = call.findQueryParameter("actor");
        String action = call.findQueryParameter("action");
        String requestId = call.findQueryParameter("request_id");
        long sinceMillis = call.getInteger("since_millis", 0, UNBOUNDED);
        long untilMillis = call.getInteger("until_millis", UNBOUNDED, UNBOUNDED);
        String callerName = call.getCaller().name();
        return event -> isVisible(event, callerName)
                && matchesValue(group, findGroupName(event))
                && matchesValue(actor, event.actor())
                && matchesValue(action, event.action())
                && matchesValue(requestId, formatRequestId(event))
                && event.timeMillis() >= sinceMillis
                && event.timeMillis() < untilMillis;
    }

    /** A request belongs to the group that its path names. */
    private static @Nullable String findGroupName(AuditEvent event) {
        if (event.group() != null) {
            return event.group();
        }
        Matcher matcher = GROUP_PATH.matcher(event.detail());
        return matcher.lookingAt() ? URLDecoder.decode(matcher.group(1), StandardCharsets.UTF_8) : null;
    }

    /** A request's event can name any group, so a limited token sees only its own. */
    private static boolean isVisible(AuditEvent event, String callerName) {
        return event.group() != null
                ? CallerScope.allowsGroup(event.group())
                : CallerScope.getGroups().allowsAllGroups() || event.actor().equals(callerName);
    }

    private static boolean matchesValue(@Nullable String expected, @Nullable String actual) {
        return expected == null || expected.equalsIgnoreCase(actual);
    }
}
