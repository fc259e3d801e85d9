package dev.custody.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.Json;
import dev.custody.api.model.RegionView;
import dev.custody.api.model.RequestHeaders;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.model.Units;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * HTTP requests to one node. An error response throws {@link ApiException}, and any other failure {@link IOException}.
 * It uses {@link HttpURLConnection}, which starts faster than {@code java.net.http} and can time out a stalled response
 * body (journal/cli-start-up.md).
 */
final class NodeEndpoint {
    /** The result of a probe of {@code /v1/ready}, which a node answers without waiting for any other. */
    enum Health {
        READY,
        NOT_READY,
        DOWN
    }

    private static final String READER_ID = UUID.randomUUID().toString();
    private static final String READY_PATH = "/v1/ready";
    private static final String LOGIN_PATH = "/v1/login";
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration IDENTITY_TIMEOUT = Duration.ofSeconds(10);

    /** A newer node may add fields. */
    private static final ObjectReader RESPONSE_READER =
            Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final URI url;
    private final RegionAccess access;
    private volatile @Nullable String certificateProblem;
    private volatile @Nullable String cacheAgeSeconds;
    private volatile boolean hasAnsweredRepeat;

    NodeEndpoint(URI url, RegionAccess access) {
        this.url = url;
        this.access = access;
    }

    /** Returns why the last probe did not accept the node's certificate, or null. */
    @Nullable
    String findCertificateProblem() {
        return certificateProblem;
    }

    /** Returns null unless the last request other than a probe was answered without a ZooKeeper quorum. */
    @Nullable
    String findCacheAgeSeconds() {
        return cacheAgeSeconds;
    }

    boolean hasAnsweredRepeat() {
        return hasAnsweredRepeat;
    }

    boolean usesSingleSignOn() {
        return access.tokens() instanceof LoginFile;
    }

    Health probeHealth() {
        certificateProblem = null;
        try {
            openResponse(READY_PATH, null, PROBE_TIMEOUT).close();
            return Health.READY;
        } catch (ApiException exception) {
            return Health.NOT_READY;
        } catch (IOException exception) {
            if (exception.getCause() instanceof CertificateException) {
                certificateProblem = "the certificate of %s is not accepted; check ca_file and the host name: %s"
                        .formatted(url, exception.getMessage());
            }
            return Health.DOWN;
        }
    }

    RegionView readRegion() throws IOException {
        return sendRequest("/v1/region", null, RegionView.class, IDENTITY_TIMEOUT);
    }

    /** Sends a POST with the JSON of {@code body} or, if that is null, a GET. */
    <T> T sendRequest(String path, @Nullable Object body, Class<T> responseType, Duration readTimeout)
            throws IOException {
        try (InputStream response = openResponse(path, body, readTimeout)) {
            return RESPONSE_READER.readValue(response, responseType);
        }
    }

    <T> T sendChange(String path, Object body, Class<T> responseType, Duration readTimeout, int changeCount)
            throws IOException {
        try (InputStream response =
                openResponse(path, body, readTimeout, Map.of(ChangeCount.HEADER, Integer.toString(changeCount)))) {
            return RESPONSE_READER.readValue(response, responseType);
        }
    }

    InputStream openResponse(String path, @Nullable Object body, Duration readTimeout) throws IOException {
        return openResponse(path, body, readTimeout, Map.of());
    }

    InputStream openDownload(String path, Duration readTimeout) throws IOException {
        return openResponse(path, null, readTimeout, Map.of(SparseStreamWriter.READER_HEADER, READER_ID));
    }

    private InputStream openResponse(
            String path, @Nullable Object body, Duration readTimeout, Map<String, String> headers) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) url.resolve(path).toURL().openConnection();
        connection.setConnectTimeout((int) PROBE_TIMEOUT.toMillis());
        connection.setReadTimeout((int) readTimeout.toMillis());
        connection.setInstanceFollowRedirects(false);
        if (connection instanceof HttpsURLConnection https && access.httpsSockets() != null) {
            https.setSSLSocketFactory(access.httpsSockets());
        }
        if (!path.equals(READY_PATH) && !path.startsWith(LOGIN_PATH)) {
            connection.setRequestProperty(
                    "Authorization", "Bearer " + access.tokens().getToken(this));
        }
        if (access.requestId() != null) {
            connection.setRequestProperty(RequestHeaders.REQUEST_ID, access.requestId());
        }
        connection.setRequestProperty("Accept", "*/*");
        headers.forEach(connection::setRequestProperty);
        if (body != null) {
            byte[] bodyBytes = encodeBody(body);
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            try (OutputStream request = connection.getOutputStream()) {
                request.write(bodyBytes);
            }
        }
        int statusCode = connection.getResponseCode();
        if (!path.equals(READY_PATH)) {
            cacheAgeSeconds = connection.getHeaderField(EnsembleHealth.CACHE_AGE_HEADER);
        }
        if (connection.getHeaderField(RequestHeaders.REPEATED) != null) {
            hasAnsweredRepeat = true;
        }
        if (statusCode / 100 != 2) {
            throw readError(connection);
        }
        return connection.getInputStream();
    }

    /** A node closes the connection of an oversized request, so its error response would be lost to a failed write. */
    private static byte[] encodeBody(Object body) throws JsonProcessingException {
        byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
        if (bytes.length > Json.MAX_REQUEST_BYTES) {
            throw new ApiException(
                    ApiError.Code.REQUEST_TOO_LARGE,
                    "the request has %d bytes as JSON, above the limit of %s, and was not sent; divide its groups among several files or commands"
                            .formatted(bytes.length, Units.formatBytes(Json.MAX_REQUEST_BYTES)));
        }
        return bytes;
    }

    private static ApiException readError(HttpURLConnection connection) throws IOException {
        String statusText = "HTTP status " + connection.getResponseCode();
        try (InputStream body = connection.getErrorStream()) {
            ApiError error = body == null ? null : RESPONSE_READER.readValue(body, ApiError.class);
            return error == null || error.error() == null
                    ? new ApiException(ApiError.Code.UNAVAILABLE, statusText)
                    : new ApiException(error.error(), error.message());
        } catch (JsonProcessingException exception) {
            return new ApiException(ApiError.Code.UNAVAILABLE, statusText + " without an API error in the body");
        }
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
