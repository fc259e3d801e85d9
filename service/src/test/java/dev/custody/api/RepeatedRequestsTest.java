package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.RequestHeaders;
import dev.custody.control.ChangeScope;
import dev.custody.control.Maintenance;
import dev.custody.control.RequestBucket;
import dev.custody.control.RequestRecord;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.WitnessStatus;
import java.lang.reflect.Proxy;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every route that changes something acts once for a request ID. */
class RepeatedRequestsTest {
    /** {@code REQUEST_ID} in the body stands for the request's ID. */
    private record Request(String path, String body) {}

    /** {@code later} is a change that a second execution of {@code first} would undo or repeat. */
    private record Scenario(Request first, Request later) {}

    private static final String PAIRING =
            "{'name': 'south', 'region_id': '%s', 'link_addresses': {'south-1': 'host:%%d'}}".formatted(new UUID(0, 2));
    private static final String RESYNC = "{'request_id': 'job', 'action': 'resync', 'groups': {'all': true}}";
    private static final String JOB = "{'request_id': 'REQUEST_ID', 'action': '%s', 'groups': {'all': true}}";
    private static final String RESTART = "{'request_id': 'REQUEST_ID', 'action': 'restart', 'to_node': '%s'}";
    private static final Request DRAIN = new Request("/v1/nodes/n/drain", "");
    private static final Request UNDRAIN = new Request("/v1/nodes/n/undrain", "");
    private static final Request START_MAINTENANCE = new Request("/v1/nodes/n/maintenance?duration_seconds=9", "");
    private static final Request CANCEL_MAINTENANCE = new Request("/v1/nodes/n/maintenance/cancel", "");
    private static final Request STOP = new Request("/v1/region/stop", "");

    private static final Map<String, Scenario> SCENARIOS_BY_ROUTE = Map.ofEntries(
            Map.entry("/v1/groups/apply", new Scenario(createApply("30s"), createApply("10s"))),
            createEntry("/v1/groups/recover", "{'groups': ['a'], 'lost_nodes': ['n']}", DRAIN),
            Map.entry(
                    "/v1/groups/{name}/rebuild",
                    new Scenario(
                            new Request("/v1/groups/a/rebuild", "{'nodes': ['north-1']}"),
                            new Request("/v1/groups/a/rebuild", "{'nodes': ['north-2']}"))),
            Map.entry(
                    "/v1/groups/{name}/servers/{server}",
                    new Scenario(
                            new Request("/v1/groups/a/servers/db", RESTART.formatted("north-1")),
                            new Request("/v1/groups/a/servers/db", RESTART.formatted("north-2")))),
            createEntry(
                    "/v1/jobs", JOB.formatted("pause_mirror"), new Request("/v1/jobs", JOB.formatted("resume_mirror"))),
            Map.entry(
                    "/v1/jobs/{request_id}/cancel",
                    new Scenario(new Request("/v1/jobs/job/cancel", ""), new Request("/v1/jobs", RESYNC))),
            Map.entry(
                    "/v1/jobs/{request_id}/priority",
                    new Scenario(
                            new Request("/v1/jobs/job/priority", "{'priority': 1}"),
                            new Request("/v1/jobs/job/priority", "{'priority': 2}"))),
            Map.entry("/v1/nodes/{node}/drain", new Scenario(DRAIN, UNDRAIN)),
            Map.entry("/v1/nodes/{node}/undrain", new Scenario(UNDRAIN, DRAIN)),
            Map.entry("/v1/nodes/{node}/maintenance", new Scenario(START_MAINTENANCE, CANCEL_MAINTENANCE)),
            Map.entry("/v1/nodes/{node}/maintenance/cancel", new Scenario(CANCEL_MAINTENANCE, START_MAINTENANCE)),
            Map.entry("/v1/nodes/{node}/remove", new Scenario(new Request("/v1/nodes/n/remove", ""), UNDRAIN)),
            createEntry("/v1/region/pair", PAIRING.formatted(1), new Request("/v1/region/pair", PAIRING.formatted(2))),
            Map.entry(STOP.path(), new Scenario(STOP, UNDRAIN)),
            createEntry(
                    "/v1/witness",
                    "{'address': 'witness:1', 'settings_version': 1}",
                    new Request("/v1/witness", "{'address': 'witness:2', 'settings_version': 2}")),
            createEntry("/v1/witness/reset", "", DRAIN));

    private final List<String> maintenanceOrders = new CopyOnWriteArrayList<>();

    @AutoClose
    private final ApiFixture api = new ApiFixture(createMaintenance(() -> null));

    @BeforeEach
    void submitJob() {
        api.createGroups("a");
        sendRequest(new Request("/v1/jobs", RESYNC), "job");
        api.monitor.witnessStatus = new WitnessStatus("witness:1", 1, WitnessStatus.State.AWAITING_PEER, null, null);
    }

    /** A region recovery runs without the quorum that stores requests, and is refused while there is one. */
    @Test
    void hasScenarioForEveryRoute() {
        assertThat(api.server.listRoutes().stream()
                        .filter(route -> route.auditAction() != null)
                        .map(Route::path)
                        .filter(path -> !path.equals("/v1/region/recover")))
                .containsExactlyInAnyOrderElementsOf(SCENARIOS_BY_ROUTE.keySet());
    }

    static Stream<Arguments> listRoutesAndFaults() {
        return SCENARIOS_BY_ROUTE.keySet().stream()
                .sorted()
                .flatMap(route -> Stream.of(Arguments.of(route, false), Arguments.of(route, true)));
    }

    @ParameterizedTest
    @MethodSource("listRoutesAndFaults")
    void repeatAfterLaterChangeHasNoEffect(String route, boolean isOutcomeLost) {
        Scenario scenario = SCENARIOS_BY_ROUTE.get(route);
        api.changeCounter.failsToStoreResponses = isOutcomeLost;
        List<Object> initialEffects = listEffects();
        HttpResponse<byte[]> first = sendRequest(scenario.first(), "first");
        assertThat(first.statusCode()).as(formatBody(first)).isEqualTo(200);
        assertThat(listEffects()).isNotEqualTo(initialEffects);
        assertThat(sendRequest(scenario.later(), "later").statusCode()).isEqualTo(200);
        List<Object> expectedEffects = listEffects();

        HttpResponse<byte[]> repeat = sendRequest(scenario.first(), "first");

        assertThat(listEffects()).isEqualTo(expectedEffects);
        if (repeat.statusCode() == 200) {
            assertThat(formatBody(repeat)).isEqualTo(formatBody(first));
        } else {
            assertThat(formatBody(repeat)).contains("use a new request ID");
        }
    }

    @ParameterizedTest
    @MethodSource("listRoutesAndFaults")
    void repeatWithoutLaterChangeSucceeds(String route, boolean isOutcomeLost) {
        Request request = SCENARIOS_BY_ROUTE.get(route).first();
        api.changeCounter.failsToStoreResponses = isOutcomeLost;
        sendRequest(request, "first");

        HttpResponse<byte[]> repeat = sendRequest(request, "first");

        assertThat(repeat.statusCode()).as(formatBody(repeat)).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedStopDoesNotStopRestartedRegion(boolean isOutcomeLost) {
        api.changeCounter.failsToStoreResponses = isOutcomeLost;
        sendRequest(STOP, "first");

        HttpResponse<byte[]> repeat = sendRequest(STOP, "first");

        assertThat(maintenanceOrders).containsExactly("stopRegion");
        assertThat(repeat.headers().firstValue(RequestHeaders.REPEATED)).contains("true");
        assertThat(api.auditTrail.events.getLast().outcome()).isEqualTo(AuditEvent.REPEATED);
    }

    /** The command then changes nothing in the other region either, which may have the group now and lack the record. */
    @Test
    void dryRunOfRepeatedApplyPredictsTheConflict() {
        Request apply = createApply("30s");
        var dryRun = new Request(apply.path() + "?dry_run=true", apply.body());
        sendRequest(apply, "first");
        assertThat(sendRequest(dryRun, "first").statusCode()).isEqualTo(200);

        sendRequest(new Request("/v1/jobs", JOB.formatted("failover")), "later");

        assertThat(formatBody(sendRequest(dryRun, "first"))).contains("request_id_conflict");
        assertThat(sendRequest(dryRun, "new").statusCode()).isEqualTo(200);
    }

    @Test
    void dryRunOfApplyTellsWhetherItIsARepeat() {
        Request apply = createApply("30s");
        var dryRun = new Request(apply.path() + "?dry_run=true", apply.body());
        assertThat(formatBody(sendRequest(dryRun, "first"))).contains("\"repeated\":false");

        sendRequest(apply, "first");

        assertThat(formatBody(sendRequest(dryRun, "first"))).contains("\"repeated\":true");
        assertThat(formatBody(sendRequest(dryRun, "new"))).contains("\"repeated\":false");
    }

    @Test
    void continuationDoesNotSupersedeItsApply() {
        String groups =
                ApiFixture.formatGroup("a", "north", "1GiB") + ", " + ApiFixture.formatGroup("b", "north", "1GiB");
        var apply = new Request("/v1/groups/apply", "{'groups': [%s]}".formatted(groups));
        var continuation = new Request(apply.path(), "{'groups': [%s], 'pending_groups': ['a']}".formatted(groups));

        assertThat(List.of(apply, continuation, continuation, apply, continuation))
                .allSatisfy(step ->
                        assertThat(sendRequest(step, "first").statusCode()).isEqualTo(200));
        assertThat(formatBody(sendRequest(continuation, "first")))
                .contains("\"a\"")
                .doesNotContain("\"b\"");

        sendRequest(createApply("10s"), "later");
        assertThat(formatBody(sendRequest(continuation, "first"))).contains("request_id_conflict");
    }

    /** An import's last apply, which a stand-down has undone. */
    @Test
    void applyAtAnotherEpochIsAnotherRequest() {
        Request apply = createApply("30s");
        String body = "{'expected_epochs': {'a': %d}, " + apply.body().substring(1);
        sendRequest(new Request(apply.path(), body.formatted(1)), "first");
        sendRequest(new Request("/v1/jobs", JOB.formatted("failover")), "later");

        assertThat(sendRequest(new Request(apply.path(), body.formatted(3)), "first")
                        .statusCode())
                .isEqualTo(200);
    }

    /** A disk's removal repeats its apply until the servers have stopped. */
    @Test
    @ExpectedToFail(value = "the change table has evicted the group's entry", withExceptions = AssertionError.class)
    void repeatsApplyAfterLargeApplyOfOtherGroups() {
        assertThat(sendRequest(createApply("30s"), "first").statusCode()).isEqualTo(200);
        api.changeCounter.tryStoreTable(api.changeCounter
                .readTable()
                .recordChange(ChangeScope.createForApply(IntStream.range(0, 4_000)
                        .mapToObj(index -> "other-" + index)
                        .toList())));

        assertThat(sendRequest(createApply("30s"), "first").statusCode()).isEqualTo(200);
    }

    @Test
    void refusesOrderWithOtherParameters() {
        sendRequest(STOP, "first");

        api.expectError("POST", "/v1/region/stop?force=true", "", ApiError.Code.REQUEST_ID_CONFLICT);

        assertThat(maintenanceOrders).hasSize(1);
    }

    @Test
    void evaluatesRefusedRequestAgainAfterLaterChange() {
        Request reset = new Request("/v1/witness/reset", "");
        WitnessStatus awaitingStatus = api.monitor.witnessStatus;
        api.monitor.witnessStatus = WitnessStatus.NONE;
        assertThat(sendRequest(reset, "first").statusCode()).isEqualTo(409);
        sendRequest(DRAIN, "later");
        api.monitor.witnessStatus = awaitingStatus;

        assertThat(sendRequest(reset, "first").statusCode()).isEqualTo(200);
    }

    @Test
    void runsEachStepOfCommandWithItsRequestId() {
        List<Request> steps = List.of(
                SCENARIOS_BY_ROUTE.get("/v1/region/pair").first(),
                SCENARIOS_BY_ROUTE.get("/v1/witness").first(),
                SCENARIOS_BY_ROUTE.get("/v1/region/pair").first(),
                createApply("30s"),
                createApply("10s"),
                DRAIN,
                new Request("/v1/nodes/other/drain", ""));

        assertThat(steps)
                .allSatisfy(step ->
                        assertThat(sendRequest(step, "first").statusCode()).isEqualTo(200));

        assertThat(maintenanceOrders).hasSize(2);
        assertThat(api.region.getGroup("a").spec.rpoMillis()).isEqualTo(10_000);
    }

    @Test
    void setsWitnessAlthoughMaintenanceFollowedThePairing() {
        sendRequest(SCENARIOS_BY_ROUTE.get("/v1/region/pair").first(), "first");
        sendRequest(DRAIN, "later");

        assertThat(sendRequest(SCENARIOS_BY_ROUTE.get("/v1/witness").first(), "first")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void refusesRequestWhoseRecordHasExpired() {
        sendRequest(STOP, "first");
        for (int index = 0; index < 256; index++) {
            RequestBucket bucket = api.changeCounter.readBucket(index);
            for (long key = 0; key < 16; key++) {
                bucket = bucket.putRecord(new RequestRecord(key, 0, 0, null, null));
            }
            api.changeCounter.tryStoreBucket(bucket);
        }

        assertThat(api.expectError("POST", STOP.path(), "", ApiError.Code.REQUEST_ID_CONFLICT))
                .contains("old request");
        assertThat(maintenanceOrders).hasSize(1);
    }

    /** {@code CatalogRollbackTest} has the members' refusal of a repeat. */
    @Test
    void passesRequestIdOfRegionRecoveryToTheEnsemble() {
        var recovery = new Request("/v1/region/recover", "{'region': 'north', 'lost_members': ['north-3']}");

        assertThat(sendRequest(recovery, "first").body()).asString().contains("recovered by first");
    }

    private List<Object> listEffects() {
        return List.of(
                List.copyOf(maintenanceOrders),
                // A submission sends its job's present priorities again.
                api.region.changes.stream()
                        .filter(change -> !(change instanceof GroupRequest.PrioritizeResync))
                        .toList(),
                api.region.settingsWriteCount.get(),
                api.jobStore.listNewestJobs(10).stream()
                        .map(api.jobStore::getJob)
                        .toList());
    }

    private HttpResponse<byte[]> sendRequest(Request request, String requestId) {
        api.headers.put(RequestHeaders.REQUEST_ID, requestId);
        return api.sendRequest("POST", request.path(), request.body().replace("REQUEST_ID", requestId));
    }

    /** Carries out every order, as the region does with one that it has not recognized as a repeat. */
    @SuppressWarnings("unchecked")
    private Maintenance createMaintenance(Supplier<Integer> checkChange) {
        return (Maintenance) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Maintenance.class}, (_, method, arguments) -> {
                    if (method.getName().equals("restrictToChange")) {
                        return createMaintenance((Supplier<Integer>) arguments[0]);
                    } else if (method.getName().equals("readStopOrderVersion")) {
                        return maintenanceOrders.stream()
                                .filter("stopRegion"::equals)
                                .count();
                    }
                    var _ = checkChange.get();
                    maintenanceOrders.add(method.getName());
                    if (method.getName().equals("recoverRegion")) {
                        return new Maintenance.RegionRecoveryResult(List.of("north-3"), "recovered by " + arguments[0]);
                    }
                    return method.getReturnType() == List.class
                            ? List.of()
                            : new Maintenance.NodeChange("n", false, 0, "order " + maintenanceOrders.size());
                });
    }

    private static Map.Entry<String, Scenario> createEntry(String path, String body, Request later) {
        return Map.entry(path, new Scenario(new Request(path, body), later));
    }

    private static Request createApply(String rpo) {
        String group = ApiFixture.formatGroup("a", "north", "1GiB")
                .replace("'labels'", "'rpo': '%s', 'labels'".formatted(rpo));
        return new Request("/v1/groups/apply", "{'groups': [%s]}".formatted(group));
    }

    private static String formatBody(HttpResponse<byte[]> response) {
        return new String(response.body(), StandardCharsets.UTF_8);
    }
}
