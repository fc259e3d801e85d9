package dev.custody.api;

import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.EnsembleHealth;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;

/**
 * Lets a console that another node served call this node's API.
 *
 * <p>Every origin is allowed, because operators reach a console under names that no node knows. That is safe only while
 * the API accepts no credential that a browser attaches by itself, such as a cookie or a client certificate.
 */
final class CrossOriginAccess {
    private static final String API_PATHS = "/v1/*";
    private static final String PREFLIGHT_CACHE_SECONDS = "600";

    private CrossOriginAccess() {}

    static void addHandlers(RoutesConfig routes) {
        routes.before(
                API_PATHS,
                context -> context.header(Header.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                        .header(Header.ACCESS_CONTROL_EXPOSE_HEADERS, EnsembleHealth.CACHE_AGE_HEADER));
        routes.options(API_PATHS, CrossOriginAccess::servePreflight);
    }

    private static void servePreflight(Context context) {
        context.header(Header.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, Content-Type, " + ChangeCount.HEADER)
                .header(Header.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_CACHE_SECONDS)
                .status(HttpStatus.NO_CONTENT);
    }
}
