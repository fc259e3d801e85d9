package dev.custody.lab.link;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.sun.management.UnixOperatingSystemMXBean;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.custody.api.model.Json;
import dev.custody.config.Tokens;
import dev.custody.config.YamlFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Objects;

/** The emulator's process: an {@link EmulatedLink} and the HTTP control interface that {@link LinkControl} calls. */
public final class LinkEmulator implements Closeable {
    private static final int MAX_BODY_BYTES = 4096;

    private final EmulatedLink link;
    private final byte[] expectedAuthorization;
    private final HttpServer controlServer;

    LinkEmulator(LinkConfiguration configuration, int maxConnectionCount) throws IOException {
        expectedAuthorization = ("Bearer " + Tokens.readToken(configuration.tokenFile())).getBytes(UTF_8);
        link = new EmulatedLink(configuration.settings(), maxConnectionCount);
        for (LinkConfiguration.Route route : configuration.routes()) {
            link.openRoute(route);
        }
        controlServer = HttpServer.create(
                EmulatedLink.toLoopbackAddress(configuration.controlPort()), 0, "/", this::handleRequest);
        controlServer.start();
    }

    /** The only argument is the path of a {@link LinkConfiguration} file. */
    public static void main(String[] arguments) throws IOException {
        // A half-working link would pass for a network fault, and distort whatever is being measured.
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var _ = new LinkEmulator(
                YamlFiles.read(Path.of(arguments[0]), LinkConfiguration.class), computeMaxConnectionCount());
    }

    @Override
    public void close() throws IOException {
        controlServer.stop(0);
        link.close();
    }

    /**
     * A heal releases every connection attempt that was abandoned during the cut, which can exceed the descriptor limit.
     * A connection has two sockets, and a tenth of the limit is reserved for listeners, selectors and files.
     */
    private static int computeMaxConnectionCount() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return (int) (system.getMaxFileDescriptorCount() * 0.9 / 2);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            int statusCode = isAuthorized(exchange) ? applyRequest(exchange) : HTTP_UNAUTHORIZED;
            exchange.sendResponseHeaders(statusCode, statusCode == HTTP_OK ? 0 : -1);
            if (statusCode == HTTP_OK) {
                Json.MAPPER.writeValue(exchange.getResponseBody(), link.getStatus());
            }
        }
    }

    private boolean isAuthorized(HttpExchange exchange) {
        String authorization =
                Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
        return MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization);
    }

    private int applyRequest(HttpExchange exchange) throws IOException {
        switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
            case "GET /status" -> {}
            case "POST /cut" -> link.setCut(true);
            case "POST /heal" -> link.setCut(false);
            case "POST /settings" -> {
                byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES);
                try {
                    link.updateSettings(Json.MAPPER.readValue(body, LinkSettings.class));
                } catch (JsonProcessingException _) {
                    return HTTP_BAD_REQUEST;
                }
            }
            default -> {
                return HTTP_NOT_FOUND;
            }
        }
        return HTTP_OK;
    }
}
