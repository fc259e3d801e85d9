package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.CallerView;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.Json;
import dev.custody.control.AuditTrail;
import dev.custody.control.ChangeRequestCounter;
import dev.custody.control.Maintenance;
import dev.custody.control.Region;
import dev.custody.control.RegionException;
import dev.custody.control.Worker;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.RequestIdConflictException;
import dev.custody.group.rpc.AttachmentLister;
import dev.custody.group.rpc.GroupClient;
import dev.custody.security.AccessTokens;
import dev.custody.security.Caller;
import dev.custody.security.GroupPatterns;
import dev.custody.security.LoginException;
import dev.custody.security.Role;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.json.JavalinJackson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP API. It speaks for the node's own region. Each request runs on its own virtual thread, and may block. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

    /** An ID token lists its user's groups, and 200 of them take 11 KB. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    /** A {@code port} of 0 picks a free one. A null {@code tls} means plain HTTP. */
    public record Settings(
            String nodeName,
            String bindHost,
            int port,
            AccessTokens tokens,
            @Nullable SSLContext tls,
            long maxRequestMemoryBytes,
            Duration maxHoldDuration) {}

    private final Settings settings;
    private final NodeMonitor monitor;
    private final List<Route> routes = new ArrayList<>();
    private final ApiConnectionLimit connectionLimit = new ApiConnectionLimit();
    private final RequestMemory memory;
    private final PauseMonitor pauses;
    private final Worker pauseSampler =
            new Worker("pause-monitor", failure -> LOG.error("the change count was not sampled", failure));
    private final RequestAuditor auditor;
    private final ConsolePages console;
    private final Javalin javalin;

    private ApiServer(
            Settings settings,
            Region region,
            Maintenance maintenance,
            GroupClient groupClient,
            AttachmentLister attachments,
            JobStore jobStore,
            AuditTrail auditTrail,
            ChangeRequestCounter changes,
            NodeMonitor monitor) {
        this.settings = settings;
        this.monitor = monitor;
        memory = new RequestMemory(settings.maxRequestMemoryBytes());
        pauses = new PauseMonitor(changes, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        auditor = new RequestAuditor(auditTrail, changes, new ReentrantLock(true), pauses);
        console = new ConsolePages(region, settings.tls() != null);
        GroupCalls calls = new GroupCalls(groupClient);
        GroupFinder finder = new GroupFinder(region, calls);
        routes.addAll(new MonitoringRoutes(monitor).listRoutes());
        routes.addAll(new LoginRoutes(settings.tokens()).listRoutes());
        routes.add(Route.createRawGet("/v1/openapi.yaml", Role.VIEWER, ApiServer::serveOpenApi));
        routes.add(Route.createGet("/v1/caller", ApiServer::describeCaller).allowWhileStarting());
        routes.add(Route.createGet(
                "/v1/change-count", _ -> new ChangeCount(changes.readTable().getCount())));
        routes.addAll(new RegionRoutes(
                        settings.nodeName(), settings.tls() != null, region, maintenance, finder, calls, monitor)
                .listRoutes());
        routes.addAll(new WitnessRoutes(region, calls, monitor).listRoutes());
        routes.addAll(new GroupRoutes(region, finder, calls).listRoutes());
        routes.addAll(new AttachmentRoutes(region, attachments).listRoutes());
        routes.addAll(new ServerRoutes(region, finder, calls).listRoutes());
        routes.addAll(new ReportRoutes(region, finder, calls).listRoutes());
        routes.addAll(new VerifyRoutes(finder, calls).listRoutes());
        routes.addAll(new JobRoutes(region, finder, calls, jobStore, settings.maxHoldDuration()).listRoutes());
        routes.addAll(new BackupRoutes(region, finder, calls).listRoutes());
        routes.addAll(new MaintenanceRoutes(region, maintenance, monitor).listRoutes());
        routes.addAll(new AuditRoutes(region, auditTrail).listRoutes());
        routes.addAll(new CapacityRoutes(settings.nodeName(), region, monitor).listRoutes());
        javalin = Javalin.create(this::configureJavalin);
    }

    /** Until the node has started, the region's caches may be incomplete and requests get status 503. */
    public static ApiServer start(
            Settings settings,
            Region region,
            Maintenance maintenance,
            GroupClient groupClient,
            AttachmentLister attachments,
            JobStore jobStore,
            AuditTrail auditTrail,
            ChangeRequestCounter changes,
            NodeMonitor monitor) {
        ApiServer server = new ApiServer(
                settings, region, maintenance, groupClient, attachments, jobStore, auditTrail, changes, monitor);
        server.javalin.start(settings.bindHost(), settings.port());
        server.pauseSampler.scheduleRepeatedly(PauseMonitor.SAMPLE_INTERVAL, () -> {
            if (monitor.hasStarted()) {
                server.pauses.takeSample();
            }
        });
        return server;
    }

    public int getPort() {
        return javalin.port();
    }

    @Override
    public void close() {
        pauseSampler.close();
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
        config.jetty.modifyHttpConfiguration(http -> http.setRequestHeaderSize(MAX_HEADER_BYTES));
        config.jetty.modifyServer(connectionLimit::installLimit);
        SSLContext tls = settings.tls();
        if (tls != null) {
            config.jetty.addConnector(new HttpsConnector(tls, settings.bindHost(), settings.port())::createConnector);
        }
        routes.forEach(route ->
                config.routes.addHttpHandler(route.method(), route.path(), context -> serveRoute(route, context)));
        console.addHandlers(config.routes);
        CrossOriginAccess.addHandlers(config.routes);
        // Javalin has its own handler for HttpResponseException, which only one for the same class replaces.
        config.routes.exception(HttpResponseException.class, ApiServer::serveError);
        config.routes.exception(Exception.class, ApiServer::serveError);
    }

    private void serveRoute(Route route, Context context) throws Exception {
        Role role = route.role();
        if (role == null) {
            runHandler(route, context);
        } else {
            checkAccess(role, context);
            GroupPatterns groups = new ApiCall(context).getCaller().groups();
            memory.runRequest(
                    context, _ -> CallerScope.runRequest(groups, route, context, _ -> runHandler(route, context)));
        }
    }

    private void runHandler(Route route, Context context) throws Exception {
        if (!route.servedWhileStarting()) {
            checkStarted();
            Double cacheAgeSeconds = monitor.findCacheAgeSeconds();
            if (cacheAgeSeconds != null) {
                context.header(EnsembleHealth.CACHE_AGE_HEADER, Long.toString((long) Math.ceil(cacheAgeSeconds)));
            }
        }
        route.checkQuery(context);
        String auditAction = route.auditAction();
        if (auditAction == null) {
            route.handler().handle(context);
        } else {
            auditor.runAudited(route, auditAction, context);
        }
    }

    private void checkAccess(Role requiredRole, Context context) throws LoginException {
        Caller caller = settings.tokens().findCaller(context.header("Authorization"));
        if (caller == null) {
            throw new ApiException(
                    ApiError.Code.UNAUTHORIZED,
                    "missing, wrong or expired token; send one that the node's tokens_file lists as \"Authorization: Bearer TOKEN\"");
        }
        connectionLimit.markAuthenticated(context);
        if (!caller.role().includesRole(requiredRole)) {
            throw new ApiException(
                    ApiError.Code.FORBIDDEN,
                    "token %s is a viewer's; this request needs an operator's".formatted(caller.name()));
        }
        new ApiCall(context).setCaller(caller);
    }

    private void checkStarted() {
        if (!monitor.hasStarted()) {
            String reason = monitor.findQuorumWaitReason();
            throw new ApiException(
                    ApiError.Code.UNAVAILABLE,
                    "node %s is starting%s"
                            .formatted(
                                    settings.nodeName(),
                                    reason == null ? "" : ", and ZooKeeper has no quorum: " + reason));
        }
    }

    private static CallerView describeCaller(ApiCall call) {
        return new CallerView(
                call.getCaller().name(),
                call.getCaller().role(),
                call.getCaller().groups().patterns());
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
        if (code == ApiError.Code.UNAUTHORIZED) {
            context.header("WWW-Authenticate", "Bearer");
        }
        context.status(code.getHttpStatus()).json(new ApiError(code, ApiError.abbreviateMessage(message)));
    }

    static ApiError.Code classifyError(Exception exception) {
        return switch (exception) {
            case ApiException failure -> failure.getCode();
            case LoginException failure -> failure.isOutage() ? ApiError.Code.UNAVAILABLE : ApiError.Code.UNAUTHORIZED;
            case RequestIdConflictException _ -> ApiError.Code.REQUEST_ID_CONFLICT;
            case RegionException failure ->
                switch (failure.getKind()) {
                    case REFUSED -> ApiError.Code.REFUSED;
                    case UNAVAILABLE -> ApiError.Code.UNAVAILABLE;
                };
            case HttpResponseException failure ->
                failure.getStatus() == ApiError.Code.NOT_FOUND.getHttpStatus()
                        ? ApiError.Code.NOT_FOUND
                        : ApiError.Code.INVALID_REQUEST;
            default -> ApiError.Code.INTERNAL_ERROR;
        };
    }
}
