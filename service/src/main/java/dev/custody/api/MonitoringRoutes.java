package dev.custody.api;

import dev.custody.api.model.Health;
import dev.custody.api.model.Readiness;
import dev.custody.api.model.RestartReadiness;
import dev.custody.security.Role;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.util.List;

/** The probes and metrics of this node. They are all served while it starts. */
record MonitoringRoutes(NodeMonitor monitor) {
    private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    List<Route> listRoutes() {
        return List.of(
                Route.createPublic("/v1/health", this::serveHealth),
                Route.createPublic("/v1/ready", this::serveReadiness),
                Route.createRawGet("/v1/ready/restart", Role.VIEWER, this::serveRestartReadiness)
                        .allowWhileStarting(),
                Route.createRawGet("/metrics", Role.VIEWER, this::serveMetrics).allowWhileStarting());
    }

    private void serveHealth(Context context) {
        boolean healthy = monitor.isHealthy();
        respondToProbe(context, healthy, new Health(healthy));
    }

    private void serveReadiness(Context context) {
        boolean ready = monitor.isReady();
        respondToProbe(context, ready, new Readiness(ready));
    }

    private void serveRestartReadiness(Context context) {
        List<String> blockers = monitor.listRestartBlockers();
        respondToProbe(context, blockers.isEmpty(), new RestartReadiness(blockers.isEmpty(), blockers));
    }

    private void serveMetrics(Context context) {
        context.contentType(METRICS_CONTENT_TYPE).result(monitor.formatMetrics());
    }

    private static void respondToProbe(Context context, boolean passed, Object body) {
        context.status(passed ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE).json(body);
    }
}
