package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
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

@Timeout(120)
class JobWatchAndCancelTest {
    private static final String JOB_PATH = "/v1/jobs/" + REQUEST_ID;
    private static final String CANCEL_PATH = JOB_PATH + "/cancel";

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # action, option,   polledOutcome, expectedOutcome, expectedExitCode, expectedCancelCount
        watch,  --timeout=1m,    DONE,        done,        0, 0
        watch,  --timeout=1m,    FAILED,      failed,      1, 0
        watch,  --timeout=1m,    REFUSED,     refused,     3, 0
        watch,  --timeout=1m,    CANCELLED,   cancelled,   4, 0
        watch,  --timeout=100ms, RUNNING,     running,     4, 0
        cancel, --timeout=1m,    CANCELLED,   cancelled,   0, 1
        cancel, --timeout=1m,    DONE,        done,        0, 1
        cancel, --timeout=100ms, RUNNING,     running,     4, 1
        cancel, --no-wait,       CANCELLED,   running,     0, 1
        cancel, --dry-run,       CANCELLED,   running,     0, 0
        """)
    void reportsOutcomeOfRunningJob(
            String action,
            String option,
            Outcome polledOutcome,
            String expectedOutcome,
            int expectedExitCode,
            int expectedCancelCount)
            throws IOException {
        // Only a long poll has a query.
        cluster.north.setHandler(
                JOB_PATH, request -> describeJob(request.query() == null ? Outcome.RUNNING : polledOutcome));
        cluster.north.setHandler(CANCEL_PATH, _ -> describeJob(Outcome.RUNNING));

        FakeCluster.Result result = cluster.runCommand("job", action, REQUEST_ID, option, "--json");

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.parseJson().requiredAt("/results/0/outcome").asText()).isEqualTo(expectedOutcome);
        assertThat(cluster.north.listRequests(CANCEL_PATH)).hasSize(expectedCancelCount);
    }

    @ParameterizedTest
    @CsvSource({"watch", "cancel"})
    void awaitsNoElectionAfterTimeout(String action) {
        cluster.north.setHandler(JOB_PATH, _ -> new ApiError(ApiError.Code.UNAVAILABLE, "no quorum"));

        FakeCluster.Result result = cluster.runCommand("job", action, REQUEST_ID, "--timeout=0s");

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stderr()).contains("no quorum");
        assertThat(cluster.north.listRequests(JOB_PATH)).hasSize(1);
    }

    @Test
    void warnsThatFinishedJobHasNothingToCancel() {
        cluster.north.setHandler(JOB_PATH, _ -> describeJob(Outcome.DONE));
        cluster.north.setHandler(CANCEL_PATH, _ -> describeJob(Outcome.DONE));

        FakeCluster.Result result = cluster.runCommand("job cancel", REQUEST_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.stderr()).contains("has already finished");
    }

    @ParameterizedTest
    @CsvSource({"--yes", "--dry-run"})
    void doesNotCallJobWithRetryableGroupFinished(String option) {
        cluster.north.setHandler(JOB_PATH, _ -> describeJob(Outcome.INTERRUPTED));
        cluster.north.setHandler(CANCEL_PATH, _ -> describeJob(Outcome.CANCELLED));

        FakeCluster.Result result = cluster.runCommand("job cancel", REQUEST_ID, option);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.stderr()).doesNotContain("has already finished");
    }

    @ParameterizedTest
    @CsvSource({"--yes, 1", "--dry-run, 0"})
    void fencesSubmissionsThatNoRegionHasStored(String option, int expectedCancelCount) {
        FakeCluster.Result result = cluster.runCommand("job cancel", REQUEST_ID, option);

        assertThat(result.stderr()).contains("not found");
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            assertThat(node.listRequests(CANCEL_PATH)).hasSize(expectedCancelCount);
            assertThat(node.listRequests(JOB_PATH + PlanRow.TAKEOVER_SUFFIX + "/cancel"))
                    .hasSize(expectedCancelCount);
        }
    }

    @Test
    void fencesPartThatOneRegionHasNotStored() {
        cluster.north.setHandler(JOB_PATH, _ -> describeJob(Outcome.DONE));
        cluster.north.setHandler(CANCEL_PATH, _ -> describeJob(Outcome.DONE));

        assertThat(cluster.runCommand("job cancel", REQUEST_ID).exitCode()).isEqualTo(ExitCode.DONE);

        assertThat(cluster.south.listRequests(CANCEL_PATH)).hasSize(1);
    }

    @Test
    void cancelsNothingIfTheRegionsHaveDifferentJobsWithTheRequestId() {
        cluster.north.setHandler(JOB_PATH, _ -> describeJob(Outcome.RUNNING));
        cluster.south.setHandler(
                JOB_PATH,
                _ -> ApiSamples.createJob(
                        "south", JobAction.TAKEOVER, null, Map.of(), createResult("orders", Outcome.RUNNING)));

        FakeCluster.Result result = cluster.runCommand("job cancel", REQUEST_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(result.stderr()).contains("choose one with --region");
        assertThat(cluster.north.listRequests(CANCEL_PATH)).isEmpty();
        assertThat(cluster.south.listRequests(CANCEL_PATH)).isEmpty();
    }

    private static JobView describeJob(Outcome outcome) {
        return createJob(List.of(createResult("orders", outcome)));
    }
}
