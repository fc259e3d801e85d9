package dev.custody.api;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** One operation of the API. A query parameter outside {@code queryParameters} is refused, so a typo changes nothing. */
record Route(HandlerType method, String path, Set<String> queryParameters, Handler handler) {
    static Route createGet(String path, Function<ApiCall, Object> operation, String... queryParameters) {
        return createJsonRoute(HandlerType.GET, path, operation, queryParameters);
    }

    static Route createPost(String path, Function<ApiCall, Object> operation, String... queryParameters) {
        return createJsonRoute(HandlerType.POST, path, operation, queryParameters);
    }

    void handleRequest(Context context) throws Exception {
        // Javalin drops a parameter that it cannot decode, which would turn dry_run=%zz into a real run.
        ApiException.validateInput(
                () -> URLDecoder.decode(requireNonNullElse(context.queryString(), ""), StandardCharsets.UTF_8));
        for (String name : context.queryParamMap().keySet()) {
            if (!queryParameters.contains(name)) {
                throw ApiException.createInvalidRequest("query parameter \"%s\" is unknown; %s accepts %s"
                        .formatted(name, path, new TreeSet<>(queryParameters)));
            }
        }
        handler.handle(context);
    }

    private static Route createJsonRoute(
            HandlerType method, String path, Function<ApiCall, Object> operation, String... queryParameters) {
        return new Route(
                method, path, Set.of(queryParameters), context -> context.json(operation.apply(new ApiCall(context))));
    }
}
