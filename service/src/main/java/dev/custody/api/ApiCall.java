package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.Json;
import dev.custody.control.ChangeRequestCounter;
import dev.custody.security.Caller;
import io.javalin.http.Context;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** The validated input of one request. Every method throws {@link ApiException} for bad input. */
final class ApiCall {
    private static final Pattern DECIMAL = Pattern.compile("\\d{1,18}(\\.\\d{1,9})?");
    private static final Pattern INTEGER = Pattern.compile("\\d{1,18}");

    private static final String CALLER_ATTRIBUTE = "custody.caller";
    private static final String BODY_ATTRIBUTE = "custody.body";

    private static final String CHANGE_ATTRIBUTE = "custody.change";

    private final Context context;

    /** {@code count} includes this request. */
    private record BegunChange(ChangeRequestCounter counter, int count) {}

    private interface BodyParser<T> {
        T parseBytes(byte[] body) throws IOException;
    }

    ApiCall(Context context) {
        this.context = context;
    }

    void setCaller(Caller caller) {
        context.attribute(CALLER_ATTRIBUTE, caller);
    }

    /** Returns the holder of the request's token. A public route has none. */
    Caller getCaller() {
        return requireNonNull(context.attribute(CALLER_ATTRIBUTE));
    }

    /** Counts the request as a change, unless it has the header {@link ChangeCount#HEADER} and that is outdated. */
    void beginChange(ChangeRequestCounter counter) {
        String text = context.header(ChangeCount.HEADER);
        if (text != null && (!INTEGER.matcher(text).matches() || Long.parseLong(text) >= Integer.MAX_VALUE)) {
            throw ApiException.createInvalidRequest(
                    "header %s=\"%s\": expected the change_count of GET /v1/change-count"
                            .formatted(ChangeCount.HEADER, text));
        }
        Integer expectedCount = text == null ? null : Integer.valueOf(text);
        if (!counter.tryIncrement(expectedCount)) {
            throw createSupersededError();
        }
        if (expectedCount != null) {
            context.attribute(CHANGE_ATTRIBUTE, new BegunChange(counter, expectedCount + 1));
        }
    }

    /** Returns the count that this request has set, or null for a dry run and a request without that header. */
    @Nullable
    Integer findChangeCount() {
        BegunChange change = context.attribute(CHANGE_ATTRIBUTE);
        return change == null ? null : change.count();
    }

    /**
     * Throws if another change has begun after this one. The node can be paused at any point, so call it after reading
     * the state to be changed, and make the change conditional on that state.
     */
    void checkNotSuperseded() {
        BegunChange change = context.attribute(CHANGE_ATTRIBUTE);
        if (change != null && !change.counter().hasCount(change.count())) {
            throw createSupersededError();
        }
    }

    private static ApiException createSupersededError() {
        return new ApiException(
                ApiError.Code.SUPERSEDED,
                "another change has begun in the region since %s was read; read it again, and repeat the request"
                        .formatted(ChangeCount.HEADER));
    }

    String getPathParameter(String name) {
        return context.pathParam(name);
    }

    boolean getFlag(String name) {
        String text = getQueryParameter(name, "false");
        if (!text.equals("true") && !text.equals("false")) {
            throw createParameterError(name, text, "true or false");
        }
        return text.equals("true");
    }

    long getInteger(String name, long defaultValue, long maximum) {
        String text = getQueryParameter(name, Long.toString(defaultValue));
        if (!INTEGER.matcher(text).matches() || Long.parseLong(text) > maximum) {
            throw createParameterError(name, text, "a whole number from 0 to " + maximum);
        }
        return Long.parseLong(text);
    }

    Duration getSeconds(String name, int maximum) {
        String text = getQueryParameter(name, "0");
        if (!DECIMAL.matcher(text).matches() || Double.parseDouble(text) > maximum) {
            throw createParameterError(name, text, "a number from 0 to " + maximum);
        }
        return Duration.ofNanos(new BigDecimal(text).movePointRight(9).longValueExact());
    }

    <T> T readBody(Class<T> type) {
        T value = parseBody(bytes -> Json.MAPPER.readValue(bytes, type));
        if (value == null) {
            throw ApiException.createInvalidRequest("request body: expected a JSON object");
        }
        return value;
    }

    /** For a route that takes no keys. One that it ignored could be {@code dry_run}. */
    void checkEmptyBody() {
        JsonNode body = parseBody(Json.MAPPER::readTree);
        if (!body.isMissingNode() && !(body.isObject() && body.isEmpty())) {
            throw ApiException.createInvalidRequest(
                    "request body: expected none, or {}; %s takes options only in its query".formatted(context.path()));
        }
    }

    BodySummary summarizeBody(int maxTextLength) {
        return parseBody(body -> BodySummary.scanBody(body, maxTextLength));
    }

    /** Jackson leaves an absent component null, whatever its declaration says. */
    static void checkPresent(String field, @Nullable Object value) {
        if (value == null) {
            throw ApiException.createInvalidRequest("request body: " + field + " is required");
        }
    }

    private <T> T parseBody(BodyParser<T> parser) {
        try {
            byte[] body = context.attribute(BODY_ATTRIBUTE);
            if (body == null) {
                body = RequestBodies.readBody(context.req());
                context.attribute(BODY_ATTRIBUTE, body);
            }
            return parser.parseBytes(body);
        } catch (JsonProcessingException exception) {
            throw ApiException.createInvalidRequest(describeJsonError(exception));
        } catch (IOException exception) {
            throw ApiException.createInvalidRequest("request body cannot be read: " + exception.getMessage());
        }
    }

    private String getQueryParameter(String name, String defaultValue) {
        return requireNonNullElse(findQueryParameter(name), defaultValue);
    }

    @Nullable
    String findQueryParameter(String name) {
        List<String> values = parseQuery().getOrDefault(name, List.of());
        if (values.size() > 1) {
            throw createParameterError(name, values.toString(), "a single value");
        }
        return values.isEmpty() ? null : values.getFirst();
    }

    /** Javalin would decode the query with the body's charset, and drop each value that it cannot decode. */
    Map<String, List<String>> parseQuery() {
        try {
            return UrlEncoded.decodeQuery(requireNonNullElse(context.queryString(), ""));
        } catch (IllegalArgumentException exception) {
            throw ApiException.createInvalidRequest(
                    "the query is not percent-encoded UTF-8: " + exception.getMessage());
        }
    }

    private static ApiException createParameterError(String name, String text, String expected) {
        return ApiException.createInvalidRequest(
                "query parameter %s=\"%s\": expected %s".formatted(name, text, expected));
    }

    private static String describeJsonError(JsonProcessingException exception) {
        String path = exception instanceof JsonMappingException mapping
                ? mapping.getPath().stream()
                        .map(step -> "/" + requireNonNullElse(step.getFieldName(), step.getIndex()))
                        .collect(Collectors.joining())
                : "";
        String problem = switch (exception) {
            case UnrecognizedPropertyException unknown ->
                "unknown key, expected one of " + unknown.getKnownPropertyIds();
            case InvalidFormatException invalid ->
                "invalid value \"%s\"; see /v1/openapi.yaml".formatted(invalid.getValue());
            case MismatchedInputException _ ->
                path.isEmpty() ? "expected one JSON object" : "value of the wrong type; see /v1/openapi.yaml";
            default -> "invalid JSON: " + exception.getOriginalMessage();
        };
        return "request body%s: %s".formatted(path.isEmpty() ? "" : " at " + path, problem);
    }
}
