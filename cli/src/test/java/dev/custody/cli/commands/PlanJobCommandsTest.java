package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Reprotection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job commands on a plan in which north stands down "a", and south stands down "b". */
@Timeout(120)
class PlanJobCommandsTest {
    private static final String JOB_PATH = "/v1/jobs/" + REQUEST_ID;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        setJob(cluster.north, createJob("north", JobAction.RESYNC, 2, Map.of(), createResult("a", Outcome.DONE)));
    }

    @ParameterizedTest
    @CsvSource({"PEER_UNREACHABLE, running", "SUPERSEDED, incomplete"})
    void showsTheUnprotectedGroupFirstAndDoesNotSucceed(Reprotection reason, String expectedState) {
        setSouthJob(Outcome.DONE, Map.of("b", reason));

        FakeCluster.Result result = cluster.runCommand("job watch --timeout=100ms", REQUEST_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.stdout())
                .containsSubsequence(
                        "\nb ",
                        Formats.formatEnum(reason),
                        "\na ",
                        "protected",
                        expectedState + ": 1 of 2 groups protected");
    }

    @Test
    void watchesUntilTheLastGroupIsProtected() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        cluster.south.setHandler(
                JOB_PATH,
                _ -> createSouthJob(
                        Outcome.DONE,
                        requestCount.incrementAndGet() < 3 ? Map.of("b", Reprotection.RESYNCING) : Map.of()));

        FakeCluster.Result result = cluster.runCommand("job watch --json", REQUEST_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.parseJson().required("state").asText()).isEqualTo("done");
        assertThat(result.parseJson().findValuesAsText("group")).containsExactly("a", "b");
    }

    @ParameterizedTest
    @CsvSource({"false, has not been submitted", "true, a region did not answer"})
    void doesNotReportOneRegionsPartAsTheWholePlan(boolean isSouthDown, String expectedWarning) throws IOException {
        if (isSouthDown) {
            cluster.south.crashNode();
        }
        for (String action : List.of("watch", "cancel")) {
            FakeCluster.Result result = cluster.runCommand("job", action, REQUEST_ID, "--timeout=100ms", "--json");

            assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
            assertThat(result.parseJson().required("state").asText()).isEqualTo("incomplete");
            assertThat(result.stderr()).contains("stand-down of 1 group", expectedWarning);
        }
    }

    @Test
    void cancelsInBothRegions() {
        setSouthJob(Outcome.CANCELLED, Map.of());

        assertThat(cluster.runCommand("job cancel", REQUEST_ID).exitCode()).isEqualTo(ExitCode.DONE);

        assertThat(cluster.north.listRequests(JOB_PATH + "/cancel")).hasSize(1);
        assertThat(cluster.south.listRequests(JOB_PATH + "/cancel")).hasSize(1);
    }

    @Test
    void cancelsRetriesOfFinishedTakeover() {
        setSouthJob(Outcome.REFUSED, Map.of());
        String takeoverPath = JOB_PATH + PlanRow.TAKEOVER_SUFFIX;
        JobView takeover = createTakeover(Outcome.REFUSED);
        List.of(takeoverPath, takeoverPath + "/cancel").forEach(path -> cluster.south.setHandler(path, _ -> takeover));

        assertThat(cluster.runCommand("job cancel", REQUEST_ID).exitCode()).isEqualTo(ExitCode.DONE);

        assertThat(cluster.south.listRequests(takeoverPath + "/cancel")).hasSize(1);
    }

    @Test
    void reportsThatStandDownsMayFollowACancelledTakeover() {
        String takeoverPath = JOB_PATH + PlanRow.TAKEOVER_SUFFIX;
        List.of(JOB_PATH, JOB_PATH + "/cancel")
                .forEach(path -> cluster.north.setHandler(path, _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "none")));
        cluster.south.setHandler(takeoverPath, _ -> createTakeover(Outcome.RUNNING));
        cluster.south.setHandler(takeoverPath + "/cancel", _ -> createTakeover(Outcome.CANCELLED));

        assertThat(cluster.runCommand("job cancel", REQUEST_ID).exitCode()).isEqualTo(ExitCode.INCOMPLETE);
    }

    private static JobView createTakeover(Outcome outcome) {
        ObjectNode job = Json.MAPPER.valueToTree(
                createJob("south", JobAction.TAKEOVER, 2, Map.of(), createResult("a", outcome)));
        return Json.MAPPER.convertValue(job.put("request_id", REQUEST_ID + PlanRow.TAKEOVER_SUFFIX), JobView.class);
    }

    @Test
    void sumsBothDirectionsAndTakesTheLongerTime() throws IOException {
        setSouthJob(Outcome.DONE, Map.of());
        cluster.north.setHandler(JOB_PATH + "/progress", _ -> createProgress(1, 9.0));
        cluster.south.setHandler(JOB_PATH + "/progress", _ -> createProgress(1, 4.0));

        JsonNode progress =
                cluster.runCommand("job progress --json", REQUEST_ID).parseJson();

        assertThat(progress.required("total_bytes").asLong()).isEqualTo(200);
        assertThat(progress.required("remaining_seconds").asDouble()).isEqualTo(9.0);
        assertThat(progress.required("max_remaining_seconds").asDouble()).isEqualTo(18.0);
        assertThat(progress.requiredAt("/regions/south/remaining_seconds").asDouble())
                .isEqualTo(4.0);
        assertThat(cluster.runCommand("job progress", REQUEST_ID).stdout()).contains("2s to 8s left");
    }

    @Test
    void namesStalledGroupsInsteadOfRemainingTime() {
        cluster.north.setHandler(JOB_PATH + "/progress", _ -> createProgress(1, null, "a"));

        assertThat(cluster.runCommand("job progress --region north", REQUEST_ID).stdout())
                .endsWith("0% of the link, stalled: a\n");
    }

    @Test
    void reportsNoCompleteTransferForRefusedGroups() {
        cluster.north.setHandler(JOB_PATH + "/progress", _ -> createProgress(0, null));

        assertThat(cluster.runCommand("job progress --region north", REQUEST_ID).stdout())
                .isEqualTo("0 of 1 group transferred, 1 not stood down\nnothing to transfer\n");
    }

    @Test
    void sendsOneGroupsPriorityOnlyToItsRegion() {
        setSouthJob(Outcome.DONE, Map.of("b", Reprotection.RESYNCING));
        cluster.north.setHandler(JOB_PATH + "/progress", _ -> createProgress(1, 1.0));
        cluster.south.setHandler(JOB_PATH + "/priority", _ -> createProgress(1, 1.0));

        assertThat(cluster.runCommand("job priority --group b --group x", REQUEST_ID, 1)
                        .stderr())
                .contains("no transfer for x");
        assertThat(cluster.runCommand("job priority --group b", REQUEST_ID, 2).exitCode())
                .isEqualTo(ExitCode.DONE);

        assertThat(cluster.north.listRequests(JOB_PATH + "/priority")).isEmpty();
        assertThat(cluster.south.listRequests(JOB_PATH + "/priority"))
                .extracting(request -> request.body().toString())
                .containsExactly("{\"priority\":2,\"reset\":false,\"groups\":[\"b\"]}");
    }

    private void setSouthJob(Outcome outcome, Map<String, Reprotection> unprotectedGroups) {
        setJob(cluster.south, createSouthJob(outcome, unprotectedGroups));
    }

    private static JobView createSouthJob(Outcome outcome, Map<String, Reprotection> unprotectedGroups) {
        return createJob("south", JobAction.RESYNC, 2, unprotectedGroups, createResult("b", outcome));
    }

    private static void setJob(FakeNode node, JobView job) {
        node.setHandler(JOB_PATH, _ -> job);
        node.setHandler(JOB_PATH + "/cancel", _ -> job);
    }

    private static JobProgress createProgress(int groupCount, Double remainingSeconds, String... stalledGroups) {
        return new JobProgress(
                REQUEST_ID,
                null,
                groupCount,
                0,
                0,
                100L * groupCount,
                0,
                0,
                0,
                0,
                remainingSeconds,
                remainingSeconds == null ? null : remainingSeconds / 2,
                remainingSeconds == null ? null : remainingSeconds * 2,
                1 - groupCount,
                0,
                List.of(stalledGroups),
                Map.of());
    }
}
