package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.Json;
import dev.custody.control.Maintenance;
import dev.custody.control.jobs.InMemoryJobStore;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.security.AccessTokens;
import dev.custody.security.GroupPatterns;
import dev.custody.security.Role;
import dev.custody.security.TokenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A real {@link ApiServer} on loopback, in front of a {@link FakeRegion}. JSON bodies are written with single quotes. Every response is checked against the OpenAPI document. */
final class ApiFixture implements AutoCloseable {
    private static final String TOKEN = "test-token";
    static final int REQUEST_MEMORY_BYTES = 128 << 20;
    static final String VIEWER_TOKEN = "viewer-token";
    static final String LIMITED_TOKEN = "limited-token";
    static final String EXPIRED_TOKEN = "expired-token";
    private static final TokenFile TOKENS = new TokenFile(
            List.of(
                    new TokenFile.Entry(
                            "alice", Role.OPERATOR, TokenFile.digestToken(TOKEN), "2999-01-01T00:00:00+01:00", null),
                    new TokenFile.Entry("dashboard", Role.VIEWER, TokenFile.digestToken(VIEWER_TOKEN), null, null),
                    new TokenFile.Entry(
                            "web-team",
                            Role.OPERATOR,
                            TokenFile.digestToken(LIMITED_TOKEN),
                            null,
                            new GroupPatterns(List.of("web-*", "shop"))),
                    new TokenFile.Entry(
                            "bob", Role.OPERATOR, TokenFile.digestToken(EXPIRED_TOKEN), "2020-01-01T00:00:00Z", null)),
            null);

    final FakeRegion region = new FakeRegion();
    final InMemoryJobStore jobStore = new InMemoryJobStore();
    final InMemoryAuditTrail auditTrail = new InMemoryAuditTrail();
    final InMemoryChangeRequestCounter changeCounter = new InMemoryChangeRequestCounter();

    /** Sent with every request. */
    final Map<String, String> headers = new HashMap<>();

    RegionAttachments attachments = RegionAttachments.NONE;
    final FakeMonitor monitor = new FakeMonitor();
    final ApiServer server;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    String authorization = "Bearer " + TOKEN;

    ApiFixture() {
        this(new CheckOnlyMaintenance(() -> null));
    }

    ApiFixture(Maintenance maintenance) {
        server = ApiServer.start(
                new ApiServer.Settings(
                        "north-1",
                        "127.0.0.1",
                        0,
                        new AccessTokens(() -> TOKENS),
                        null,
                        REQUEST_MEMORY_BYTES,
                        Duration.ofDays(90)),
                region,
                maintenance,
                region,
                _ -> CompletableFuture.completedFuture(this.attachments),
                jobStore,
                auditTrail,
                changeCounter,
                monitor);
        jobStore.isCurrentChangeCount = changeCounter::hasCount;
    }

    static String formatGroup(String name, String activeRegion, String size) {
        return "{'name': '%s', 'active_region': '%s', 'labels': {'id': '%s'}, 'servers': [{'name': 'db', 'disks': [{'name': 'data', 'size': '%s'}]}]}"
                .formatted(name, activeRegion, name, size);
    }

    ApplyResult applyGroups(String query, String... groups) {
        return post("/v1/groups/apply" + query, "{'groups': [" + String.join(",", groups) + "]}", ApplyResult.class);
    }

    void createGroups(String... names) {
        applyGroups(
                "",
                Stream.of(names).map(name -> formatGroup(name, "north", "1GiB")).toArray(String[]::new));
    }

    <T> T get(String path, Class<T> type) {
        return decodeResponse(sendRequest("GET", path, ""), 200, type);
    }

    <T> T post(String path, String body, Class<T> type) {
        return decodeResponse(sendRequest("POST", path, body), 200, type);
    }

    /** Returns the error's message. */
    String expectError(String method, String path, String body, ApiError.Code expectedCode) {
        ApiError error = decodeResponse(sendRequest(method, path, body), expectedCode.getHttpStatus(), ApiError.class);
        assertThat(error.error()).isEqualTo(expectedCode);
        return error.message();
    }

    HttpResponse<byte[]> sendRequest(String method, String path, String body) {
        return sendBody(method, path, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    }

    HttpResponse<byte[]> sendBody(String method, String path, HttpRequest.BodyPublisher body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
                .method(method, body);
        headers.forEach(request::header);
        if (authorization != null) {
            request.header("Authorization", authorization);
        }
        HttpResponse<byte[]> response = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
        OpenApiContract.checkResponse(response);
        return response;
    }

    @Override
    public void close() {
        client.close();
        server.close();
    }

    private static <T> T decodeResponse(HttpResponse<byte[]> response, int expectedStatus, Class<T> type) {
        assertThat(response.statusCode())
                .as(() -> new String(response.body(), StandardCharsets.UTF_8))
                .isEqualTo(expectedStatus);
        try {
            return Json.MAPPER.readValue(response.body(), type);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
