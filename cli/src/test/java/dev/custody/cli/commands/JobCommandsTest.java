package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.IncompleteException;
import dev.custody.cli.client.JobWaiter;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.Reprotection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class JobCommandsTest {
    private static final String RESYNC = "resync orders --stand-down north --request-id " + REQUEST_ID;

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void createSplitGroup() throws IOException {
        cluster = new FakeCluster(directory);
        setSides(CustodyState.ACTIVE, Protection.SPLIT);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            DONE,    DONE,        --until=stood-down, 0
            DONE,    FAILED,      --until=stood-down, 1
            DONE,    REFUSED,     --until=stood-down, 3
            FAILED,  REFUSED,     --until=stood-down, 3
            DONE,    INTERRUPTED, --until=stood-down, 4
            DONE,    CANCELLED,   --until=stood-down, 4
            DONE,    RUNNING,     --timeout=0s,       4
            DONE,    RUNNING,     --no-wait,          0
            REFUSED, RUNNING,     --no-wait,          3
            """)
    void derivesExitCodeFromOutcomes(Outcome first, Outcome second, String option, int expectedExitCode)
            throws IOException {
        setResults(List.of(createResult("orders", first), createResult("billing", second)));

        FakeCluster.Result result = cluster.runCommand(RESYNC, "--yes", "--json", option);

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.stderr()).startsWith("request_id: " + REQUEST_ID);
        assertThat(result.parseJson().required("results")).hasSize(2);
    }

    @Test
    void showsPreviewAndSubmitsNothingWithoutConfirmation() {
        FakeCluster.Result result = cluster.runCommand(RESYNC);

        assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(result.stderr()).contains("active, epoch 1", "active, epoch 2", "4.0 KiB", "Pass --yes");
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # the job's record of the group (blank: protected), the other group, exit code
                      , DONE,    0
            RESYNCING,  DONE,    4
            SUPERSEDED, DONE,    4
            RESYNCING,  REFUSED, 3
            RESYNCING,  FAILED,  1
            """)
    void exitsWithResultOfJobWhateverGroupIsNow(Reprotection reprotection, Outcome otherOutcome, int expectedExitCode) {
        setJob(reprotection, otherOutcome);

        for (boolean isDeleted : List.of(false, true)) {
            if (isDeleted) {
                cluster.setGroups(List.of(), List.of());
            }
            FakeCluster.Result result = cluster.runCommand(RESYNC, "--yes", "--timeout=200ms");

            assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
            assertThat(result.stderr().contains("a new split needs a new request ID"))
                    .isEqualTo(reprotection == Reprotection.SUPERSEDED);
        }
    }

    @Test
    void waitsUntilJobRecordsProtection() throws IOException {
        JobView job = setJob(Reprotection.RESYNCING, Outcome.DONE);
        AtomicInteger pollCount = new AtomicInteger();
        cluster.north.setHandler(
                "/v1/jobs/" + REQUEST_ID,
                request -> request.query() == null || pollCount.incrementAndGet() < 3 ? job : createJob(job.results()));

        FakeCluster.Result result = cluster.runCommand(RESYNC, "--yes", "--json");

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.parseJson().required("state").asText()).isEqualTo("done");
    }

    @Test
    void stopsWaitingForSilentSurvivor() {
        JobView job = setJob(Reprotection.PEER_UNREACHABLE, Outcome.DONE);
        cluster.south.crashNode();
        ClusterClient client = ClusterClient.createFromFile(directory.resolve("client.yaml"));

        assertThatThrownBy(() -> new JobWaiter(client, new Deadline(null), _ -> {}, _ -> {}, Duration.ZERO)
                        .awaitProtection(List.of(job)))
                .isInstanceOf(IncompleteException.class)
                .hasMessageContaining("region south did not answer");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--json", "--no-wait"})
    void submitsEpochThatSurvivorHasNow(String option) {
        setJob(null, Outcome.DONE);

        cluster.runCommand(RESYNC, "--yes", option);

        assertThat(cluster.north.listRequests("/v1/jobs").getFirst().body().path("peer_epochs"))
                .hasToString("{\"orders\":2}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedFailoverSucceedsAfterPauseOrDeletion(boolean isDeleted) {
        JobView job = createJob("north", JobAction.FAILOVER, null, Map.of(), createResult("orders", Outcome.DONE));
        cluster.north.setHandler("/v1/jobs", _ -> job);
        cluster.north.setHandler("/v1/jobs/" + REQUEST_ID, _ -> job);
        setSides(CustodyState.STANDBY, Protection.PAUSED);
        if (isDeleted) {
            cluster.setGroups(List.of(), List.of());
        }

        assertThat(cluster.runCommand("failover orders --to south --yes --timeout 10s --request-id", REQUEST_ID)
                        .exitCode())
                .isEqualTo(ExitCode.DONE);
    }

    @Test
    void reportsRequestIdConflictAsRefusal() throws IOException {
        cluster.north.setHandler("/v1/jobs", _ -> new ApiError(ApiError.Code.REQUEST_ID_CONFLICT, "other parameters"));

        FakeCluster.Result result = cluster.runCommand(RESYNC, "--yes", "--json");

        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.parseJson().requiredAt("/results/0/reason").asText()).isEqualTo("request_id_conflict");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"takeover orders --region north", "release orders --region north", "failover orders --to south"})
    void refusesRequestIdOfAnotherActionInOtherRegion(String command) throws IOException {
        cluster.south.setHandler("/v1/jobs/" + REQUEST_ID, _ -> createJob(List.of()));

        FakeCluster.Result result = cluster.runCommand(command, "--request-id", REQUEST_ID, "--yes", "--json");

        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.parseJson().requiredAt("/results/0/reason").asText()).isEqualTo("request_id_conflict");
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    @Test
    void takesOverWithRequestIdWhileOtherRegionIsFrozen() {
        cluster.south.freezeNode();
        setResults(List.of(createResult("orders", Outcome.DONE)));

        FakeCluster.Result result = cluster.runCommand("takeover orders --region north", "--request-id", REQUEST_ID);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
    }

    @Test
    void groupsThousandsOfRefusalsByReason() {
        setResults(IntStream.range(0, 4000)
                .mapToObj(index -> createResult("group-" + index, Outcome.REFUSED))
                .toList());

        FakeCluster.Result result = cluster.runCommand("takeover --all --region north");

        assertThat(result.stdout())
                .hasLineCount(4)
                .contains(
                        "refused (peer_unreachable): group-0", "and 3995 more", "message for group-0", "4000 refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b\na", "\uFEFFa\r\nb\r\n", "\n  a \n\n# comment\nb\t\na\n"})
    void readsGroupsFileAsPeopleSaveIt(String content) throws IOException {
        setResults(List.of(createResult("a", Outcome.DONE)));
        Path file = Files.writeString(directory.resolve("groups.txt"), content, StandardCharsets.UTF_8);

        cluster.runCommand("release --region north --groups-file", file);

        assertThat(cluster.north.listRequests("/v1/jobs").getFirst().body().requiredAt("/groups/names"))
                .hasToString("[\"a\",\"b\"]");
    }

    @Test
    void rejectsEmptyGroupsFileInsteadOfWideningSelection() throws IOException {
        Path file = Files.writeString(directory.resolve("groups.txt"), "\n");

        FakeCluster.Result result = cluster.runCommand("release --split --region north --groups-file", file);

        assertThat(result.stderr()).contains("groups.txt: the file names no group");
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            takeover --region north                         | 2 | no groups are selected
            takeover orders                                 | 2 | --region
            takeover orders --all --region north            | 2 | --all cannot be combined
            takeover --selector tier --region north         | 2 | is not KEY=VALUE
            takeover orders --region north --timeout 5      | 2 | is not a duration
            takeover orders --region east                   | 1 | expected north or south
            takeover ../x --region north                    | 1 | group name "../x" is invalid
            takeover orders --region north --request-id ../x | 1 | request ID "../x" is invalid
            job show missing                                | 1 | job missing not found in region north or south
            """)
    void rejectsBadArgumentsWithoutSubmitting(String commandLine, int expectedExitCode, String expectedMessage) {
        FakeCluster.Result result = cluster.runCommand(commandLine);

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
        assertThat(result.stdout()).isEmpty();
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    private JobView setJob(Reprotection reprotection, Outcome otherOutcome) {
        cluster.north.setHandler(
                "/v1/jobs/" + REQUEST_ID + "/progress",
                _ -> new JobProgress(
                        REQUEST_ID, null, 2, 2, 0, 0, 0, 0, 0, 0, 0.0, 0.0, 0.0, 0, 0, List.of(), Map.of()));
        JobView job = createJob(
                "north",
                JobAction.RESYNC,
                null,
                reprotection == null ? Map.of() : Map.of("orders", reprotection),
                createResult("billing", otherOutcome),
                createResult("orders", Outcome.DONE));
        cluster.north.setHandler("/v1/jobs", _ -> job);
        cluster.north.setHandler("/v1/jobs/" + REQUEST_ID, _ -> job);
        return job;
    }

    private void setResults(List<JobView.Result> results) {
        cluster.north.setHandler("/v1/jobs", _ -> createJob(results));
    }

    private void setSides(CustodyState northState, Protection protection) {
        cluster.setGroups(
                List.of(createView("orders", northState, 1, protection, 1.0)),
                List.of(createView("orders", CustodyState.ACTIVE, 2, protection, 1.0)));
    }
}
