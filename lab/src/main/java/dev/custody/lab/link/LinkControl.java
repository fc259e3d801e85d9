package dev.custody.lab.link;

import dev.custody.api.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** The client of a running {@link LinkEmulator}. Each method returns the status after its change has taken effect. */
public final class LinkControl {
    private static final int TIMEOUT_MILLIS = 30_000;

    private final URI controlUrl;
    private final String token;

    public LinkControl(URI controlUrl, String token) {
        this.controlUrl = controlUrl;
        this.token = token;
    }

    public LinkStatus getStatus() throws IOException {
        return sendRequest("GET", "/status", new byte[0]);
    }

    public LinkStatus cutLink() throws IOException {
        return sendRequest("POST", "/cut", new byte[0]);
    }

    public LinkStatus healLink() throws IOException {
        return sendRequest("POST", "/heal", new byte[0]);
    }

    public LinkStatus updateSettings(LinkSettings settings) throws IOException {
        return sendRequest("POST", "/settings", Json.MAPPER.writeValueAsBytes(settings));
    }

    private LinkStatus sendRequest(String method, String path, byte[] body) throws IOException {
        var connection = (HttpURLConnection) controlUrl.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
        try {
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            connection.setRequestMethod(method);
            connection.setRequestProperty("Authorization", "Bearer " + token);
            if (body.length > 0) {
                connection.setDoOutput(true);
                try (OutputStream output = connection.getOutputStream()) {
                    output.write(body);
                }
            }
            try (InputStream input = connection.getInputStream()) {
                return Json.MAPPER.readValue(input, LinkStatus.class);
            }
        } catch (IOException exception) {
            throw new IOException(
                    "request to the link emulator at %s failed: %s".formatted(controlUrl, exception.getMessage()),
                    exception);
        } finally {
            connection.disconnect();
        }
    }
}
