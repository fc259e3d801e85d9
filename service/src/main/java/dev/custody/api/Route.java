package dev.custody.api;

import dev.custody.security.Role;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API. A query parameter outside {@code queryParameters} is refused, so a typo changes nothing.
 *
 * @param role what the caller's token must allow; null if the route needs no token
 * @param auditAction the action under which its requests enter the audit trail; null if it changes nothing
 * @param repeatPolicy how it acts once for a request ID; null if it changes nothing
 * @param servedWhileStarting whether it is served before the node has first been ready
 */
record Route(
        HandlerType method,
        String path,
        Set<String> queryParameters,
        @Nullable Role role,
        @Nullable String auditAction,
        @Nullable RepeatPolicy repeatPolicy,
        boolean servedWhileStarting,
        Handler handler) {
    /** The attribute of a {@link Context} that holds its JSON response before encoding. */
    static final String RESPONSE_ATTRIBUTE = "response";

    /** A GET that anyone may send at any time. */
    static Route createPublic(String path, Handler handler) {
        return new Route(HandlerType.GET, path, Set.of(), null, null, null, true, handler);
    }

    /** A POST that anyone may send at any time. It must change nothing. */
    static Route createPublicPost(String path, Handler handler) {
        return new Route(HandlerType.POST, path, Set.of(), null, null, null, true, handler);
    }

    /** A GET that writes its own response. */
    static Route createRawGet(String path, Role role, Handler handler, String... queryParameters) {
        return new Route(HandlerType.GET, path, Set.of(queryParameters), role, null, null, false, handler);
    }

    static Route createGet(String path, Function<ApiCall, Object> operation, String... queryParameters) {
        return createRawGet(path, Role.VIEWER, respondWithJson(operation), queryParameters);
    }

    /** A POST that only reads. It is not audited, so {@code AccessControlTest} lists each one. */
    static Route createQuery(String path, Role role, Function<ApiCall, Object> operation, String... queryParameters) {
        return new Route(
                HandlerType.POST, path, Set.of(queryParameters), role, null, null, false, respondWithJson(operation));
    }

    /** A POST that changes something. It needs an operator's token, and is audited unless it is a dry run. */
    static Route createChange(
            String path,
            String auditAction,
            RepeatPolicy repeatPolicy,
            Function<ApiCall, Object> operation,
            String... queryParameters) {
        return new Route(
                HandlerType.POST,
                path,
                Set.of(queryParameters),
                Role.OPERATOR,
                auditAction,
                repeatPolicy,
                false,
                respondWithJson(operation));
    }

    Route allowWhileStarting() {
        return new Route(method, path, queryParameters, role, auditAction, repeatPolicy, true, handler);
    }

    void checkQuery(Context context) {
        for (String name : new ApiCall(context).parseQuery().keySet()) {
            if (!queryParameters.contains(name)) {
                throw ApiException.createInvalidRequest("query parameter \"%s\" is unknown; %s accepts %s"
                        .formatted(name, path, new TreeSet<>(queryParameters)));
            }
        }
    }

    private static Handler respondWithJson(Function<ApiCall, Object> operation) {
        return context -> {
            var call = new ApiCall(context);
            Object response = operation.apply(call);
            context.attribute(RESPONSE_ATTRIBUTE, response);
            byte[] json = DependencyRedaction.selectMapper().writeValueAsBytes(response);
            // The attribute keeps the records, which take about as much again.
            RequestMemory.reserveOutput(2L * json.length);
            call.recordResponse(json);
            context.contentType(ContentType.APPLICATION_JSON).result(json);
        };
    }
}
