package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.custody.api.model.Json;
import dev.custody.api.model.RequestHeaders;
import dev.custody.control.ChangeScope;
import dev.custody.model.Digests;
import dev.custody.security.Caller;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** The validated input of one request. Every method throws {@link ApiException} for bad input. */
final class ApiCall {
    private static final Pattern DECIMAL = Pattern.compile("\\d{1,18}(\\.\\d{1,9})?");
    private static final Pattern INTEGER = Pattern.compile("\\d{1,18}");

    private static final String CALLER_ATTRIBUTE = "custody.caller";
    private static final String REQUEST_ID_ATTRIBUTE = "custody.requestId";
    private static final String AUDIT_RECORDER_ATTRIBUTE = "custody.auditRecorder";
    private static final String BODY_ATTRIBUTE = "custody.body";

    private static final String CHANGE_ATTRIBUTE = "custody.change";
    private static final String RECORD_ATTRIBUTE = "custody.record";

    private final Context context;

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

    void setRequestId(String requestId) {
        context.attribute(REQUEST_ID_ATTRIBUTE, requestId);
    }

    /** Returns the ID under which the audit trail has this request, or an empty string for a dry run. */
    String getRequestId() {
        return requireNonNullElse(context.<String>attribute(REQUEST_ID_ATTRIBUTE), "");
    }

    void setAuditRecorder(Runnable recorder) {
        context.attribute(AUDIT_RECORDER_ATTRIBUTE, recorder);
    }

    /** Returns what stores the event of a request that is served without a quorum. It needs one, and may run after the response. */
    Runnable getAuditRecorder() {
        return requireNonNullElse(context.<Runnable>attribute(AUDIT_RECORDER_ATTRIBUTE), () -> {});
    }

    void setChange(ChangeRequest change) {
        context.attribute(CHANGE_ATTRIBUTE, change);
    }

    /** See {@link ChangeRequest#beginChange}. Returns null for a dry run. */
    @Nullable
    Integer beginChange(ChangeScope scope) {
        ChangeRequest change = context.attribute(CHANGE_ATTRIBUTE);
        return change == null ? null : change.beginChange(scope);
    }

    /** See {@link ChangeRequest#checkNotSuperseded}. A dry run passes. */
    void checkNotSuperseded(ChangeScope scope) {
        ChangeRequest change = context.attribute(CHANGE_ATTRIBUTE);
        if (change != null) {
            change.checkNotSuperseded(scope);
        }
    }

    void setRecordedRequest(RecordedRequest request) {
        context.attribute(RECORD_ATTRIBUTE, request);
    }

    /** Returns null for a dry run, and unless the client has supplied a request ID that the route records. */
    @Nullable
    RecordedRequest findRecordedRequest() {
        return context.attribute(RECORD_ATTRIBUTE);
    }

    /**
     * Returns whether this request is a repeat, and throws if that would conflict. Its record stays that of the earlier attempt.
     * Call it before the change begins.
     */
    boolean checkRecordWithoutStoring(ChangeScope scope) {
        RecordedRequest request = findRecordedRequest();
        if (request == null) {
            return false;
        }
        boolean isRepeat = request.predictConflict(scope);
        context.attribute(RECORD_ATTRIBUTE, null);
        return isRepeat;
    }

    /** Requests with one ID and one subject are repeats of each other. The default is the path. Call it before the change begins. */
    void setRequestSubject(Supplier<String> computeSubject) {
        RecordedRequest request = findRecordedRequest();
        if (request != null) {
            request.setSubject(computeSubject.get());
        }
    }

    /**
     * Returns what {@code readVersion} returned in the first attempt of this request that may have acted. A change that is
     * conditional on that version acts once. Call it after the change has begun.
     */
    long pinVersion(LongSupplier readVersion) {
        RecordedRequest request = findRecordedRequest();
        return request == null ? readVersion.getAsLong() : request.pinVersion(readVersion);
    }

    void recordResponse(byte[] json) {
        RecordedRequest request = findRecordedRequest();
        if (request != null) {
            request.recordResponse(json);
        }
    }

    /** Tells the client and the audit trail that an earlier attempt has made the change. */
    void markRepeated() {
        context.header(RequestHeaders.REPEATED, "true");
    }

    boolean isRepeated() {
        return context.res().containsHeader(RequestHeaders.REPEATED);
    }

    /** Covers the query and the body, whatever the order of their keys. */
    long digestParameters() {
        JsonNode body = parseBody(Json.MAPPER::readTree);
        String text = new TreeMap<>(parseQuery()) + " " + (body.isEmpty() ? "" : formatCanonicalJson(body));
        return ByteBuffer.wrap(Digests.computeSha256(text)).getLong();
    }

    static String formatCanonicalJson(JsonNode body) {
        try {
            return Json.MAPPER
                    .writer()
                    .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                    .writeValueAsString(body);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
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
