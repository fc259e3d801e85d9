package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.RegionStopView;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fixture has no {@code Maintenance}, so a request that passed validation would fail with status 500. */
class MaintenanceRoutesTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/nodes/-x/drain          | {}                                       | INVALID_REQUEST | node name
            /v1/nodes/a/remove?dryrun=1 | {}                                       | INVALID_REQUEST | is unknown
            /v1/groups/recover          | {'lost_nodes': ['a']}                    | INVALID_REQUEST | groups is required
            /v1/groups/recover          | {'groups': [], 'lost_nodes': []}         | INVALID_REQUEST | at least one node
            /v1/groups/recover          | {'groups': [], 'lost_nodes': [null]}     | INVALID_REQUEST | node name
            /v1/groups/recover          | {'groups': ['x'], 'lost_nodes': ['a']}   | UNKNOWN_GROUP   | is unknown
            /v1/region/recover          | {'region': 'south', 'lost_members': []}  | INVALID_REQUEST | belongs to region north
            """)
    void refusesBadInput(String path, String body, ApiError.Code expectedCode, String expectedText) {
        assertThat(api.expectError("POST", path, body, expectedCode)).contains(expectedText);
    }

    @Test
    void stopsRegionWithMissingReplicaOnlyIfForced() {
        api.monitor.missingReplicas = List.of(new MissingReplica("orders", 2, List.of("north-2"), List.of()));

        assertThat(api.expectError("POST", "/v1/region/stop", "", ApiError.Code.REFUSED))
                .contains("orders", "--force");
        assertThat(api.post("/v1/region/stop?force=true&dry_run=true", "", RegionStopView.class)
                        .nodes())
                .containsExactly("north-1");
    }

    @Test
    void regionRecoveryNeedsTokenButNotReadiness() {
        api.monitor.started = false;
        api.expectError("POST", "/v1/region/recover", "{}", ApiError.Code.INVALID_REQUEST);
        api.expectError("POST", "/v1/groups/recover", "{}", ApiError.Code.UNAVAILABLE);

        api.authorization = null;
        api.expectError("POST", "/v1/region/recover", "{}", ApiError.Code.UNAUTHORIZED);
    }
}
