package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;
import static dev.custody.cli.ApiSamples.replaceStatusField;
import static dev.custody.model.CustodyState.ACTIVE;
import static dev.custody.model.CustodyState.STANDBY;
import static dev.custody.model.Protection.PROTECTED;
import static dev.custody.model.Protection.SPLIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.AttachmentList;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupView;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.ServerCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PlanCommandsTest {
    @AutoClose
    private FakeCluster cluster;

    private Path file;

    @BeforeEach
    void createGroups(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        file = directory.resolve("plan.csv");
        cluster.setGroups(
                List.of(
                        createSplit("a", 1),
                        createSplit("b", 1),
                        createSplit("c", 1),
                        createView("d", ACTIVE, 1, PROTECTED, 0.0)),
                List.of(
                        createSplit("a", 2),
                        createSplit("b", 2),
                        createSplit("c", 2),
                        createView("d", STANDBY, 1, PROTECTED, null)));
    }

    @Test
    void appliesOverridesInOrderAndSumsEachDirection() throws IOException {
        FakeCluster.Result result = cluster.runCommand(
                "resync plan --all --keep south --override skip:b --override north:b --override skip:c --json");

        JsonNode plan = result.parseJson();
        assertThat(plan.findValuesAsText("keep")).containsExactly("south", "north", "null");
        assertThat(plan.requiredAt("/totals/north/takeover_count").asInt()).isOne();
        assertThat(plan.requiredAt("/totals/south/takeover_count").asInt()).isZero();
        assertThat(plan.required("estimated_seconds").asDouble()).isEqualTo(4096 / 1024.0);
        assertThat(result.stderr()).contains("left out, because not split: d");
    }

    @Test
    void showsServerOfSilentHostAsUnknown() throws IOException {
        var server = new ServerCondition("db", "north-1", ServerCondition.State.UNKNOWN, "the host does not answer");
        cluster.setGroups(
                List.of(replaceStatusField(createSplit("a", 1), "servers_not_running", List.of(server))),
                List.of(createSplit("a", 2)));

        FakeCluster.Result result = cluster.runCommand("resync plan --all --keep south --output", file);

        assertThat(result.stdout()).contains("0 + 1 unknown", "north stops 1 managed server");
        assertThat(Files.readString(file)).contains(",db?,");
    }

    @Test
    void chargesNothingForZeroedRanges() throws IOException {
        cluster.setGroups(
                List.of(replaceStatusField(createSplit("a", 1), "diverged_bytes", 1L << 44)),
                List.of(replaceStatusField(createSplit("a", 2), "diverged_bytes", 1L << 44)));

        JsonNode plan = cluster.runCommand("resync plan a --keep south --json").parseJson();

        assertThat(plan.requiredAt("/totals/south/required_bytes").asLong()).isEqualTo(4096);
        assertThat(plan.requiredAt("/totals/south/backup_bytes").asLong()).isEqualTo(4096);
        assertThat(plan.required("estimated_seconds").asDouble()).isEqualTo(4);
        assertThat(cluster.runCommand("group list").stdout()).contains("4.0 KiB + 16.0 TiB zeroed");
    }

    @Test
    void reportsAnIncompletePlan() {
        cluster.setGroups(
                List.of(createSplit("a", 1), createSplit("b", 1)),
                List.of(createSplit("a", 2), new GroupView("b", null, List.of(), List.of(), 1, null)));

        FakeCluster.Result result = cluster.runCommand("resync plan --split --keep south -o", file);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.stderr()).contains("a region did not answer for them: b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        resync plan --split --keep east                            | 1 | region "east" is unknown
        resync plan --split --keep south --override north:tier=tin | 1 | matches no group
        resync plan --split --keep south --override tier=gold      | 2 | expected REGION:KEY=VALUE
        resync --dry-run apply plan.csv --yes                      | 2 | arguments go after `custody resync apply`
        resync a --yes                                             | 2 | missing --stand-down
        """)
    void rejectsBadArguments(String commandLine, int expectedExitCode, String expectedMessage) {
        FakeCluster.Result result = cluster.runCommand(commandLine);

        assertThat(result.stderr()).contains(expectedMessage);
        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    }

    @Test
    void runsNoTakeoverIfRequestIdBelongsToAnotherResync() {
        cluster.runCommand("resync plan --split --keep north -o", file);
        cluster.south.setHandler("/v1/jobs/earlier", _ -> ApiSamples.createJob(List.of()));
        cluster.south.setHandler("/v1/jobs", _ -> new ApiError(ApiError.Code.REQUEST_ID_CONFLICT, "other parameters"));

        FakeCluster.Result result = cluster.runCommand("resync apply --yes --request-id earlier", file);

        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    @Test
    void standsNothingDownIfRequestIdBelongsToAnotherPlanInSecondRegion() {
        cluster.setGroups(
                List.of(createSplit("a", 1), createSplit("b", 3)), List.of(createSplit("a", 2), createSplit("b", 2)));
        cluster.runCommand("resync plan --split --keep south --override north:b -o", file);
        cluster.north.setHandler("/v1/jobs", _ -> createJob(List.of(createResult("a", Outcome.DONE))));
        cluster.south.setHandler("/v1/jobs/earlier", _ -> createJob(List.of()));
        cluster.south.setHandler("/v1/jobs", _ -> new ApiError(ApiError.Code.REQUEST_ID_CONFLICT, "other parameters"));

        FakeCluster.Result result = cluster.runCommand("resync apply --yes --request-id earlier", file);

        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    @Test
    void submitsThePlanToBothRegionsBeforeItWaits() {
        cluster.runCommand("resync plan --split --keep north -o", file);
        cluster.north.setHandler("/v1/jobs", _ -> createJob("north", JobAction.RESYNC, 3, Map.of()));
        cluster.south.setHandler(
                "/v1/jobs", _ -> createJob("south", JobAction.RESYNC, 3, Map.of(), createResult("a", Outcome.QUEUED)));

        FakeCluster.Result result = cluster.runCommand("resync apply --yes --timeout 0s", file);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(cluster.north.listRequests("/v1/jobs")).hasSize(1);
        assertThat(cluster.south.listRequests("/v1/jobs")).hasSize(1);
    }

    @Test
    void neitherReplacesAFileNorAppliesItWithoutConfirmation() throws IOException {
        cluster.runCommand("resync plan --split --keep south -o", file);
        String text = Files.readString(file);

        assertThat(cluster.runCommand("resync plan --split --keep north -o", file)
                        .exitCode())
                .isEqualTo(ExitCode.USAGE);
        assertThat(cluster.runCommand("resync apply", file).exitCode()).isEqualTo(ExitCode.USAGE);

        assertThat(file).hasContent(text);
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
    }

    @Test
    void namesGroupsWhoseSurvivorIsDeletedInPlanAndBeforeApplying() throws IOException {
        cluster.setGroups(
                List.of(createSplit("gone", 1), createSplit("kept", 1)),
                List.of(createView("gone", ACTIVE, 2, SPLIT, 1.0, 4096, true), createSplit("kept", 2)));
        String expectedWarning = "in 1 group, the surviving side is deleted and has no disks: gone\n";

        assertThat(cluster.runCommand("resync plan --split --keep south -o", file)
                        .stderr())
                .contains(expectedWarning);
        assertThat(cluster.runCommand("resync apply", file).stderr()).contains(expectedWarning);
        assertThat(cluster.runCommand("resync --split --stand-down north").stderr())
                .contains(expectedWarning, "active, epoch 2, deleted");
        assertThat(cluster.runCommand("resync --split --stand-down south").stderr())
                .doesNotContain("has no disks");
        assertThat(cluster.runCommand("resync --split --stand-down north --yes --json")
                        .stderr())
                .contains(expectedWarning);
        var deletedView = createView("gone", ACTIVE, 2, SPLIT, 1.0, 4096, true);
        cluster.south.setHandler(
                "/v1/groups/gone", _ -> new GroupDetail("south", deletedView, null, List.of(), Map.of(), List.of()));
        cluster.north.setHandler("/v1/groups/gone", _ -> new ApiError(ApiError.Code.UNKNOWN_GROUP, "no group"));
        cluster.south.setHandler("/v1/attachments", _ -> new AttachmentList("south", List.of(), List.of()));
        assertThat(cluster.runCommand("group show gone").stdout()).contains("active, deleted");
        assertThat(Files.readAllLines(file))
                .extracting(line -> List.of(line.split(",")).reversed().get(1))
                .containsExactly("deleted_in", "south", "");
    }

    @Test
    void namesGroupsWhoseSurvivorHasWrittenNothingInPlanAndBeforeApplying() throws IOException {
        setOneSidedWrites();
        String expectedWarning =
                "in 1 group, only the side that would be stood down has written since the fork: north-only\n";

        FakeCluster.Result plan = cluster.runCommand("resync plan --split --keep south --json -o", file);

        assertThat(plan.parseJson().required("unwritten_survivor_groups")).hasToString("[\"north-only\"]");
        assertThat(plan.stderr()).contains(expectedWarning);
        assertThat(Files.readString(file))
                .contains("group,keep,written_only_in,", "north-only,south,north,", "both,south,,");
        assertThat(cluster.runCommand("resync apply", file).stderr()).contains(expectedWarning);
        assertThat(cluster.runCommand("resync apply --dry-run", file).stderr()).contains(expectedWarning);
        assertThat(cluster.runCommand("resync --split --stand-down north").stderr())
                .contains(expectedWarning);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # options                                | both, neither, north-only, south-only | expectedWarningCount
        --keep south                             | south south north south | 0
        --keep north                             | north north north south | 0
        --keep north --override south:north-only | north north south south | 1
        """)
    void prefersTheOnlyWrittenSideUnlessOverridden(String options, String expectedSurvivors, int expectedWarningCount)
            throws IOException {
        setOneSidedWrites();

        JsonNode plan = cluster.runCommand("resync plan --split --prefer-written --json " + options)
                .parseJson();

        assertThat(plan.findValuesAsText("keep")).containsExactly(expectedSurvivors.split(" "));
        assertThat(plan.required("unwritten_survivor_groups")).hasSize(expectedWarningCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--yes", "--yes --json"})
    void explainsASplitThatTheLosingRegionHasNotLearntOf(String options) {
        cluster.setGroups(
                List.of(createView("a", ACTIVE, 1, Protection.PEER_UNREACHABLE, 1.0)), List.of(createSplit("a", 2)));

        assertThat(cluster.runCommand("resync --split --stand-down north " + options)
                        .stderr())
                .contains("--split leaves out a: south has flagged the split, but north has not learnt of it");
    }

    private void setOneSidedWrites() {
        cluster.setGroups(createWrittenSides("north", 1), createWrittenSides("south", 2));
    }

    private static List<GroupView> createWrittenSides(String region, long epoch) {
        return Stream.of("both", "neither", "north-only", "south-only")
                .map(name -> createView(
                        name, ACTIVE, epoch, SPLIT, 1.0, name.equals("both") || name.startsWith(region) ? 4096 : 0))
                .toList();
    }

    private static GroupView createSplit(String name, long epoch) {
        return createView(name, ACTIVE, epoch, SPLIT, 1.0);
    }
}
