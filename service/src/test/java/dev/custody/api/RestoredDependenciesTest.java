package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobView;
import dev.custody.model.Backup;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The chain is shop -> payroll -> web-1, and web-1 is deleted. The limited token does not allow payroll. */
class RestoredDependenciesTest {
    private static final String BY_ID = "'backup_id': 'shop.e1-0000002a'";
    private static final String BY_TIME = "'at': {'time_millis': 2000}";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @BeforeEach
    void createChain() {
        api.createGroups("web-1");
        api.applyGroups("", formatDependant("payroll", "web-1"), formatDependant("shop", "payroll"));
        api.region.getGroup("web-1").deleted = true;
        FakeRegion.Group shop = api.region.getGroup("shop");
        shop.backups = List.of(new Backup(
                "shop.e1-0000002a",
                "shop",
                "north",
                1,
                List.of(1L),
                new UUID(1, 1),
                0,
                1,
                "request",
                "alice",
                shop.spec,
                0,
                null,
                Backup.Cause.SCHEDULE,
                false));
    }

    @ParameterizedTest
    @ValueSource(strings = {BY_ID, BY_TIME})
    void refusesRestoreThatClosesCycle(String source) {
        assertThat(api.expectError("POST", "/v1/jobs", formatRestore(source, "web-1"), ApiError.Code.REFUSED))
                .contains("cycle", "payroll");
        assertThat(api.jobStore.findJob("restore")).isNull();
    }

    @Test
    void omitsAnotherTeamsGroupFromRefusal() {
        api.authorization = "Bearer " + ApiFixture.LIMITED_TOKEN;

        assertThat(api.expectError("POST", "/v1/jobs", formatRestore(BY_ID, "web-1"), ApiError.Code.REFUSED))
                .contains("cycle")
                .doesNotContain("payroll");
    }

    /** The group's primary refuses the name payroll, which exists. */
    @ParameterizedTest
    @ValueSource(strings = {"web-2", "shop", "payroll"})
    void submitsRestoreThatClosesNoCycle(String newGroupName) {
        assertSubmitted(newGroupName);
    }

    @Test
    void leavesRefusalOfExistingNameToItsPrimary() {
        api.region.getGroup("web-1").deleted = false;

        assertSubmitted("web-1");
    }

    @Test
    void letsLimitedTokenKeepDependencyOnAnotherTeamsGroup() {
        api.authorization = "Bearer " + ApiFixture.LIMITED_TOKEN;

        assertSubmitted("web-2");
    }

    @Test
    void submitsRestoreWhileDependencyIsSilent() {
        api.region.getGroup("payroll").available = false;

        assertSubmitted("web-1");
    }

    private void assertSubmitted(String newGroupName) {
        api.post("/v1/jobs", formatRestore(BY_ID, newGroupName), JobView.class);

        assertThat(api.jobStore.findJob("restore")).isNotNull();
    }

    private static String formatRestore(String source, String newGroupName) {
        return "{'request_id': 'restore', 'action': 'restore_as_group', 'groups': {'names': ['shop']}, 'target': {%s, 'new_group': '%s'}}"
                .formatted(source, newGroupName);
    }

    private static String formatDependant(String name, String dependency) {
        return ApiFixture.formatGroup(name, "north", "1GiB")
                .replace("'labels'", "'start_after': ['%s'], 'labels'".formatted(dependency));
    }
}
