package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.Json;
import dev.custody.api.model.Readiness;
import dev.custody.control.Maintenance;
import dev.custody.control.Region;
import dev.custody.control.RegionException;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.RequestIdConflictException;
import dev.custody.group.GroupClient;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.json.JavalinJackson;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP API. It speaks for the node's own region. Each request runs on its own virtual thread, and may block. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final String READINESS_PATH = "/v1/ready";

    /** A {@code port} of 0 picks a free one. */
    public record Settings(String nodeName, String bindHost, int port, ApiToken token) {}

    private final Settings settings;
    private final BooleanSupplier readiness;
    private final List<Route> routes = new ArrayList<>();
    private final Javalin javalin;
    private volatile boolean started;

    private ApiServer(
            Settings settings,
            Region region,
            Maintenance maintenance,
            GroupClient groupClient,
            JobStore jobStore,
            BooleanSupplier readiness) {
        this.settings = settings;
        this.readiness = readiness;
        GroupCalls calls = new GroupCalls(groupClient);
        GroupFinder finder = new GroupFinder(region, calls);
        routes.add(new Route(HandlerType.GET, READINESS_PATH, Set.of(), this::serveReadiness));
        routes.add(new Route(HandlerType.GET, "/v1/openapi.yaml", Set.of(), ApiServer::serveOpenApi));
        routes.addAll(new RegionRoutes(settings.nodeName(), region, finder).listRoutes());
        routes.addAll(new GroupRoutes(region, finder, calls).listRoutes());
        routes.addAll(new VerifyRoutes(finder, calls).listRoutes());
        routes.addAll(new JobRoutes(region, finder, calls, jobStore).listRoutes());
        routes.addAll(new BackupRoutes(region, finder, calls).listRoutes());
        routes.addAll(new MaintenanceRoutes(region, maintenance).listRoutes());
        javalin = Javalin.create(this::configureJavalin);
    }

    /** Until {@code readiness} has been true once, the region's caches may be incomplete and requests get status 503. */
    public static ApiServer start(
            Settings settings,
            Region region,
            Maintenance maintenance,
            GroupClient groupClient,
            JobStore jobStore,
            BooleanSupplier readiness) {
        ApiServer server = new ApiServer(settings, region, maintenance, groupClient, jobStore, readiness);
        server.javalin.start(settings.bindHost(), settings.port());
        return server;
    }

    public int getPort() {
        return javalin.port();
    }

    @Override
    public void close() {
        javalin.stop();
    }

    List<Route> listRoutes() {
        return List.copyOf(routes);
    }

    private void configureJavalin(JavalinConfig config) {
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        config.concurrency.useVirtualThreads = true;
        config.http.compressionStrategy = CompressionStrategy.NONE;
        config.jsonMapper(new JavalinJackson(Json.MAPPER, true));
        config.routes.before(this::checkAccess);
        routes.forEach(route -> config.routes.addHttpHandler(route.method(), route.path(), route::handleRequest));
        // Javalin has its own handler for HttpResponseException, which only one for the same class replaces.
        config.routes.exception(HttpResponseException.class, ApiServer::serveError);
        config.routes.exception(Exception.class, ApiServer::serveError);
    }

    private void checkAccess(Context context) {
        if (context.path().equals(READINESS_PATH)) {
            return;
        }
        if (!settings.token().matchesHeader(context.header("Authorization"))) {
            context.header("WWW-Authenticate", "Bearer");
            throw new ApiException(
                    ApiError.Code.UNAUTHORIZED,
                    "missing or wrong token; send the content of the node's api_token_file as \"Authorization: Bearer TOKEN\"");
        }
        if (context.path().equals(MaintenanceRoutes.REGION_RECOVERY_PATH)) {
            return;
        }
        if (!started && !readiness.getAsBoolean()) {
            throw new ApiException(ApiError.Code.UNAVAILABLE, "node %s is starting".formatted(settings.nodeName()));
        }
        started = true;
    }

    private void serveReadiness(Context context) {
        boolean ready = readiness.getAsBoolean();
        if (ready) {
            started = true;
        } else {
            context.status(ApiError.Code.UNAVAILABLE.getHttpStatus());
        }
        context.json(new Readiness(ready));
    }

    private static void serveOpenApi(Context context) {
        context.contentType("application/yaml")
                .result(requireNonNull(ApiServer.class.getResourceAsStream("openapi.yaml")));
    }

    private static void serveError(Exception exception, Context context) {
        ApiError.Code code = classifyError(exception);
        String message = String.valueOf(exception.getMessage());
        if (code == ApiError.Code.INTERNAL_ERROR) {
            LOG.error("{} {} failed", context.method(), context.path(), exception);
            message = "internal error; the node's log has the details: " + exception;
        }
        context.status(code.getHttpStatus()).json(new ApiError(code, message));
    }

    private static ApiError.Code classifyError(Exception exception) {
        return switch (exception) {
            case ApiException failure -> failure.getCode();
            case RequestIdConflictException _ -> ApiError.Code.REQUEST_ID_CONFLICT;
            case RegionException failure ->
                failure.getKind() == RegionException.Kind.REFUSED ? ApiError.Code.REFUSED : ApiError.Code.UNAVAILABLE;
            case HttpResponseException failure ->
                failure.getStatus() == ApiError.Code.NOT_FOUND.getHttpStatus()
                        ? ApiError.Code.NOT_FOUND
                        : ApiError.Code.INVALID_REQUEST;
            default -> ApiError.Code.INTERNAL_ERROR;
        };
    }
}
