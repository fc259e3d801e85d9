package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.RegionView;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsolePagesTest {
    private static final String PAIR_REQUEST = "{'name': 'south', 'region_id': '" + new UUID(0, 2)
            + "', 'link_addresses': {'south-1': '127.0.0.1:9'}, 'api_addresses': [%s]}";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @AutoClose
    private final HttpClient client = HttpClient.newHttpClient();

    @Test
    void letsThePageConnectOnlyToTheNodesOfBothRegions() {
        RegionView region =
                api.post("/v1/region/pair", PAIR_REQUEST.formatted("'127.0.0.1:7400', '[::1]:7401'"), RegionView.class);

        assertThat(region.peerApiAddresses()).containsExactly("127.0.0.1:7400", "[::1]:7401");
        assertThat(sendWithoutToken("GET", "/")
                        .headers()
                        .firstValue("Content-Security-Policy")
                        .orElseThrow())
                .contains("default-src 'none';")
                .containsPattern("connect-src 'self' http://host:\\d http://127.0.0.1:7400 http://\\*:7401;")
                .doesNotContain("unsafe");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a:1; script-src b:2'", "'no-port'", "null"})
    void refusesInvalidApiAddress(String address) {
        api.expectError("POST", "/v1/region/pair", PAIR_REQUEST.formatted(address), ApiError.Code.INVALID_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"main.js", "api/region-client.js", "vendor/preact.js", "vendor/preact-hooks.js"})
    void servesModulesWithoutToken(String path) {
        HttpResponse<String> response = sendWithoutToken("GET", "/console/" + path);

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().firstValue("Content-Type").orElseThrow()).startsWith("text/javascript");
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing.js", "index.html", "api", "../openapi.yaml", "api/../main.js"})
    void servesNoOtherResource(String path) {
        assertThat(sendWithoutToken("GET", "/console/" + path).statusCode()).isIn(400, 404);
    }

    @Test
    void allowsCrossOriginRequestsThatCarryTheirOwnToken() {
        HttpResponse<String> preflight = sendWithoutToken("OPTIONS", "/v1/groups");
        HttpResponse<String> refusal = sendWithoutToken("GET", "/v1/groups");

        assertThat(preflight.statusCode()).isEqualTo(204);
        assertThat(preflight.headers().firstValue("Access-Control-Allow-Headers"))
                .hasValue("Authorization, Content-Type, X-Change-Count");
        assertThat(preflight.headers().firstValue("Access-Control-Allow-Credentials"))
                .isEmpty();
        assertThat(refusal.statusCode()).isEqualTo(401);
        assertThat(refusal.headers().firstValue("Access-Control-Allow-Origin")).hasValue("*");
    }

    private HttpResponse<String> sendWithoutToken(String method, String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + api.server.getPort() + path))
                .version(HttpClient.Version.HTTP_1_1)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
}
