package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that send one job to both regions, and the commands that follow such a job. */
@Timeout(120)
class RoleJobCommandsTest {
    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        setGroups("scratch", "unlabelled");
        cluster.north.setHandler("/v1/jobs", _ -> describeJob("north", createResult("scratch", Outcome.DONE)));
        cluster.south.setHandler("/v1/jobs", _ -> describeJob("south"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"group delete --selector env=test", "drill stop --all", "failover --all --to south"})
    void submitsOnlyPreviewedGroupsAndEpochs(String commandLine) {
        cluster.runCommand(commandLine, "--yes", "--no-wait");

        assertThat(cluster.north.listRequests("/v1/jobs").getLast().body().path("confirmed_groups"))
                .hasToString("{\"scratch\":1}");
    }

    @Test
    void namesConfirmedGroupThatJobHasLeftOut() {
        cluster.north.setHandler(
                "/v1/jobs",
                request -> request.body().required("dry_run").asBoolean()
                        ? describeJob("north", createResult("scratch", Outcome.DONE))
                        : describeJob("north"));

        FakeCluster.Result result = cluster.runCommand("group delete --selector env=test --yes");

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.stderr()).contains("no longer selected: scratch");
    }

    @Test
    void changesNothingIfNameBesideSelectorIsUnknown() {
        FakeCluster.Result result = cluster.runCommand("group delete scratch biling --selector env=test --yes");

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stderr()).contains("biling not found");
        assertThat(cluster.north.listRequests("/v1/jobs"))
                .allMatch(request -> request.body().required("dry_run").asBoolean());
    }

    @ParameterizedTest
    @CsvSource({"scratch, 0", "--all, 4", "scratch unlabelled --selector env=test, 4"})
    void succeedsWithSilentRegionOnlyIfEveryNameIsTaken(String selection, int expectedExitCode) {
        cluster.south.crashNode();

        assertThat(cluster.runCommand("mirror pause " + selection).exitCode()).isEqualTo(expectedExitCode);
    }

    @Test
    void doesNotSucceedForFlaggedGroupWhileRegionIsSilent() {
        var group = createView("scratch", CustodyState.ACTIVE, 1, Protection.PEER_UNREACHABLE, 0.0);
        cluster.setGroups(List.of(ApiSamples.replaceStatusField(group, "split_brain_risk", true)), List.of());
        cluster.south.crashNode();

        assertThat(cluster.runCommand("mirror resume scratch").exitCode()).isEqualTo(ExitCode.INCOMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"watch, 4", "cancel, 4", "show, 0"})
    void doesNotReportEmptyPartAsWholeJob(String action, int expectedExitCode) throws IOException {
        cluster.south.setHandler("/v1/jobs/" + ApiSamples.REQUEST_ID, _ -> describeJob("south"));
        cluster.south.setHandler("/v1/jobs/" + ApiSamples.REQUEST_ID + "/cancel", _ -> describeJob("south"));
        cluster.north.crashNode();

        FakeCluster.Result result = cluster.runCommand("job", action, ApiSamples.REQUEST_ID, "--json");

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.parseJson().required("state").asText()).isEqualTo("incomplete");
    }

    @ParameterizedTest
    @CsvSource({"UNKNOWN_JOB, 0, done", "EXPIRED_JOB, 4, incomplete"})
    void reportsJobAsIncompleteAfterOtherPartHasExpired(ApiError.Code code, int expectedExitCode, String expectedState)
            throws IOException {
        cluster.south.setHandler("/v1/jobs/" + ApiSamples.REQUEST_ID, _ -> describeJob("south"));
        cluster.north.setHandler("/v1/jobs/" + ApiSamples.REQUEST_ID, _ -> new ApiError(code, "absent"));

        FakeCluster.Result result = cluster.runCommand("job", "watch", ApiSamples.REQUEST_ID, "--json");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
        assertThat(result.parseJson().required("state").asText()).isEqualTo(expectedState);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 4"})
    void reportsJobAsIncompleteUntilOtherRegionHasItsPart(boolean hasOtherPart, int expectedExitCode) {
        ObjectNode part = Json.MAPPER.valueToTree(describeJob("south", createResult("scratch", Outcome.DONE)));
        cluster.south.setHandler("/v1/jobs/" + ApiSamples.REQUEST_ID, _ -> part.put("needs_peer_part", true));
        cluster.north.setHandler(
                "/v1/jobs/" + ApiSamples.REQUEST_ID,
                _ -> hasOtherPart ? describeJob("north") : new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));

        FakeCluster.Result result = cluster.runCommand("job", "watch", ApiSamples.REQUEST_ID);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
    }

    @Test
    void reportsRowsOfFirstRegionIfSecondRejectsRequest() throws IOException {
        cluster.south.setHandler(
                "/v1/jobs",
                request -> request.body().required("dry_run").asBoolean()
                        ? describeJob("south")
                        : new ApiError(ApiError.Code.REQUEST_ID_CONFLICT, "other parameters"));

        FakeCluster.Result result = cluster.runCommand("mirror pause --all --json");

        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.parseJson().findValuesAsText("outcome")).containsExactly("done");
        assertThat(result.parseJson().required("state").asText()).isEqualTo("incomplete");
    }

    private void setGroups(String... names) {
        cluster.setGroups(
                Stream.of(names)
                        .map(name -> createView(name, CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0))
                        .toList(),
                List.of());
    }

    private static JobView describeJob(String regionName, JobView.Result... results) {
        return createJob(regionName, JobAction.DELETE_GROUP, null, Map.of(), results);
    }
}
