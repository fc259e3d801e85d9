package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.AuditPage;
import dev.custody.api.model.JobView;
import dev.custody.api.model.ServerChangeView;
import dev.custody.api.model.ServerList;
import dev.custody.cli.ExitCode;
import dev.custody.model.AuditEvent;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.ServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North has handled a request, which is repeated now that south is active. */
@Timeout(120)
class MovedRequestTest {
    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roleJobReachesOtherRegionOnlyIfGroupIsSplit(boolean isSplit) {
        JobView northJob = createPause("north", createResult("orders", Outcome.DONE));
        cluster.north.setHandler("/v1/jobs/" + REQUEST_ID, _ -> northJob);
        cluster.north.setHandler(
                "/v1/jobs",
                request -> isSplit
                                || request.body()
                                        .required("request_id")
                                        .asText()
                                        .equals(REQUEST_ID)
                        ? northJob
                        : createPause("north"));
        cluster.south.setHandler("/v1/jobs/" + REQUEST_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));
        cluster.south.setHandler("/v1/jobs", _ -> createPause("south", createResult("orders", Outcome.DONE)));

        FakeCluster.Result result = cluster.runCommand("mirror pause orders --request-id", REQUEST_ID);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(isSplit ? ExitCode.DONE : ExitCode.REFUSED);
        assertThat(cluster.south.listRequests("/v1/jobs"))
                .filteredOn(request -> !request.body().required("dry_run").asBoolean())
                .hasSize(isSplit ? 1 : 0);
    }

    /** North has a drill again, or none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drillStopDiscardsNoLaterDrillInTheOtherRegion(boolean hasNorthDrill) {
        JobView.Result row = createResult("orders.drill", Outcome.DONE);
        JobView northJob = createJob("north", JobAction.STOP_DRILL, null, Map.of(), row);
        cluster.north.setHandler("/v1/jobs/" + REQUEST_ID, _ -> northJob);
        cluster.north.setHandler(
                "/v1/jobs",
                request -> hasNorthDrill
                                || request.body()
                                        .required("request_id")
                                        .asText()
                                        .equals(REQUEST_ID)
                        ? northJob
                        : createJob("north", JobAction.STOP_DRILL, null, Map.of()));
        cluster.south.setHandler("/v1/jobs/" + REQUEST_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));
        cluster.south.setHandler("/v1/jobs", _ -> createJob("south", JobAction.STOP_DRILL, null, Map.of(), row));
        cluster.south.setHandler("/v1/audit", _ -> new AuditPage("south", List.of(), null));

        FakeCluster.Result result = cluster.runCommand("drill stop orders --yes --request-id", REQUEST_ID);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.REFUSED);
        assertThat(cluster.south.listRequests("/v1/jobs"))
                .allMatch(request -> request.body().required("dry_run").asBoolean());
    }

    @ParameterizedTest
    @CsvSource({"billing, done, 0", "billing, refused, 1", "mail, done, 1"})
    void drillStopDiscardsNoDrillThatHasStartedSince(String startedName, String outcome, int expectedJobCount) {
        JobView northJob =
                createJob("north", JobAction.STOP_DRILL, null, Map.of(), createResult("orders.drill", Outcome.DONE));
        JobView southJob =
                createJob("south", JobAction.STOP_DRILL, null, Map.of(), createResult("billing.drill", Outcome.DONE));
        var start = new AuditEvent("1", Long.MAX_VALUE, "ann", "start_drill", "later", startedName, outcome, "");
        cluster.north.setHandler("/v1/jobs/" + REQUEST_ID, _ -> northJob);
        cluster.north.setHandler("/v1/jobs", _ -> northJob);
        cluster.south.setHandler("/v1/jobs/" + REQUEST_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));
        cluster.south.setHandler("/v1/jobs", _ -> southJob);
        cluster.south.setHandler("/v1/audit", _ -> new AuditPage("south", List.of(start), null));

        FakeCluster.Result result = cluster.runCommand("drill stop --all --yes --request-id", REQUEST_ID);

        assertThat(cluster.south.listRequests("/v1/jobs"))
                .filteredOn(request -> !request.body().required("dry_run").asBoolean())
                .as(result.stderr())
                .hasSize(expectedJobCount);
    }

    @ParameterizedTest
    @CsvSource({"done, 0", "refused, 1"})
    void serverChangeReachesOtherRegionOnlyIfItHasNotActed(String firstOutcome, int expectedRequestCount) {
        String path = "/v1/groups/orders/servers/db";
        var server = new ServerStatus("orders", "db", null, null, null, null, false);
        var event =
                new AuditEvent("1", 0, "ann", "change_server", REQUEST_ID, null, firstOutcome, path + "?dry_run=false");
        cluster.north.setHandler("/v1/audit", _ -> new AuditPage("north", List.of(event), null));
        cluster.north.setHandler("/v1/servers", _ -> new ServerList("north", List.of(), List.of()));
        cluster.south.setHandler("/v1/servers", _ -> new ServerList("south", List.of(server), List.of()));
        cluster.south.setHandler(path, _ -> new ServerChangeView(false, server));

        FakeCluster.Result result =
                cluster.runCommand("attachment handover orders/db --complete --json --request-id", REQUEST_ID);

        assertThat(cluster.south.listRequests(path)).as(result.stderr()).hasSize(expectedRequestCount);
        assertThat(result.exitCode()).isEqualTo(expectedRequestCount == 0 ? ExitCode.REFUSED : ExitCode.DONE);
    }

    /** See journal/bugs/repeated-server-command-acts-in-survivor.md. */
    @Test
    @ExpectedToFail(value = "only the lost region knows the request", withExceptions = AssertionError.class)
    void serverChangeDoesNotActAgainAfterItsRegionIsLost() {
        String path = "/v1/groups/orders/servers/db";
        String commandLine = "attachment handover orders/db --complete --json --region %s --request-id";
        var server = new ServerStatus("orders", "db", null, null, null, null, false);
        cluster.north.setHandler("/v1/servers", _ -> new ServerList("north", List.of(server), List.of()));
        cluster.north.setHandler(path, _ -> new ServerChangeView(false, server));
        cluster.south.setHandler("/v1/audit", _ -> new AuditPage("south", List.of(), null));
        cluster.south.setHandler("/v1/servers", _ -> new ServerList("south", List.of(), List.of()));
        cluster.runCommand(commandLine.formatted("north"), REQUEST_ID);
        cluster.north.crashNode();
        cluster.south.setHandler("/v1/servers", _ -> new ServerList("south", List.of(server), List.of()));
        cluster.south.setHandler(path, _ -> new ServerChangeView(false, server));

        cluster.runCommand(commandLine.formatted("south"), REQUEST_ID);

        assertThat(List.of(
                        cluster.north.listRequests(path).size(),
                        cluster.south.listRequests(path).size()))
                .as("the numbers of requests to north and south")
                .containsExactly(1, 0);
    }

    private static JobView createPause(String regionName, JobView.Result... results) {
        return createJob(regionName, JobAction.PAUSE_MIRROR, null, Map.of(), results);
    }
}
