package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.Json;
import dev.custody.api.model.Readiness;
import dev.custody.api.model.RegionView;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiServerTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void refusesRequestsOnlyUntilFirstReady() {
        api.monitor.started = false;
        assertThat(api.sendRequest("GET", "/v1/ready", "").statusCode()).isEqualTo(503);
        api.expectError("GET", "/v1/groups", "", ApiError.Code.UNAVAILABLE);

        api.monitor.started = true;
        api.get("/v1/ready", Readiness.class);
        api.monitor.ready = false;
        assertThat(api.get("/v1/groups", GroupList.class).groups()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            GET  | /v1/missing                     | ``                                  | NOT_FOUND       | /v1/missing
            GET  | /v1/groups/absent               | ``                                  | UNKNOWN_GROUP   | absent
            GET  | /v1/groups/a%20b                | ``                                  | INVALID_REQUEST | name "a b" is invalid
            GET  | /v1/backups/absent.e1-0         | ``                                  | UNKNOWN_BACKUP  | absent.e1-0
            GET  | /v1/jobs/absent                 | ``                                  | UNKNOWN_JOB     | absent
            GET  | /v1/jobs/a?wait_seconds=61      | ``                                  | INVALID_REQUEST | wait_seconds="61"
            GET  | /v1/jobs?limit=-1               | ``                                  | INVALID_REQUEST | limit="-1"
            POST | /v1/jobs/absent/cancel          | ``                                  | UNKNOWN_JOB     | absent
            POST | /v1/groups/apply?dryrun=true    | {}                                  | INVALID_REQUEST | "dryrun" is unknown
            POST | /v1/groups/apply?dry_run=yes    | {}                                  | INVALID_REQUEST | true or false
            POST | /v1/groups/apply?dry_run        | {}                                  | INVALID_REQUEST | true or false
            POST | /v1/groups/apply                | ``                                  | INVALID_REQUEST | expected one JSON object
            POST | /v1/groups/apply                | null                                | INVALID_REQUEST | expected a JSON object
            POST | /v1/groups/apply                | {'groups': [                        | INVALID_REQUEST | invalid JSON
            POST | /v1/groups/apply                | {'groups': [{'nmae': 'a'}]}         | INVALID_REQUEST | /groups/0/nmae: unknown key
            POST | /v1/groups/apply                | {'groups': [{'priority': 1.5}]}     | INVALID_REQUEST | /groups/0/priority
            POST | /v1/groups/query                | {'all': true, 'all': false}         | INVALID_REQUEST | Duplicate field
            POST | /v1/groups/query                | {}                                  | INVALID_REQUEST | needs either all
            POST | /v1/groups/query                | {'all': true, 'split': true}        | INVALID_REQUEST | needs either all
            POST | /v1/groups/query                | {'names': ['../x']}                 | INVALID_REQUEST | "../x" is invalid
            POST | /v1/groups/query                | {'names': [null]}                   | INVALID_REQUEST | is invalid
            POST | /v1/groups/query                | {'selector': {'tier': null}}        | INVALID_REQUEST | "tier" is required
            POST | /v1/groups/query                | {'split': true}                     | EMPTY_SELECTION | split=true
            POST | /v1/jobs                        | {}                                  | INVALID_REQUEST | request_id is required
            POST | /v1/jobs                        | {'action': 'demote'}                | INVALID_REQUEST | /action: invalid value "demote"
            POST | /v1/region/pair                 | {'name': 'south'}                   | INVALID_REQUEST | region_id is required
            """)
    void explainsBadInput(String method, String path, String body, ApiError.Code expectedCode, String expectedMessage) {
        assertThat(api.expectError(method, path, body, expectedCode)).contains(expectedMessage);
    }

    /** It needs a socket because {@link java.net.URI} refuses the malformed escape. */
    @Test
    void refusesUndecodableQuery() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            String request = "GET /v1/jobs?limit=%zz HTTP/1.0\r\nAuthorization: " + api.authorization + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).contains("invalid_request");
        }
    }

    @Test
    void refusesOversizedChunkedBody() {
        HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.ofInputStream(
                () -> new ByteArrayInputStream(new byte[Json.MAX_REQUEST_BYTES + 1]));

        assertThat(api.sendBody("POST", "/v1/groups/apply", body).statusCode()).isEqualTo(413);
    }

    @ParameterizedTest
    @CsvSource({"south, true", "east, false"})
    void derivesEpochParityFromRegionNames(String peerName, boolean expectedOddEpochs) {
        api.region.pair = null;
        api.expectError("POST", "/v1/groups/apply", "{}", ApiError.Code.NOT_PAIRED);
        String request = "{'name': '%s', 'region_id': '" + new UUID(0, 2) + "', 'link_addresses': {'peer-1': '%s'}}";
        api.expectError(
                "POST",
                "/v1/region/pair",
                request.formatted(peerName, "127.0.0.1:65536"),
                ApiError.Code.INVALID_REQUEST);

        RegionView paired = api.post("/v1/region/pair", request.formatted(peerName, "127.0.0.1:9"), RegionView.class);

        assertThat(paired.issuesOddEpochs()).isEqualTo(expectedOddEpochs);
        assertThat(api.get("/v1/region", RegionView.class)).isEqualTo(paired);
        api.expectError("POST", "/v1/region/pair", request.formatted("west", "127.0.0.1:9"), ApiError.Code.REFUSED);
    }
}
