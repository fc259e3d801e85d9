package dev.custody.api;

import static dev.custody.api.ApiFixture.formatGroup;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ApplyResult.Change;
import dev.custody.api.model.GroupDiff;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.Json;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.NodeSpace;
import dev.custody.api.model.RegionStatus;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.RecoveryState;
import dev.custody.model.RefusalReason;
import dev.custody.model.SpecDifference;
import dev.custody.model.WitnessStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupRoutesTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void appliesAShownSpecAgainWithoutChange() throws IOException {
        api.applyGroups("", """
                {'name': 'shown', 'active_region': 'north', 'priority': 2, 'rpo': '1500ms', 'rpo_policy': 'report', 'auto_takeover': '2m',
                 'labels': {'tier': 'gold'}, 'servers': [{'name': 'db', 'boot_order': 3, 'parameters': {'a': 'b'},
                 'hosts': {'north': 'north-1'}, 'disks': [{'name': 'data', 'size': '3TiB'}]}]}""");
        JsonNode spec = Json.MAPPER
                .readTree(api.sendRequest("GET", "/v1/groups/shown", "").body())
                .required("spec");

        assertThat(api.applyGroups("", spec.toString()).results())
                .extracting(ApplyResult.GroupChange::change)
                .containsExactly(ApplyResult.Change.UNCHANGED);
        assertThat(api.expectError(
                        "POST",
                        "/v1/groups/apply",
                        "{'groups': [%s]}".formatted(((ObjectNode) spec).put("rpo", "5s")),
                        ApiError.Code.INVALID_REQUEST))
                .contains("rpo: given twice");
    }

    @Test
    void treatsComposedAndDecomposedLabelsAsEqual() {
        String group = ApiFixture.formatGroup("site", "north", "1GiB").replace("'id': 'site'", "'city': '%s'");
        api.applyGroups("", group.formatted("Z\u00fcrich"));

        assertThat(api.applyGroups("", group.formatted("Zu\u0308rich")).results())
                .extracting(ApplyResult.GroupChange::change)
                .containsExactly(ApplyResult.Change.UNCHANGED);
        assertThat(api.post("/v1/groups/query", "{'selector': {'city': 'Zu\u0308rich'}}", GroupList.class)
                        .groups())
                .hasSize(1);
    }

    @Test
    void refusesFirstGroupAfterRegionRecoveryNamingStoppedNode() {
        api.region.recovery = RecoveryState.NONE.startGeneration(1);
        String group = formatGroup("first", "north", "1GiB");

        for (String query : List.of("?dry_run=true", "", "?dry_run=true", "")) {
            assertThat(api.expectError(
                            "POST",
                            "/v1/groups/apply" + query,
                            "{'groups': [%s]}".formatted(group),
                            ApiError.Code.REFUSED))
                    .contains("was recovered", "custody group recover --all --region north --lost north-2");
        }

        assertThat(api.region.changes).isEmpty();
        assertThat(api.region.findPlacement("first")).isNull();
        api.region.recovery = RecoveryState.NONE;
        assertThat(listChanges(api.applyGroups("", group))).containsExactly(Change.CREATED);
    }

    @Test
    void omitsGroupThatWasPlacedButNeverCreated() {
        api.createGroups("created");
        api.region.createGroups(List.of("refused")).join();

        assertThat(api.post("/v1/groups/query", "{'all': true}", GroupList.class)
                        .groups())
                .extracting(GroupView::name)
                .containsExactly("created");
    }

    @Test
    void appliesOnlyThisRegionsGroups() {
        api.createGroups("same", "grown", "standby");
        api.region.getGroup("standby").state = CustodyState.STANDBY;
        api.region.createGroups(List.of("placed"));
        api.region.changes.clear();
        String[] groups = {
            formatGroup("same", "south", "1GiB"), formatGroup("grown", "north", "2GiB"),
                    formatGroup("standby", "north", "2GiB"),
            formatGroup("placed", "north", "1GiB"), formatGroup("new", "north", "1GiB"),
                    formatGroup("remote", "south", "1GiB")
        };
        List<Change> expectedChanges = List.of(
                Change.UNCHANGED, Change.UPDATED, Change.SKIPPED, Change.CREATED, Change.CREATED, Change.SKIPPED);

        assertThat(listChanges(api.applyGroups("?dry_run=true", groups))).isEqualTo(expectedChanges);
        assertThat(api.region.changes).isEmpty();
        assertThat(api.region.findPlacement("new")).isNull();

        assertThat(listChanges(api.applyGroups("", groups))).isEqualTo(expectedChanges);
        assertThat(api.region.changes)
                .extracting(change -> ((GroupRequest.ApplySpec) change).spec().name())
                .containsExactly("grown", "placed", "new", "same");
    }

    @Test
    void removesOnlyConfirmedDisks() {
        api.createGroups("orders");
        api.region.changes.clear();
        String body = "{'groups': [%s], 'confirmed_removals': %%s}"
                .formatted(formatGroup("orders", "north", "1GiB").replace("'data'", "'other'"));
        String path = "/v1/groups/apply?remove_disks=true";

        for (String confirmedRemovals : List.of("{}", "{'orders': ['old']}", "{'other': ['data']}")) {
            assertThat(api.post(path, body.formatted(confirmedRemovals), ApplyResult.class)
                            .results())
                    .singleElement()
                    .returns(Change.REFUSED, ApplyResult.GroupChange::change)
                    .matches(change -> change.message().contains("disk data"));
        }
        assertThat(api.region.changes).isEmpty();
        assertThat(listChanges(api.post(path, body.formatted("{'orders': ['data']}"), ApplyResult.class)))
                .containsExactly(Change.UPDATED);
    }

    @Test
    void appliesOnlyAtTheExpectedEpoch() {
        api.createGroups("orders");
        api.region.changes.clear();
        String body = "{'groups': [%s], 'expected_epochs': {'%s': %d}}";
        String orders = formatGroup("orders", "north", "2GiB");

        for (String refusedBody : List.of(
                body.formatted(orders, "orders", 2),
                body.formatted(formatGroup("purged", "north", "1GiB"), "purged", 1))) {
            assertThat(api.post("/v1/groups/apply", refusedBody, ApplyResult.class)
                            .results())
                    .singleElement()
                    .returns(RefusalReason.EPOCH_CHANGED, ApplyResult.GroupChange::reason);
        }
        assertThat(api.region.changes).isEmpty();
        assertThat(listChanges(api.post("/v1/groups/apply", body.formatted(orders, "orders", 1), ApplyResult.class)))
                .containsExactly(Change.UPDATED);
    }

    @Test
    void changesNothingIfOneGroupIsRefused() {
        api.createGroups("grown", "shrunk");
        api.region.changes.clear();

        ApplyResult result = api.applyGroups(
                "",
                formatGroup("new", "north", "1GiB"),
                formatGroup("grown", "north", "2GiB"),
                formatGroup("shrunk", "north", "1MiB"));

        assertThat(listChanges(result)).containsExactly(Change.SKIPPED, Change.SKIPPED, Change.REFUSED);
        assertThat(api.region.changes).isEmpty();
        assertThat(api.region.findPlacement("new")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'active_region': 'north', | ``                                           | active_region is required
            'name': 'db',             | 'name': 'db', 'hosts': {'north': 'north-9'}, | has no node "north-9"
            'name': 'db',             | 'name': 'db', 'parameters': {'a': '\\ud800'}, | unpaired surrogates
            1GiB                      | 1GiG                                         | is not a size
            """)
    void changesNothingIfOneGroupIsInvalid(String validText, String invalidText, String expectedMessage) {
        String file = "{'groups': [%s, %s]}"
                .formatted(
                        formatGroup("good", "north", "1GiB"),
                        formatGroup("bad", "north", "1GiB").replace(validText, invalidText));

        assertThat(api.expectError("POST", "/v1/groups/apply", file, ApiError.Code.INVALID_REQUEST))
                .contains("group \"bad\"", expectedMessage);
        assertThat(api.region.listPlacements()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                   | {'all': true}                            | a b c
            ``                   | {'names': ['c', 'a', 'c']}               | a c
            ``                   | {'selector': {'id': 'b'}}                | b
            ``                   | {'split': true}                          | b c
            ``                   | {'split': true, 'names': ['a', 'b']}     | b
            ?ignore_missing=true | {'names': ['a', 'absent']}               | a
            ?ignore_missing=true | {'split': true, 'selector': {'id': 'a'}} | ``
            """)
    void selectsGroups(String query, String selection, String expectedNames) {
        api.createGroups("c", "b", "a");
        api.region.getGroup("b").split = true;
        api.region.getGroup("c").split = true;

        GroupList list = api.post("/v1/groups/query" + query, selection, GroupList.class);

        assertThat(list.groups().stream().map(GroupView::name).collect(Collectors.joining(" ")))
                .isEqualTo(expectedNames);
    }

    @Test
    void reportsUnavailableGroupBesideTheOthers() {
        api.createGroups("down", "split", "unselected");
        api.region.getGroup("down").available = false;
        api.region.getGroup("split").split = true;

        List<GroupView> groups =
                api.post("/v1/groups/query", "{'split': true}", GroupList.class).groups();

        assertThat(groups)
                .hasSize(2)
                .first()
                .isEqualTo(
                        new GroupView("down", "north-1", List.of("north-1", "north-2"), List.of("north-1"), 1, null));
        assertThat(groups.getLast().status().splitBrainRisk()).isTrue();
        api.monitor.missingReplicas = List.of(new MissingReplica("down", 1, List.of("north-2"), List.of()));
        assertThat(api.get("/v1/status", RegionStatus.class))
                .isEqualTo(new RegionStatus(
                        "north",
                        "north-1",
                        "south",
                        "north-1",
                        api.monitor.ensemble,
                        WitnessStatus.NONE,
                        1,
                        1,
                        FeatureLevels.SUPPORTED,
                        Map.of("0.4.0", List.of("north-1")),
                        Map.of("north-1", new NodeSpace(0, 0)),
                        Map.of(),
                        3,
                        1,
                        api.monitor.missingReplicas,
                        Map.of(),
                        List.of("north-2"),
                        List.of(),
                        Map.of(),
                        Map.of(),
                        false,
                        null,
                        Map.of(),
                        List.of(),
                        1,
                        Map.of(),
                        null,
                        Map.of("active", 2),
                        Map.of("protected", 1, "split", 1)));
    }

    @Test
    void refusesDiffOfDrill() {
        assertThat(api.expectError("GET", "/v1/groups/orders.drill/diff", "", ApiError.Code.REFUSED))
                .contains("is a drill");
    }

    @Test
    void sumsDiffOverDisks() {
        api.createGroups("orders");

        assertThat(api.get("/v1/groups/orders/diff", GroupDiff.class))
                .extracting(GroupDiff::divergedBytes, GroupDiff::differingBytes)
                .containsExactly(12_288L, 4_096L);
    }

    @ParameterizedTest
    @CsvSource({
        "north, postgres, CREATED",
        "north, postgress, REFUSED",
        "south, postgres, SKIPPED",
        "south, postgress, REFUSED"
    })
    void refusesDriverThatAHostLacksInEitherRole(String activeRegion, String driver, Change expectedChange) {
        String group = formatGroup("orders", activeRegion, "1GiB")
                .replace("'name': 'db',", "'name': 'db', 'driver': '%s',".formatted(driver));

        ApplyResult result = api.applyGroups("", group);

        assertThat(listChanges(result)).containsExactly(expectedChange);
        assertThat(api.region.listPlacements()).hasSize(expectedChange == Change.CREATED ? 1 : 0);
    }

    private static List<Change> listChanges(ApplyResult result) {
        return result.results().stream().map(ApplyResult.GroupChange::change).toList();
    }

    @Test
    void listsTheChangedKeysOfADryRun() {
        api.applyGroups("", formatGroup("orders", "north", "64MiB"));

        assertThat(api.applyGroups("?dry_run=true", formatGroup("orders", "north", "1TiB"))
                        .results()
                        .getFirst()
                        .differences())
                .containsExactly(new SpecDifference("servers[db].disks[data].size", "64MiB", "1TiB"));
    }

    @Test
    void mergesSpecChangesIntoTheHistory() {
        api.createGroups("orders");
        FakeRegion.Group group = api.region.getGroup("orders");
        group.history = List.of(
                new GroupReply.HistoryEvent("create", 1, 10, "a", "ann"),
                new GroupReply.HistoryEvent("takeover", 3, 30, "c", "ann"));
        group.specChanges = List.of(
                new GroupReply.SpecChange(new GroupReply.HistoryEvent("change_spec", 1, 20, "b", "bob"), "rpo"),
                new GroupReply.SpecChange(new GroupReply.HistoryEvent("change_spec", 3, 40, "d", "bob"), "priority"));

        assertThat(api.get("/v1/groups/orders/history", GroupHistory.class).events())
                .map(event -> event.requestId() + ":" + event.detail())
                .containsExactly("a:", "b:rpo", "c:", "d:priority");
    }

    @Test
    void reportsACreationForADeletedNameThatWasTakenOver() {
        api.createGroups("freed");
        FakeRegion.Group group = api.region.getGroup("freed");
        group.deleted = true;
        group.peer =
                new GroupReply.PeerStatus(false, CustodyState.ACTIVE, 0, new UUID(0, 0), Protection.UNKNOWN, false);

        assertThat(listChanges(api.applyGroups("?dry_run=true", formatGroup("freed", "north", "2GiB"))))
                .containsExactly(Change.CREATED);
    }

    @ParameterizedTest
    @CsvSource({"ACTIVE, 1", "RELEASED, 0"})
    void listsDeletedStandbyOnlyWhileItsPeerIsActive(CustodyState peerState, int expectedCount) {
        api.createGroups("recreated");
        FakeRegion.Group group = api.region.getGroup("recreated");
        group.state = CustodyState.STANDBY;
        group.deleted = true;
        group.peer =
                new GroupReply.PeerStatus(true, peerState, 2, new UUID(0, 0), Protection.NO_COMMON_SNAPSHOT, false);

        assertThat(api.get("/v1/groups", GroupList.class).groups())
                .filteredOn(view -> view.name().equals("recreated"))
                .hasSize(expectedCount);
    }

    @Test
    void namesDeletedGroupInStatusOnlyIfItsPointsAreThinned() throws IOException {
        createDeletedGroup("intact", RecoveryPointStatus.Condition.OK);
        createDeletedGroup("orders", RecoveryPointStatus.Condition.THINNED);

        JsonNode status =
                Json.MAPPER.readTree(api.sendRequest("GET", "/v1/status", "").body());

        assertThat(status.required("group_count").asInt()).isZero();
        assertThat(status.path("thinned_deleted_groups").toString()).isEqualTo("[\"orders\"]");
    }

    @Test
    void namesDeletedGroupWithThinnedPointsToTheConsole() {
        createDeletedGroup("intact", RecoveryPointStatus.Condition.OK);
        createDeletedGroup("orders", RecoveryPointStatus.Condition.THINNED);

        GroupList list = api.get("/v1/groups", GroupList.class);

        assertThat(list.groups()).isEmpty();
        assertThat(list.thinnedDeletedGroups()).containsExactly("orders");
    }

    private void createDeletedGroup(String name, RecoveryPointStatus.Condition condition) {
        api.createGroups(name);
        FakeRegion.Group group = api.region.getGroup(name);
        group.deleted = true;
        group.recoveryPoints = new RecoveryPointStatus(5, null, null, 0, condition);
    }
}
