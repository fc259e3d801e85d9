package dev.custody.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.Json;
import dev.custody.api.model.Readiness;
import dev.custody.api.model.RegionView;
import dev.custody.api.model.RequestHeaders;
import dev.custody.model.WitnessStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP server on loopback with scripted responses, which records its requests and can be frozen. */
public final class FakeNode implements AutoCloseable {
    public static final String TOKEN = "test-token";

    public record Request(String path, String query, JsonNode body, String changeCount, String requestId) {}

    /** Returns an {@link ApiError}, raw bytes, or a record to send as JSON. */
    public interface Handler {
        Object handleRequest(Request request) throws IOException;
    }

    private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final HttpServer server;
    private volatile boolean frozen;
    private volatile int featureLevel = 1;

    public FakeNode(String regionName) {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        setHandler("/v1/ready", _ -> new Readiness(true));
        setHandler(
                "/v1/region",
                _ -> new RegionView(
                        regionName,
                        new UUID(0, 1),
                        Map.of(),
                        List.of(),
                        null,
                        null,
                        List.of(),
                        null,
                        List.of(),
                        "0.4.0",
                        featureLevel,
                        List.of(),
                        false,
                        null));
        setHandler("/v1/witness", _ -> WitnessStatus.NONE);
        setHandler("/v1/change-count", _ -> new ChangeCount(0));
        server.createContext("/", this::serveExchange);
        server.setExecutor(executor);
        server.start();
    }

    public URI getUrl() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    public void setHandler(String path, Handler handler) {
        handlers.put(path, handler);
    }

    /** From now on, requests are accepted and never answered, as by a paused process. */
    public void freezeNode() {
        frozen = true;
    }

    /** From now on, connections are closed without a response, as by a crashing process. */
    public void crashNode() {
        frozen = true;
        closed.countDown();
    }

    public List<Request> listRequests(String path) {
        return requests.stream().filter(request -> request.path().equals(path)).toList();
    }

    @Override
    public void close() {
        closed.countDown();
        server.stop(0);
        executor.close();
    }

    private void serveExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            URI uri = exchange.getRequestURI();
            Request request = new Request(
                    uri.getPath(),
                    uri.getQuery(),
                    Json.MAPPER.readTree(exchange.getRequestBody()),
                    exchange.getRequestHeaders().getFirst(ChangeCount.HEADER),
                    exchange.getRequestHeaders().getFirst(RequestHeaders.REQUEST_ID));
            Object response = frozen ? null : createResponse(exchange, request);
            if (frozen) {
                closed.await();
                return;
            }
            byte[] body = response instanceof byte[] bytes ? bytes : Json.MAPPER.writeValueAsBytes(response);
            exchange.sendResponseHeaders(
                    response instanceof ApiError error ? error.error().getHttpStatus() : 200, body.length);
            exchange.getResponseBody().write(body);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private Object createResponse(HttpExchange exchange, Request request) throws IOException {
        requests.add(request);
        if (!request.path().equals("/v1/ready")
                && !request.path().startsWith("/v1/login")
                && !("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            return new ApiError(ApiError.Code.UNAUTHORIZED, "wrong token");
        }
        Handler handler = handlers.get(request.path());
        if (handler != null) {
            return handler.handleRequest(request);
        }
        return new ApiError(
                request.path().startsWith("/v1/jobs/") ? ApiError.Code.UNKNOWN_JOB : ApiError.Code.NOT_FOUND,
                "no handler for " + request.path());
    }
}
