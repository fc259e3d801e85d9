package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.JobView;
import dev.custody.api.model.RegionView;
import dev.custody.control.ChangeScope;
import dev.custody.control.ChangeTable;
import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What holds for every route that changes something: its dry runs, and its place among other changes. */
class ChangeRequestsTest {
    private static final String RESYNC = "{'request_id': 'r1', 'action': 'resync', 'groups': {'all': true}}";

    private static final String PAIRING =
            "{'name': 'south', 'region_id': '%s', 'link_addresses': {'south-1': 'host:1'}}".formatted(new UUID(0, 2));
    private static final ChangeScope RELATED_SCOPE =
            ChangeScope.createForJob("later", JobAction.TAKEOVER, Stream.of("a"));

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @BeforeEach
    void submitJob() {
        api.createGroups("a");
        api.post("/v1/jobs", RESYNC, JobView.class);
        api.region.changes.clear();
    }

    @Test
    void refusesDryRunInBodyOfEveryOtherRoute() {
        for (String path : listChangePaths()) {
            api.expectError("POST", path, "{'dry_run': true}", ApiError.Code.INVALID_REQUEST);
        }

        assertThat(api.jobStore.getJob("r1").isFinished()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"utf8mb4", "", "utf-16"})
    void decodesQueryAsUtf8WhateverCharsetBodyHas(String charset) {
        api.headers.put("Content-Type", "application/json; charset=" + charset);

        ApplyResult result = api.applyGroups("?dry_run=%74rue", ApiFixture.formatGroup("a", "north", "2GiB"));

        assertThat(result.dryRun()).isTrue();
        assertThat(api.region.changes).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # abandoned action | later action | its group | is superseded
            takeover           | release      | a | true
            takeover           | delete_group | a | true
            takeover           | release      | b | false
            takeover           | pause_mirror | a | false
            pause_mirror       | resume_mirror | a | true
            pause_mirror       | release      | a | true
            pause_mirror       | resume_mirror | b | false
            delete_group       | resume_mirror | a | true
            """)
    void isSupersededOnlyByRelatedChange(String action, String laterAction, String laterGroup, boolean isSuperseded) {
        String template = "{'request_id': '%s', 'action': '%s', 'groups': {'names': ['%s']}}";
        api.createGroups("b");
        setCurrentCount();
        api.post("/v1/jobs", template.formatted("later", laterAction, laterGroup), JobView.class);

        int statusCode = api.sendRequest("POST", "/v1/jobs", template.formatted("r2", action, "a"))
                .statusCode();

        assertThat(statusCode).isEqualTo(isSuperseded ? 409 : 200);
        assertThat(api.jobStore.findJob("r2") == null).isEqualTo(isSuperseded);
    }

    @ParameterizedTest
    @ValueSource(strings = {"release", "resync", "reseed", "failover"})
    void laterApplySupersedesJobThatGivesUpCustody(String action) {
        setCurrentCount();
        api.changeCounter.overtakingScope = ChangeScope.createForApply(List.of("a"));

        api.expectError(
                "POST",
                "/v1/jobs",
                "{'request_id': 'r2', 'action': '%s', 'groups': {'names': ['a']}}".formatted(action),
                ApiError.Code.SUPERSEDED);

        assertThat(api.jobStore.findJob("r2")).isNull();
    }

    @Test
    void applyOfOtherGroupDoesNotSupersedeLargeApply() {
        List<String> groupNames =
                IntStream.range(0, 4_000).mapToObj(index -> "group-" + index).toList();
        ChangeTable table = new ChangeTable(0, new byte[0]).recordChange(ChangeScope.createForApply(List.of("other")));

        assertThat(table.supersedesRequest(ChangeScope.createForApply(groupNames), 0))
                .isFalse();
    }

    /** A token that is limited to one group may rebuild it. */
    @Test
    void rebuildDoesNotSupersedeTheRegionsMaintenance() {
        setCurrentCount();
        api.sendRequest("POST", "/v1/groups/a/rebuild", "{'nodes': ['n']}");

        api.expectError("POST", "/v1/groups/a/rebuild", "{'nodes': ['n']}", ApiError.Code.SUPERSEDED);
        api.expectError("POST", "/v1/witness/reset", "{}", ApiError.Code.REFUSED);
    }

    /** See journal/bugs/delayed-request-without-count.md. */
    @Test
    @ExpectedToFail(value = "a delayed request equals a new one", withExceptions = AssertionError.class)
    void requestWithoutCountThatTheNetworkDelaysDoesNotUndoLaterChange() {
        String delayedGroup = ApiFixture.formatGroup("a", "north", "1GiB").replace("'labels'", "'rpo': '9m', 'labels'");
        api.applyGroups("", delayedGroup.replace("9m", "10s"));

        api.sendRequest("POST", "/v1/groups/apply", "{'groups': [%s]}".formatted(delayedGroup));

        assertThat(api.region.getGroup("a").spec.rpoMillis()).isEqualTo(10_000);
    }

    @Test
    void storesTakeoverThatUnrelatedChangeOvertakes() {
        setCurrentCount();
        api.changeCounter.overtakingScope = ChangeScope.createForApply(List.of("a"));

        api.post("/v1/jobs", "{'request_id': 'r2', 'action': 'takeover', 'groups': {'all': true}}", JobView.class);

        assertThat(api.jobStore.findJob("r2")).isNotNull();
    }

    @Test
    void failedSubmissionSupersedesItsCopy() {
        String body = "{'request_id': 'r2', 'action': 'resync', 'groups': {'split': true}}";
        setCurrentCount();
        api.expectError("POST", "/v1/jobs", body, ApiError.Code.EMPTY_SELECTION);
        api.region.getGroup("a").split = true;

        api.expectError("POST", "/v1/jobs", body, ApiError.Code.SUPERSEDED);
    }

    @Test
    void cancellationOfUnknownJobSupersedesItsSubmission() {
        setCurrentCount();
        api.expectError("POST", "/v1/jobs/r2/cancel", "", ApiError.Code.UNKNOWN_JOB);

        api.expectError("POST", "/v1/jobs", RESYNC.replace("r1", "r2"), ApiError.Code.SUPERSEDED);

        assertThat(api.jobStore.findJob("r2")).isNull();
        api.post("/v1/jobs", RESYNC.replace("r1", "r3"), JobView.class);
    }

    @Test
    void refusesEveryChangeWithOutdatedCount() {
        Map<String, String> bodiesByPath = Map.of(
                "/v1/groups/apply",
                "{'groups': [%s]}".formatted(ApiFixture.formatGroup("a", "north", "2GiB")),
                "/v1/groups/recover",
                "{'groups': ['a'], 'lost_nodes': ['r1']}",
                "/v1/jobs",
                RESYNC.replace("r1", "r2"),
                "/v1/jobs/r1/priority",
                "{'priority': 1}",
                "/v1/witness",
                "{'address': 'witness:1', 'settings_version': 1}",
                "/v1/region/pair",
                PAIRING);
        setCurrentCount();
        api.createGroups("a");
        api.post("/v1/region/pair", PAIRING, RegionView.class);

        listChangePaths().stream()
                .filter(path -> !path.equals("/v1/region/recover"))
                .map(path -> path.endsWith("/maintenance") ? path + "?duration_seconds=60" : path)
                .forEach(path ->
                        api.expectError("POST", path, bodiesByPath.getOrDefault(path, "{}"), ApiError.Code.SUPERSEDED));
        api.expectError(
                "POST",
                "/v1/region/pair",
                PAIRING.replace("{'name'", "{'replace': true, 'name'"),
                ApiError.Code.SUPERSEDED);
        assertThat(api.jobStore.getJob("r1").isFinished()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/groups/apply     | {'groups': [{'name': 'a', 'servers': [{'name': 'db', 'disks': [{'name': 'data', 'size': '2GiB'}]}]}]}
            /v1/jobs/r1/cancel   | {}
            /v1/jobs/r1/priority | {'priority': 1}
            """)
    void refusesChangeThatAnotherOvertakesAfterItHasBegun(String path, String body) {
        Job job = api.jobStore.getJob("r1");
        setCurrentCount();
        api.changeCounter.overtakingScope = RELATED_SCOPE;

        api.expectError("POST", path, body, ApiError.Code.SUPERSEDED);

        assertThat(api.region.changes).isEmpty();
        assertThat(api.jobStore.getJob("r1")).isEqualTo(job);
    }

    @Test
    void storesNoJobThatAnotherChangeOvertakesAfterItHasBegun() {
        setCurrentCount();
        api.changeCounter.overtakingScope = RELATED_SCOPE;

        api.sendRequest("POST", "/v1/jobs", "{'request_id': 'r2', 'action': 'pause_mirror', 'groups': {'all': true}}");

        assertThat(api.jobStore.findJob("r2")).isNull();
    }

    @Test
    void repeatsSupersededSubmissionWithoutSelectingGroupsAgain() {
        String body = "{'request_id': 'r2', 'action': 'pause_mirror', 'groups': {'all': true}}";
        setCurrentCount();
        api.changeCounter.overtakingScope = RELATED_SCOPE;
        api.expectError("POST", "/v1/jobs", body, ApiError.Code.SUPERSEDED);
        api.changeCounter.overtakingScope = null;
        api.region.getGroup("a").available = false;
        setCurrentCount();

        api.post("/v1/jobs", body, JobView.class);

        assertThat(api.jobStore.getJob("r2").definition().groups().getFirst().epoch())
                .isEqualTo(1);
    }

    @Test
    void appliesFileThatUnrelatedChangeOvertakes() {
        String body = "{'groups': [%s]}".formatted(ApiFixture.formatGroup("a", "north", "2GiB"));
        setCurrentCount();
        api.changeCounter.overtakingScope = ChangeScope.createForApply(List.of("b"));

        api.post("/v1/groups/apply", body, ApplyResult.class);

        assertThat(api.region.changes).hasSize(1);
    }

    @Test
    void pairsOnlyAtCountOfItsRequest() {
        setCurrentCount();

        api.post("/v1/region/pair", PAIRING, RegionView.class);

        assertThat(api.region.pairingChangeCount)
                .isEqualTo(api.changeCounter.readTable().getCount());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/groups/apply   | {'groups': [{'name': 'a', 'servers': [{'name': 'db', 'disks': [{'name': 'data', 'size': '2GiB'}]}]}]}
            /v1/jobs/r1/cancel | {}
            /v1/jobs           | {'request_id': 'r2', 'action': 'pause_mirror', 'groups': {'all': true}}
            """)
    void refusesChangeWithoutCountWhoseClientHasClosedItsConnection(String path, String body) throws IOException {
        Job job = api.jobStore.getJob("r1");
        String request = "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, api.authorization, body.length(), body.replace('\'', '"'));

        try (var socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            // The lock pauses the node at the increment.
            synchronized (api.changeCounter) {
                socket.getOutputStream().write(request.getBytes(UTF_8));
                socket.shutdownOutput();
            }
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("superseded");
        }

        assertThat(api.region.changes).isEmpty();
        assertThat(api.jobStore.listNewestJobs(2)).containsExactly("r1");
        assertThat(api.jobStore.getJob("r1")).isEqualTo(job);
    }

    @Test
    void sendsUnchangedSpecToFenceEarlierRequests() {
        api.createGroups("a");

        assertThat(api.region.changes)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("requestId", "operator")
                .containsExactly(
                        new GroupRequest.ApplySpec(api.region.getGroup("a").spec, false, FakeRegion.LOG_INDEX, false));
    }

    @Test
    void sendsSpecWithLogIndexThatItWasComparedAt() {
        api.applyGroups("", ApiFixture.formatGroup("a", "north", "2GiB"), ApiFixture.formatGroup("b", "north", "1GiB"));

        assertThat(api.region.changes)
                .extracting(request -> ((GroupRequest.ApplySpec) request).readLogIndex())
                .containsExactly(FakeRegion.LOG_INDEX, 0L);
    }

    private void setCurrentCount() {
        api.headers.put(
                ChangeCount.HEADER,
                Integer.toString(api.get("/v1/change-count", ChangeCount.class).changeCount()));
    }

    private List<String> listChangePaths() {
        return api.server.listRoutes().stream()
                .filter(route -> route.auditAction() != null)
                .map(route -> route.path().replaceAll("\\{\\w+}", "r1"))
                .toList();
    }
}
