package dev.custody.api;

import dev.custody.runtime.DescriptorBudget;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.component.LifeCycle;

/**
 * At the limit, new connections wait in the listen queue. Meanwhile idle ones are closed, and so are those that have
 * shown no valid token, however busy they are.
 */
final class ApiConnectionLimit {
    private static final Duration IDLE_TIMEOUT_AT_LIMIT = Duration.ofSeconds(1);

    /** A connection has at least this long for its TLS handshake and its first request's headers. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

    private final Set<EndPoint> authenticatedEndPoints = ConcurrentHashMap.newKeySet();

    void installLimit(Server server) {
        var limit = new NetworkConnectionLimit(DescriptorBudget.MAX_API_CONNECTION_COUNT, server);
        limit.setEndPointIdleTimeout(IDLE_TIMEOUT_AT_LIMIT.toMillis());
        server.addBean(limit);
        server.addEventListener(new LifeCycle.Listener() {
            @Override
            public void lifeCycleStarted(LifeCycle event) {
                checkConnections(server, limit, Set.of());
            }
        });
    }

    void markAuthenticated(Context context) {
        EndPoint endPoint = ServletContextRequest.getServletContextRequest(context.req())
                .getConnectionMetaData()
                .getConnection()
                .getEndPoint();
        authenticatedEndPoints.add(endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
    }

    /** Repeats until the server's scheduler stops. {@code earlierEndPoints} were open at the previous check. */
    private void checkConnections(Server server, NetworkConnectionLimit limit, Set<EndPoint> earlierEndPoints) {
        authenticatedEndPoints.removeIf(endPoint -> !endPoint.isOpen());
        if (limit.getNetworkConnectionCount() + limit.getPendingNetworkConnectionCount()
                >= limit.getMaxNetworkConnectionCount()) {
            earlierEndPoints.stream()
                    .filter(endPoint -> !authenticatedEndPoints.contains(endPoint))
                    .forEach(EndPoint::close);
        }
        Set<EndPoint> endPoints = Stream.of(server.getConnectors())
                .flatMap(connector -> connector.getConnectedEndPoints().stream())
                .collect(Collectors.toSet());
        server.getScheduler().schedule(() -> checkConnections(server, limit, endPoints), CHECK_INTERVAL);
    }
}
