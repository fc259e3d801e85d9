package dev.custody.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a region's audit trail: an API request that asked for a change, or a change or result that a group committed.
 *
 * @param id the same in every copy of an event that was recorded twice
 * @param actor the name of an API token, or {@link #AUTOMATIC_ACTOR}
 * @param group null for a request
 * @param outcome {@link #DONE}, {@link #STARTED}, another final {@link Outcome}, or a request's API error code
 */
public record AuditEvent(
        @Stored("id") String id,
        @Stored("timeMillis") long timeMillis,
        @Stored("actor") String actor,
        @Stored("action") String action,
        @Stored("requestId") String requestId,
        @Stored("group") @Nullable String group,
        @Stored("outcome") String outcome,
        @Stored("detail") String detail) {
    /** No token can have this name. */
    public static final String AUTOMATIC_ACTOR = "(automatic)";

    /** The request is running, or its node failed before it could record the outcome. */
    public static final String STARTED = "started";

    /** The request has started work that outlasts it. */
    public static final String ACCEPTED = "accepted";

    public static final String DONE = "done";

    /** An earlier attempt has carried out the request, and this one has changed nothing. */
    public static final String REPEATED = "repeated";

    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\p{Zl}\\p{Zp}]");

    public AuditEvent withOutcome(String newOutcome) {
        return new AuditEvent(id, timeMillis, actor, action, requestId, group, newOutcome, detail);
    }

    public AuditEvent withRequestId(String newRequestId) {
        return new AuditEvent(id, timeMillis, actor, action, newRequestId, group, outcome, detail);
    }

    public AuditEvent withDetail(String newDetail) {
        return new AuditEvent(id, timeMillis, actor, action, requestId, group, outcome, newDetail);
    }

    /** Makes a user's text fit for {@link #detail}. A text above {@code maxLength} is cut there, and ends with three dots. */
    public static String formatDetail(String text, int maxLength) {
        return truncateText(escapeInvisibleCharacters(truncateText(text, maxLength)), maxLength);
    }

    private static String truncateText(String text, int maxLength) {
        if (text.length() <= maxLength) {
            return text;
        }
        boolean splitsPair = Character.isLowSurrogate(text.charAt(maxLength));
        return text.substring(0, maxLength - (splitsPair ? 1 : 0)) + "...";
    }

    /** Control and format characters could move a terminal's cursor or reorder the text around them. */
    private static String escapeInvisibleCharacters(String text) {
        return INVISIBLE_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group().chars().mapToObj("\\u%04X"::formatted).collect(Collectors.joining())));
    }
}
