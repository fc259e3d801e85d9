package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.CallerView;
import dev.custody.api.model.GroupList;
import dev.custody.model.ServerSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestLimitsTest {
    private static final int MIB = 1 << 20;

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/groups/apply | groups | {}
            /v1/groups/query | names  | 'a'
            /v1/jobs         | plan   | []
            """)
    void refusesBodyWhoseParsedFormExceedsTheMemoryLimit(String path, String key, String element) {
        String body = "{'%s': [%s%s]}".formatted(key, (element + ",").repeat(2 * MIB), element);

        assertThat(api.expectError("POST", path, body, ApiError.Code.REQUEST_TOO_LARGE))
                .contains("of memory");
    }

    @Test
    void checksABearerTokenAsLongAsTheIdTokenOfAUserInHundredsOfGroups() {
        api.authorization = "Bearer " + "x".repeat(60_000);

        api.expectError("GET", "/v1/caller", "", ApiError.Code.UNAUTHORIZED);
    }

    @Test
    void appliesFileOf4000GroupsAnd32000Servers() {
        String servers = IntStream.range(0, 8)
                .mapToObj(
                        "{'name': 'server-%d', 'boot_order': 1, 'parameters': {'memory': '8G', 'cpus': '4'}, 'disks': [{'name': 'root-%<d', 'size': '64GiB'}, {'name': 'data-%<d', 'size': '1TiB'}]}"
                                ::formatted)
                .collect(Collectors.joining(","));
        String[] groups = IntStream.range(0, 4000)
                .mapToObj(index ->
                        "{'name': 'group-%d', 'active_region': 'north', 'labels': {'tier': 'gold'}, 'servers': [%s]}"
                                .formatted(index, servers))
                .toArray(String[]::new);

        assertThat(api.applyGroups("", groups).results())
                .hasSize(4000)
                .allMatch(result -> result.change() == ApplyResult.Change.CREATED);
    }

    @Test
    void refusesLargeRequestsOnlyWhileStalledSenderHoldsTheMemory() throws IOException {
        String largeQuery = " ".repeat(16 * MIB) + "{'all': true}";
        api.createGroups("orders");
        try (Socket _ = startStalledSender()) {
            api.expectError("POST", "/v1/groups/query", largeQuery, ApiError.Code.UNAVAILABLE);
            String mediumQuery = largeQuery.substring(8 * MIB);
            assertThat(api.post("/v1/groups/query", mediumQuery, GroupList.class)
                            .groups())
                    .hasSize(1);

            api.authorization = "Bearer " + ApiFixture.VIEWER_TOKEN;
            api.expectError("POST", "/v1/groups/query", mediumQuery, ApiError.Code.UNAVAILABLE);
            assertThat(api.get("/v1/groups", GroupList.class).groups()).hasSize(1);
        }

        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        api.sendRequest("POST", "/v1/groups/query", largeQuery).statusCode() == 200);
    }

    /** The request and its response are small, but the specs that it reads from the groups take 20 MB. */
    @Test
    void chargesTheSpecsThatGroupsReturn() throws IOException {
        String[] names = IntStream.range(0, 100).mapToObj("group-%d"::formatted).toArray(String[]::new);
        api.createGroups(names);
        var server = new ServerSpec(
                "db",
                1,
                null,
                Map.of("key", "x".repeat(200_000)),
                Map.of(),
                api.region.getGroup(names[0]).spec.listDisks());
        Stream.of(names)
                .map(api.region::getGroup)
                .forEach(group -> group.spec = group.spec.withServers(group.name, List.of(server)));
        String file = Stream.of(names)
                .map(name -> ApiFixture.formatGroup(name, "north", "1GiB"))
                .collect(Collectors.joining(",", "{'groups': [", "]}"));
        String path = "/v1/groups/apply?dry_run=true";

        try (Socket _ = startStalledSender()) {
            api.expectError("POST", path, file, ApiError.Code.UNAVAILABLE);
        }

        await().atMost(Duration.ofMinutes(1))
                .until(() -> api.sendRequest("POST", path, file).statusCode() == 200);
    }

    /** Its unfinished body is charged 72 MiB. */
    private Socket startStalledSender() throws IOException {
        var sender = new Socket();
        // With a small buffer, the write returns only after the server has read most of it.
        sender.setSendBufferSize(64 << 10);
        sender.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), api.server.getPort()));
        String header =
                "POST /v1/groups/query HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(ApiFixture.VIEWER_TOKEN, 24 * MIB);
        sender.getOutputStream().write((header + " ".repeat(24 * MIB - 1)).getBytes(UTF_8));
        return sender;
    }

    @Test
    void releasesMemoryAfterEachResponse() {
        for (int index = 0; index < 2 * ApiFixture.REQUEST_MEMORY_BYTES / MIB; index++) {
            api.get("/v1/caller", CallerView.class);
            api.expectError("POST", "/v1/groups/query", "{", ApiError.Code.INVALID_REQUEST);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/groups/query | {'names': ['%s']}          | 19000000
            /v1/groups/query | {'names': ['%s']}          | 60000
            /v1/groups/query | {'selector': {'%s': null}} | 40000
            /v1/jobs         | {'action': '%s'}           | 60000
            /v1/jobs         | {'request_id': '%s'}       | 60000
            """)
    void quotesNoLargeValueInError(String path, String template, int valueLength) {
        String body = template.formatted("x".repeat(valueLength));

        assertThat(api.expectError("POST", path, body, ApiError.Code.INVALID_REQUEST)
                        .length())
                .isLessThan(2100);
    }
}
