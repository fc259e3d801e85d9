package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.JobView;
import dev.custody.api.model.RegionView;
import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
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

    @Test
    void refusesEveryChangeWithOutdatedCount() {
        setCurrentCount();
        api.post("/v1/jobs", RESYNC, JobView.class);

        listChangePaths().stream()
                .filter(path -> !path.equals("/v1/region/recover"))
                .forEach(path -> api.expectError("POST", path, "{}", ApiError.Code.SUPERSEDED));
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
        api.changeCounter.isOvertaken = true;

        api.expectError("POST", path, body, ApiError.Code.SUPERSEDED);

        assertThat(api.region.changes).isEmpty();
        assertThat(api.jobStore.getJob("r1")).isEqualTo(job);
    }

    @Test
    void storesNoJobThatAnotherChangeOvertakesAfterItHasBegun() {
        setCurrentCount();
        api.changeCounter.isOvertaken = true;

        api.sendRequest("POST", "/v1/jobs", "{'request_id': 'r2', 'action': 'pause_mirror', 'groups': {'all': true}}");

        assertThat(api.jobStore.findJob("r2")).isNull();
    }

    @Test
    void repeatsSupersededSubmissionWithoutSelectingGroupsAgain() {
        String body = "{'request_id': 'r2', 'action': 'pause_mirror', 'groups': {'all': true}}";
        setCurrentCount();
        api.changeCounter.isOvertaken = true;
        api.expectError("POST", "/v1/jobs", body, ApiError.Code.SUPERSEDED);
        api.changeCounter.isOvertaken = false;
        api.region.getGroup("a").available = false;
        setCurrentCount();

        api.post("/v1/jobs", body, JobView.class);

        assertThat(api.jobStore.getJob("r2").definition().groups().getFirst().epoch())
                .isEqualTo(1);
    }

    @Test
    @ExpectedToFail(
            value = "one count covers all changes, so unrelated ones supersede each attempt",
            withExceptions = AssertionError.class)
    void appliesFileBesideFrequentUnrelatedChanges() {
        String body = "{'groups': [%s]}".formatted(ApiFixture.formatGroup("a", "north", "2GiB"));
        api.region.beforeCall = () -> {
            api.headers.remove(ChangeCount.HEADER);
            api.sendRequest("POST", "/v1/jobs/r1/cancel", "{}");
        };

        IntStream statusCodes = IntStream.range(0, 3).map(_ -> {
            setCurrentCount();
            return api.sendRequest("POST", "/v1/groups/apply", body).statusCode();
        });

        assertThat(statusCodes).contains(200);
    }

    @Test
    void pairsOnlyAtCountOfItsRequest() {
        setCurrentCount();

        api.post(
                "/v1/region/pair",
                "{'name': 'south', 'region_id': '%s', 'link_addresses': {'south-1': 'host:1'}}"
                        .formatted(new UUID(0, 2)),
                RegionView.class);

        assertThat(api.region.pairingChangeCount).isEqualTo(api.changeCounter.readCount());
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
