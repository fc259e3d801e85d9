package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.CallerView;
import dev.custody.api.model.GroupList;
import dev.custody.security.Role;
import io.javalin.http.HandlerType;
import java.net.http.HttpRequest;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void onlyTheListedRoutesNeedNoToken() {
        assertThat(api.server.listRoutes())
                .filteredOn(route -> route.role() == null)
                .extracting(Route::path)
                .containsExactlyInAnyOrder("/v1/health", "/v1/ready", "/v1/login", "/v1/login/token");
    }

    /** A route that changes anything must not be added here: create it with {@link Route#createChange}. */
    @Test
    void onlyTheListedQueriesAreNeitherGetNorAudited() {
        assertThat(api.server.listRoutes())
                .filteredOn(route -> !route.method().equals(HandlerType.GET) && route.auditAction() == null)
                .extracting(Route::path)
                .containsExactlyInAnyOrder(
                        "/v1/login",
                        "/v1/login/token",
                        "/v1/groups/query",
                        "/v1/backups/query",
                        "/v1/reports/rpo",
                        "/v1/groups/{name}/pins",
                        "/v1/groups/{name}/digest",
                        "/v1/groups/{name}/servers/{server}/logs");
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(
            strings = {
                "Bearer",
                "Bearer wrong",
                "Bearer test-token2",
                "Bearer test-toke",
                "Bearer " + ApiFixture.EXPIRED_TOKEN,
                "Basic test-token",
                "test-token"
            })
    void refusesInvalidTokenOnEveryOtherRoute(String authorization) {
        api.authorization = authorization;

        assertThat(api.server.listRoutes())
                .filteredOn(route -> route.role() != null)
                .isNotEmpty()
                .allSatisfy(route -> expectError(route, ApiError.Code.UNAUTHORIZED));
        assertThat(api.auditTrail.events).isEmpty();
    }

    @Test
    void viewerReadsStatusButNeitherChangesNorReadsDisks() {
        api.createGroups("orders");
        api.authorization = "bearer " + ApiFixture.VIEWER_TOKEN;

        assertThat(api.post("/v1/groups/query", "{'all': true}", GroupList.class)
                        .groups())
                .hasSize(1);
        assertThat(api.server.listRoutes())
                .filteredOn(route -> route.auditAction() != null || route.path().matches(".*/(content|digest|pins)"))
                .isNotEmpty()
                .allSatisfy(route -> expectError(route, ApiError.Code.FORBIDDEN));
    }

    @Test
    void tellsCallerItsNameAndRole() {
        assertThat(api.get("/v1/caller", CallerView.class))
                .isEqualTo(new CallerView("alice", Role.OPERATOR, List.of("*")));
        api.authorization = "Bearer " + ApiFixture.VIEWER_TOKEN;
        assertThat(api.get("/v1/caller", CallerView.class))
                .isEqualTo(new CallerView("dashboard", Role.VIEWER, List.of("*")));
    }

    private void expectError(Route route, ApiError.Code expectedCode) {
        api.expectError(route.method().name(), route.path().replaceAll("\\{\\w+}", "x"), "", expectedCode);
    }

    @Test
    void refusesLoginBodyInInvalidEncoding() {
        byte[] body = {0, 0, 0, '{', 0x7f, -1, -1, -1};

        assertThat(api.sendBody("POST", "/v1/login/token", HttpRequest.BodyPublishers.ofByteArray(body))
                        .statusCode())
                .isEqualTo(400);
    }
}
