package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.AuditPage;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.AuditEvent;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the commands that delete or restore a backup submit. Unless a test changes it, both regions store the backup. */
@Timeout(120)
class BackupChangeCommandsTest {
    private static final String BACKUP_ID = "orders.e1-00000001";
    private static final String OTHER_ID = "other.e1-00000002";
    private static final List<LostRange> LOST_RANGES = List.of(new LostRange("data", 0, 4096));

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void storeCopies() throws IOException {
        cluster = new FakeCluster(directory);
        storeCopy(cluster.north, ApiSamples.createBackup(BACKUP_ID, "north"));
        storeCopy(cluster.south, ApiSamples.createBackup(BACKUP_ID, "south"));
        answerJobs(cluster.north, createRow(BACKUP_ID, null));
        answerJobs(cluster.south, createRow(BACKUP_ID, null));
        cluster.south.setHandler("/v1/audit", _ -> new AuditPage("south", List.of(), null));
        cluster.setGroups(List.of(createGroup(CustodyState.STANDBY, 2)), List.of(createGroup(CustodyState.ACTIVE, 2)));
    }

    @Test
    void deletesNothingIfEachRegionHasAnotherOperatorsJobOfThatId() {
        ObjectNode southBackup = Json.MAPPER.valueToTree(ApiSamples.createBackup(OTHER_ID, "south"));
        southBackup.put("region", "south").put("operator", "bob");
        storeCopy(cluster.south, Json.MAPPER.convertValue(southBackup, BackupView.class));
        answerJobs(cluster.south, createRow(OTHER_ID, null));

        assertRefusal("backup delete --created-by incident --yes", ExitCode.ERROR);
    }

    /** South missed the first attempt, at the given time. Both regions store the backup, which was sealed at time 0. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # command, firstAttemptMillis, isHeld, isRefused
            unhold,  1, true,  true
            unhold,  1, false, false
            hold,    1, false, true
            hold,    1, true,  false
            hold,   -1, true,  true
            delete, -1, false, true
            delete,  1, false, false
            """)
    void repeatInRegionWithoutTheJobActsOnNothingLater(
            String command, long firstAttemptMillis, boolean isHeld, boolean isRefused) {
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            ObjectNode copy = Json.MAPPER.valueToTree(
                    ApiSamples.createBackup(BACKUP_ID, node == cluster.north ? "north" : "south"));
            storeCopy(node, Json.MAPPER.convertValue(copy.put("held", isHeld), BackupView.class));
        }
        ObjectNode firstJob = Json.MAPPER.valueToTree(ApiSamples.createJob(
                "north",
                JobAction.valueOf(command.toUpperCase(Locale.ROOT) + "_BACKUP"),
                null,
                Map.of(),
                createRow(BACKUP_ID, null)));
        cluster.north.setHandler("/v1/jobs/repeat", _ -> firstJob.put("submit_time_millis", firstAttemptMillis));
        cluster.south.setHandler("/v1/jobs/repeat", _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));

        FakeCluster.Result result =
                cluster.runCommand("backup %s --created-by incident --yes --request-id repeat".formatted(command));

        assertThat(listSubmissions()).as(result.stderr()).hasSize(isRefused ? 0 : 2);
        assertThat(result.exitCode() == ExitCode.REFUSED).as(result.stderr()).isEqualTo(isRefused);
    }

    /** South's copy is held in its first listing. In the next ones it is unheld, or its group is silent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsAnUnholdOnlyAfterItHasCrossedTheLink(boolean becomesSilent) {
        var queryCount = new AtomicInteger();
        cluster.south.setHandler("/v1/backups/query", _ -> {
            boolean isFirstQuery = queryCount.getAndIncrement() == 0;
            ObjectNode copy = Json.MAPPER.valueToTree(ApiSamples.createBackup(BACKUP_ID, "south"));
            return becomesSilent && !isFirstQuery
                    ? new BackupList("south", List.of(), List.of("orders"))
                    : new BackupList(
                            "south",
                            List.of(Json.MAPPER.convertValue(copy.put("held", isFirstQuery), BackupView.class)),
                            List.of());
        });
        ObjectNode firstJob = Json.MAPPER.valueToTree(
                ApiSamples.createJob("north", JobAction.UNHOLD_BACKUP, null, Map.of(), createRow(BACKUP_ID, null)));
        cluster.north.setHandler("/v1/jobs/repeat", _ -> firstJob.put("submit_time_millis", 1));
        cluster.south.setHandler("/v1/jobs/repeat", _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));

        FakeCluster.Result result = cluster.runCommand("backup unhold --created-by incident --yes --request-id repeat");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(becomesSilent ? ExitCode.REFUSED : ExitCode.DONE);
        assertThat(listSubmissions()).hasSize(becomesSilent ? 0 : 2);
    }

    @Test
    @ExpectedToFail(value = "south's copy looks like one that was held again", withExceptions = AssertionError.class)
    void repeatsAnUnholdThatHasNotCrossedTheLink() {
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            ObjectNode copy = Json.MAPPER.valueToTree(
                    ApiSamples.createBackup(BACKUP_ID, node == cluster.north ? "north" : "south"));
            storeCopy(node, Json.MAPPER.convertValue(copy.put("held", node == cluster.south), BackupView.class));
        }
        ObjectNode firstJob = Json.MAPPER.valueToTree(
                ApiSamples.createJob("north", JobAction.UNHOLD_BACKUP, null, Map.of(), createRow(BACKUP_ID, null)));
        cluster.north.setHandler("/v1/jobs/repeat", _ -> firstJob.put("submit_time_millis", 1));
        cluster.south.setHandler("/v1/jobs/repeat", _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));

        FakeCluster.Result result = cluster.runCommand("backup unhold --created-by incident --yes --request-id repeat");

        assertThat(result.exitCode()).as(result.stderr()).isNotEqualTo(ExitCode.REFUSED);
    }

    /** South missed the first attempt. Its copy is not held, and its audit trail has the given later unhold. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # actor,     isSameBackup, outcome, isRefused
            ann,         true,         done,    true
            ann,         false,        done,    false
            ann,         true,         refused, false
            (automatic), true,         done,    false
            """)
    void repeatedHoldUndoesNoUnholdInTheRegionThatMissedIt(
            String actor, boolean isSameBackup, String outcome, boolean isRefused) {
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            ObjectNode copy = Json.MAPPER.valueToTree(
                    ApiSamples.createBackup(BACKUP_ID, node == cluster.north ? "north" : "south"));
            storeCopy(node, Json.MAPPER.convertValue(copy.put("held", node == cluster.north), BackupView.class));
        }
        ObjectNode firstJob = Json.MAPPER.valueToTree(
                ApiSamples.createJob("north", JobAction.HOLD_BACKUP, null, Map.of(), createRow(BACKUP_ID, null)));
        cluster.north.setHandler("/v1/jobs/repeat", _ -> firstJob.put("submit_time_millis", 1));
        cluster.south.setHandler("/v1/jobs/repeat", _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));
        String detail = "backup %s is not held".formatted(BACKUP_ID + (isSameBackup ? "" : "0"));
        var event = new AuditEvent("id", 2, actor, "unhold_backup", "later", "orders", outcome, detail);
        cluster.south.setHandler("/v1/audit", _ -> new AuditPage("south", List.of(event), null));

        FakeCluster.Result result = cluster.runCommand("backup hold --created-by incident --request-id repeat");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(isRefused ? ExitCode.REFUSED : ExitCode.DONE);
        assertThat(listSubmissions()).hasSize(isRefused ? 0 : 2);
    }

    /** South missed the first attempt, whose only row is given. North has made the backup, and both copies are locked. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # command,                           rowGroup, hasBackupId, isRefused
            hold --until 30d,                    orders,   true,        true
            hold --until 2999-01-01,             orders,   true,        false
            hold --until 2999-01-01,             other,    true,        true
            hold --until 30d,                    orders,   false,       false
            unhold,                              orders,   true,        false
            """)
    void repeatInRegionWithoutTheJobExtendsNoLockAndSelectsNothingNew(
            String command, String rowGroup, boolean hasBackupId, boolean isRefused) {
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            ObjectNode copy = Json.MAPPER.valueToTree(
                    ApiSamples.createBackup(BACKUP_ID, node == cluster.north ? "north" : "south"));
            copy.put("held", true).put("held_until_millis", Long.MAX_VALUE);
            storeCopy(node, Json.MAPPER.convertValue(copy, BackupView.class));
        }
        JobView.Result row = hasBackupId
                ? createRow(BACKUP_ID.replace("orders", rowGroup), null)
                : new JobView.Result(rowGroup, Outcome.FAILED, null, null, 0L, "silent");
        JobAction action = command.equals("unhold") ? JobAction.UNHOLD_BACKUP : JobAction.HOLD_BACKUP;
        ObjectNode firstJob = Json.MAPPER.valueToTree(ApiSamples.createJob("north", action, null, Map.of(), row));
        cluster.north.setHandler("/v1/jobs/repeat", _ -> firstJob.put("submit_time_millis", 1));
        cluster.south.setHandler("/v1/jobs/repeat", _ -> new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));

        FakeCluster.Result result =
                cluster.runCommand("backup %s --created-by incident --yes --request-id repeat".formatted(command));

        assertThat(listSubmissions()).as(result.stderr()).hasSize(isRefused ? 0 : 2);
        assertThat(result.exitCode() == ExitCode.REFUSED).as(result.stderr()).isEqualTo(isRefused);
    }

    @Test
    void deletesOnlyBackupsWhoseCopiesAllAnswered() {
        answerJobs(cluster.north, createRow(BACKUP_ID, null), createRow(OTHER_ID, null));
        answerJobs(
                cluster.south,
                createRow(BACKUP_ID, null),
                new JobView.Result("other", Outcome.FAILED, null, null, 0L, "silent"));

        cluster.runCommand("backup delete --created-by incident --yes");

        assertThat(listSubmissions()).hasSize(2).allSatisfy(request -> {
            assertThat(request.at("/backups/confirmed_ids"))
                    .extracting(JsonNode::asText)
                    .containsExactly(BACKUP_ID);
            assertThat(request.at("/target/all_copies").asBoolean()).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "delete --yes " + BACKUP_ID,
                "delete --yes --created-by incident",
                "hold " + BACKUP_ID,
                "unhold --yes --created-by incident",
                "copy --to north --created-by incident",
                "verify --created-by incident",
                "list " + BACKUP_ID
            })
    void doesNotDenyBackupOfSilentGroup(String arguments) {
        answerJobs(cluster.north);
        answerJobs(cluster.south, new JobView.Result("orders", Outcome.FAILED, null, null, 0L, "silent"));
        cluster.north.setHandler("/v1/backups/query", _ -> new BackupList("north", List.of(), List.of()));
        cluster.south.setHandler("/v1/backups/query", _ -> new BackupList("south", List.of(), List.of("orders")));

        FakeCluster.Result result = cluster.runCommand("backup " + arguments);

        assertThat(result.stderr()).doesNotContain("not found").contains("no primary answered for orders");
        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(listSubmissions()).isEmpty();
    }

    @Test
    void deniesBackupOfGroupThatAnswersBesideSilentGroup() {
        answerJobs(cluster.north);
        answerJobs(cluster.south, new JobView.Result("other", Outcome.FAILED, null, null, 0L, "silent"));

        FakeCluster.Result result = cluster.runCommand("backup delete --yes other.e1-00000001 " + BACKUP_ID);

        assertThat(result.stderr()).contains("backup %s not found".formatted(BACKUP_ID));
        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
    }

    @ParameterizedTest
    @ValueSource(strings = {BACKUP_ID, "--created-by incident"})
    void deletesNothingWhileRegionIsSilent(String selection) {
        cluster.south.crashNode();

        assertRefusal("backup delete --yes " + selection, ExitCode.INCOMPLETE);
    }

    @ParameterizedTest
    @ValueSource(strings = {BACKUP_ID, "--created-by incident"})
    void deletesNothingIfOneRegionWouldRefuse(String selection) {
        answerJobs(cluster.north, createRow(BACKUP_ID, RefusalReason.BACKUP_IN_USE));

        assertRefusal("backup delete --yes " + selection, ExitCode.REFUSED);
    }

    @Test
    void deletesNothingWhileBackupIsBeingCopied() {
        answerJobs(cluster.north, createRow(BACKUP_ID, RefusalReason.COPY_IN_PROGRESS));

        assertRefusal("backup delete --yes --timeout 3s " + BACKUP_ID, ExitCode.INCOMPLETE);
    }

    /** South's first dry run precedes the end of the copy. North's dry run and both listings follow it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesBackupWhoseCopyArrivesDuringTheDryRuns(boolean selectsOtherBackup) {
        List<String> expectedIds = selectsOtherBackup ? List.of(BACKUP_ID, OTHER_ID) : List.of(BACKUP_ID);
        answerJobs(
                cluster.north,
                expectedIds.stream().map(id -> createRow(id, null)).toArray(JobView.Result[]::new));
        var requestCount = new AtomicInteger();
        cluster.south.setHandler(
                "/v1/jobs",
                _ -> requestCount.getAndIncrement() == 0
                        ? ApiSamples.createJob("south", JobAction.DELETE_BACKUP, null, Map.of())
                        : ApiSamples.createJob(
                                "south", JobAction.DELETE_BACKUP, null, Map.of(), createRow(BACKUP_ID, null)));

        FakeCluster.Result result = cluster.runCommand("backup delete --created-by incident --yes");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.DONE);
        assertThat(listSubmissions())
                .hasSize(2)
                .allSatisfy(request -> assertThat(request.at("/backups/confirmed_ids"))
                        .extracting(JsonNode::asText)
                        .isEqualTo(expectedIds));
    }

    @Test
    void printsJsonDocumentForRefusalBeforeAnyJob() throws IOException {
        cluster.setGroups(List.of(), List.of(createGroup(CustodyState.ACTIVE, 2)));

        FakeCluster.Result result =
                cluster.runCommand("backup restore --json --as-group orders --region north " + BACKUP_ID);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.parseJson().path("message").asText()).contains("orders");
    }

    @Test
    void deletesNothingThatOnlyOneRegionSelects() {
        answerJobs(cluster.south);

        assertRefusal("backup delete --yes --selector env=test", ExitCode.INCOMPLETE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--yes", "--dry-run"})
    void checksRestoreBeforeItsCopy(String option) {
        cluster.south.setHandler("/v1/backups/" + BACKUP_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "absent"));
        answerJobs(cluster.south, createRow(BACKUP_ID, RefusalReason.CLIENTS_ATTACHED));

        assertRefusal("backup restore %s --in-place %s".formatted(BACKUP_ID, option), ExitCode.REFUSED);
    }

    @Test
    void doesNotTrustLabelsThatStandbyHasNotReceived() {
        cluster.setGroups(
                List.of(ApiSamples.replaceStatusField(
                        createGroup(CustodyState.STANDBY, 2), "labels", Map.of("env", "test"))),
                List.of(ApiSamples.replaceStatusField(
                        createGroup(CustodyState.ACTIVE, 2), "labels", Map.of("env", "prod"))));
        cluster.south.setHandler("/v1/backups/query", _ -> new BackupList("south", List.of(), List.of()));
        answerJobs(cluster.south);

        assertRefusal("backup delete --yes --selector env=test", ExitCode.INCOMPLETE);
        assertThat(cluster.runCommand("backup hold --selector env=test").exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);
        assertThat(cluster.runCommand("backup copy --selector env=test --to south")
                        .exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);
    }

    @Test
    void submitsOneJobThatCopiesAndRestoresAtTheCheckedEpoch() {
        cluster.south.setHandler("/v1/backups/" + BACKUP_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "absent"));

        cluster.runCommand("backup restore --in-place --yes " + BACKUP_ID);

        assertThat(listSubmissions()).singleElement().satisfies(request -> {
            assertThat(request.at("/target/backup_in_peer").asBoolean()).isTrue();
            assertThat(request.at("/confirmed_groups/orders").asLong()).isEqualTo(2);
        });
    }

    @Test
    void restoresSupersededSideOnlyIfItIsChosenAndPeerIsSilent() {
        cluster.setGroups(List.of(createGroup(CustodyState.ACTIVE, 3)), List.of(createGroup(CustodyState.ACTIVE, 4)));

        assertRefusal("backup restore --in-place --yes " + BACKUP_ID, ExitCode.REFUSED);
        assertRefusal("backup restore --in-place --yes --region north " + BACKUP_ID, ExitCode.REFUSED);
        cluster.south.crashNode();
        assertThat(cluster.runCommand("backup restore --in-place --yes --region north " + BACKUP_ID)
                        .exitCode())
                .isEqualTo(ExitCode.DONE);
    }

    @Test
    void restoresChosenSideAlthoughPeerRejectsTheToken() {
        cluster.setGroups(List.of(createGroup(CustodyState.ACTIVE, 3)), List.of());
        cluster.south.setHandler("/v1/groups/query", _ -> new ApiError(ApiError.Code.UNAUTHORIZED, "unknown token"));

        assertThat(cluster.runCommand("backup restore --in-place --yes --region north " + BACKUP_ID)
                        .exitCode())
                .isEqualTo(ExitCode.DONE);
    }

    @ParameterizedTest
    @CsvSource({"--yes, false", "--yes --force, false", "--yes --region south, true"})
    void allowsUnreachablePeerOnlyIfRegionIsChosen(String options, boolean expectsAllowed) {
        cluster.runCommand("backup restore --in-place %s %s".formatted(options, BACKUP_ID));

        assertThat(listSubmissions())
                .extracting(
                        request -> request.at("/target/allow_unreachable_peer").asBoolean())
                .containsExactly(expectsAllowed);
    }

    @Test
    void restoresNothingThatIsTakenOverAfterItsFirstCheck() {
        cluster.setGroups(List.of(createGroup(CustodyState.ACTIVE, 3)), List.of());
        var queryCount = new AtomicInteger();
        cluster.south.setHandler(
                "/v1/groups/query",
                _ -> new GroupList(
                        "south",
                        List.of(
                                queryCount.getAndIncrement() == 0
                                        ? createGroup(CustodyState.STANDBY, 3)
                                        : createGroup(CustodyState.ACTIVE, 4)),
                        1024L));

        assertRefusal("backup restore --in-place --yes " + BACKUP_ID, ExitCode.REFUSED);
    }

    @Test
    void restoresNothingWhoseEpochRisesAfterItsFirstCheck() {
        var queryCount = new AtomicInteger();
        cluster.south.setHandler(
                "/v1/groups/query",
                _ -> new GroupList(
                        "south",
                        List.of(createGroup(CustodyState.ACTIVE, queryCount.getAndIncrement() == 0 ? 2 : 4)),
                        1024L));

        assertRefusal("backup restore --in-place --yes " + BACKUP_ID, ExitCode.REFUSED);
    }

    @Test
    void reportsTakeoverThatOverlapsItsJob() {
        cluster.south.setHandler("/v1/jobs", _ -> {
            cluster.setGroups(
                    List.of(createGroup(CustodyState.ACTIVE, 3)), List.of(createGroup(CustodyState.ACTIVE, 4)));
            return ApiSamples.createJob(
                    "south", JobAction.RESTORE_IN_PLACE, null, Map.of(), createRow(BACKUP_ID, null));
        });

        FakeCluster.Result result = cluster.runCommand("backup restore --in-place --yes " + BACKUP_ID);

        assertThat(listSubmissions().getFirst().at("/confirmed_groups/orders").asLong())
                .isEqualTo(2);
        assertThat(result.stderr()).contains("north took orders over during the restore");
        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
    }

    @ParameterizedTest
    @CsvSource({
        "hold --created-by incident --no-wait, true",
        "unhold --created-by incident, true",
        "hold orders.e1-00000001, true",
        "hold orders.e1-00000001 --region south, false"
    })
    void holdsAllCopiesUnlessRegionIsChosen(String arguments, boolean expectsAllCopies) {
        assertThat(cluster.runCommand("backup " + arguments).exitCode()).isEqualTo(ExitCode.DONE);

        assertThat(listSubmissions())
                .extracting(request -> request.at("/target/all_copies").asBoolean())
                .containsOnly(expectsAllCopies);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hold", "unhold"})
    void recordsRequestForOneIdInRegionWithoutCopy(String command) {
        cluster.south.setHandler("/v1/backups/" + BACKUP_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "absent"));
        answerJobs(cluster.south);

        assertThat(cluster.runCommand("backup %s %s".formatted(command, BACKUP_ID))
                        .exitCode())
                .isEqualTo(ExitCode.DONE);

        assertThat(listSubmissions())
                .extracting(request -> request.at("/backups/ids/0").asText())
                .containsExactly(BACKUP_ID, BACKUP_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsDeletionOfOneCopyWithItsFirstCondition(boolean requiredPeerCopy) {
        JobView job =
                ApiSamples.createJob("north", JobAction.DELETE_BACKUP, null, Map.of(), createRow(BACKUP_ID, null));
        cluster.north.setHandler("/v1/jobs/" + job.requestId(), _ -> job);
        cluster.north.setHandler(
                "/v1/jobs",
                request -> request.body().at("/target/require_peer_copy").asBoolean() == requiredPeerCopy
                        ? job
                        : new ApiError(ApiError.Code.REQUEST_ID_CONFLICT, "other parameters"));
        if (requiredPeerCopy) {
            cluster.south.setHandler(
                    "/v1/backups/" + BACKUP_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "absent"));
        }

        FakeCluster.Result result = cluster.runCommand(
                "backup delete %s --region north --yes --request-id %s".formatted(BACKUP_ID, job.requestId()));

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.DONE);
    }

    @Test
    void restoresNothingThatSilentRegionMayHaveTakenOver() {
        cluster.setGroups(
                List.of(ApiSamples.createView("orders", CustodyState.ACTIVE, 1, Protection.PEER_UNREACHABLE, 0.0)),
                List.of());
        cluster.south.crashNode();

        assertRefusal("backup restore --in-place --yes " + BACKUP_ID, ExitCode.INCOMPLETE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--in-place", "--as-group orders"})
    void checksOtherRegionAgainBeforeRetry(String destination) {
        boolean isInPlace = destination.equals("--in-place");
        JobAction action = isInPlace ? JobAction.RESTORE_IN_PLACE : JobAction.RESTORE_AS_GROUP;
        cluster.north.setHandler(
                "/v1/jobs/" + ApiSamples.REQUEST_ID,
                _ -> ApiSamples.createJob(
                        "north", action, null, Map.of(), createRow(BACKUP_ID, RefusalReason.CLIENTS_ATTACHED)));
        cluster.setGroups(
                isInPlace ? List.of(createGroup(CustodyState.ACTIVE, 3)) : List.of(),
                List.of(createGroup(CustodyState.ACTIVE, 4)));

        assertRefusal(
                "backup restore %s %s --yes --request-id %s".formatted(BACKUP_ID, destination, ApiSamples.REQUEST_ID),
                ExitCode.REFUSED);
    }

    @Test
    void restoresNoTwinOfGroupInOtherRegion() {
        cluster.setGroups(List.of(), List.of(createGroup(CustodyState.ACTIVE, 2)));

        assertRefusal("backup restore --as-group orders --region north " + BACKUP_ID, ExitCode.REFUSED);
    }

    @Test
    void deletesNothingWhoseLabelsOneRegionOnlyEstimates() {
        answerJobs(cluster.south, new JobView.Result("orders", Outcome.FAILED, null, BACKUP_ID, 0L, "estimated"));

        assertRefusal("backup delete --yes --selector env=test", ExitCode.INCOMPLETE);
    }

    @Test
    void restoresNewGroupFromIntactCopy() {
        storeCopy(cluster.north, ApiSamples.createBackup(BACKUP_ID, "north").withLostRanges(LOST_RANGES));
        String command = "backup restore --as-group recovered " + BACKUP_ID;

        assertThat(cluster.runCommand(command).exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
        assertThat(cluster.runCommand(command + " --region north").exitCode()).isEqualTo(ExitCode.ERROR);
    }

    @Test
    void restoresDamagedCopyInPlaceOnlyIfItIsChosen() {
        storeCopy(cluster.south, ApiSamples.createBackup(BACKUP_ID, "south").withLostRanges(LOST_RANGES));

        assertRefusal("backup restore --in-place --yes " + BACKUP_ID, ExitCode.REFUSED);
        assertThat(cluster.runCommand("backup restore --in-place --yes --region south " + BACKUP_ID)
                        .exitCode())
                .isEqualTo(ExitCode.ERROR);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hold", "unhold"})
    void doesNotSucceedForOneIdWhileRegionIsSilent(String command) {
        cluster.south.crashNode();

        assertThat(cluster.runCommand("backup %s %s".formatted(command, BACKUP_ID))
                        .exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);
    }

    private void assertRefusal(String commandLine, int expectedExitCode) {
        FakeCluster.Result result = cluster.runCommand(commandLine);
        assertThat(listSubmissions()).isEmpty();
        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
    }

    /** Lists north's and then south's, without dry runs. */
    private List<JsonNode> listSubmissions() {
        return Stream.of(cluster.north, cluster.south)
                .flatMap(node -> node.listRequests("/v1/jobs").stream())
                .map(FakeNode.Request::body)
                .filter(body -> !body.required("dry_run").asBoolean())
                .toList();
    }

    private static void storeCopy(FakeNode node, BackupView copy) {
        node.setHandler("/v1/backups/" + copy.id(), _ -> copy);
        node.setHandler("/v1/backups/query", _ -> new BackupList(copy.storedIn(), List.of(copy), List.of()));
    }

    private void answerJobs(FakeNode node, JobView.Result... rows) {
        String regionName = node.equals(cluster.north) ? "north" : "south";
        node.setHandler(
                "/v1/jobs", _ -> ApiSamples.createJob(regionName, JobAction.DELETE_BACKUP, null, Map.of(), rows));
    }

    /** The row is done if {@code reason} is null. */
    private static JobView.Result createRow(String backupId, RefusalReason reason) {
        return new JobView.Result(
                Names.findGroupOfBackup(backupId),
                reason == null ? Outcome.DONE : Outcome.REFUSED,
                reason,
                backupId,
                1L,
                "");
    }

    private static GroupView createGroup(CustodyState state, long epoch) {
        return ApiSamples.createView("orders", state, epoch, Protection.PROTECTED, 0.0);
    }
}
