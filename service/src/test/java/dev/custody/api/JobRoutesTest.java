package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobEvent;
import dev.custody.group.peer.PeerContact;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.Reprotection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobRoutesTest {
    private static final String RESYNC = "{'request_id': 'r1', 'action': 'resync', 'groups': %s}";

    private static final String PLAN_STEP = "{'request_id': '%s', 'action': '%s', 'plan': %s}";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @BeforeEach
    void createGroups() {
        api.createGroups("a", "b");
        api.region.getGroup("a").split = true;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            pause_mirror | 'groups': {'all': true}                                    | true
            pause_mirror | 'groups': {'names': ['b']}                                 | false
            takeover     | 'groups': {'all': true}                                    | false
            hold_backup  | 'backups': {'empty': true}, 'target': {'all_copies': true} | true
            hold_backup  | 'backups': {'empty': true}                                 | false
            """)
    void statesWhetherRequestNeedsPartInPeer(String action, String selection, boolean expectsPeerPart) {
        String request = "{'request_id': 'r1', 'action': '%s', %s}".formatted(action, selection);

        assertThat(api.post("/v1/jobs", request, JobView.class).needsPeerPart()).isEqualTo(expectsPeerPart);
    }

    @Test
    void needsPartInPeerForNamedGroupThatIsSplit() {
        String request = "{'request_id': 'r1', 'action': 'resume_mirror', 'groups': {'names': ['a']}}";

        assertThat(api.post("/v1/jobs", request, JobView.class).needsPeerPart()).isTrue();
    }

    @Test
    void reportsAGroupThatMayBeSplitAsFailed() {
        api.region.getGroup("b").peer =
                new GroupReply.PeerStatus(false, CustodyState.STANDBY, 1, new UUID(0, 0), Protection.UNKNOWN, true);

        JobView job = api.post("/v1/jobs", RESYNC.formatted("{'split': true}"), JobView.class);

        assertThat(job.results()).extracting(JobView.Result::outcome).containsExactly(Outcome.QUEUED, Outcome.FAILED);
    }

    @Test
    void reportsUnflaggedGroupAsFailedDuringCut() {
        api.region.getGroup("b").peer =
                new GroupReply.PeerStatus(false, CustodyState.STANDBY, 1, new UUID(0, 0), Protection.UNKNOWN, false);
        api.region.getGroup("b").protection = Protection.PEER_UNREACHABLE;
        api.region.getGroup("a").split = false;
        api.expectError("POST", "/v1/jobs", RESYNC.formatted("{'split': true}"), ApiError.Code.EMPTY_SELECTION);

        api.region.getGroup("a").split = true;
        JobView job = api.post("/v1/jobs", RESYNC.formatted("{'split': true}"), JobView.class);

        assertThat(job.results()).extracting(JobView.Result::outcome).containsExactly(Outcome.QUEUED, Outcome.FAILED);
    }

    @Test
    void keepsResolvedGroupsWhenSelectionNoLongerMatches() {
        JobView job = api.post("/v1/jobs", RESYNC.formatted("{'split': true}"), JobView.class);
        api.region.getGroup("a").split = false;

        assertThat(job.results()).containsExactly(new JobView.Result("a", Outcome.QUEUED, null, null, 1L, ""));
        assertThat(api.post("/v1/jobs", RESYNC.formatted("{'split': true}"), JobView.class))
                .isEqualTo(job);
        assertThat(api.get("/v1/jobs/r1?wait_seconds=0.05", JobView.class)).isEqualTo(job);
    }

    @Test
    void givesEachStepOfAPlanOnlyTheRowsThatNeedItInThisRegion() {
        api.createGroups("c");
        String plan = "[%s, %s, %s]"
                .formatted(formatRow("a", "north", 1), formatRow("b", "north", 3), formatRow("c", "south", 1));

        JobView resync = api.post("/v1/jobs", PLAN_STEP.formatted("p", "resync", plan), JobView.class);
        JobView takeover = api.get("/v1/jobs/p:takeover?wait_seconds=0.01", JobView.class);

        assertThat(takeover.results()).extracting(JobView.Result::group).containsExactly("a");
        assertThat(resync.results()).extracting(JobView.Result::group).containsExactly("c");
        assertThat(api.post("/v1/jobs", PLAN_STEP.formatted("p:takeover", "takeover", plan), JobView.class))
                .isEqualTo(takeover);
        api.expectError(
                "POST",
                "/v1/jobs",
                PLAN_STEP.formatted("p", "resync", plan.replace("3", "5")),
                ApiError.Code.REQUEST_ID_CONFLICT);
    }

    @Test
    void storesNoTakeoverOfAPlanWhoseRequestIdConflicts() {
        api.post("/v1/jobs", RESYNC.formatted("{'split': true}"), JobView.class);

        api.expectError(
                "POST",
                "/v1/jobs",
                PLAN_STEP.formatted("r1", "resync", "[%s]".formatted(formatRow("a", "north", 1))),
                ApiError.Code.REQUEST_ID_CONFLICT);

        api.expectError("GET", "/v1/jobs/r1:takeover", "", ApiError.Code.UNKNOWN_JOB);
    }

    @Test
    void rejectsMalformedPlans() {
        String row = formatRow("a", "north", 1);
        for (String rows : List.of(
                "",
                "null",
                "{}",
                row + "," + row,
                formatRow("a", "east", 1),
                formatRow("a", "north", 0),
                row.replace("active", "standby"),
                row.replace("north", "east"))) {
            api.expectError(
                    "POST",
                    "/v1/jobs",
                    PLAN_STEP.formatted("p", "resync", "[" + rows + "]"),
                    ApiError.Code.INVALID_REQUEST);
        }
        for (String action : List.of("takeover", "release")) {
            api.expectError(
                    "POST",
                    "/v1/jobs",
                    PLAN_STEP.formatted("p", action, "[" + row + "]"),
                    ApiError.Code.INVALID_REQUEST);
        }
        api.expectError(
                "POST",
                "/v1/jobs",
                PLAN_STEP.formatted("p", "resync", "[" + formatRow("x", "north", 1) + "]"),
                ApiError.Code.UNKNOWN_GROUP);
    }

    private static String formatRow(String groupName, String survivor, long northEpoch) {
        return "{'group': '%s', 'keep': '%s', 'regions': {'north': {'state': 'active', 'epoch': %d}, 'south': {'state': 'active', 'epoch': 2}}}"
                .formatted(groupName, survivor, northEpoch);
    }

    @Test
    void takesOnlyConfirmedGroupsAtConfirmedEpochs() {
        api.post(
                "/v1/jobs",
                RESYNC.formatted("{'all': true}, 'confirmed_groups': {'a': 5}, 'peer_epochs': {'a': 6}"),
                JobView.class);

        Job job = api.jobStore.getJob("r1");
        assertThat(job.definition().groups())
                .extracting(JobDefinition.Group::name)
                .containsExactly("a");
        var command = (GroupRequest.StandDown) job.createCommand(0, 1, false);
        assertThat(command.attempt().expectedEpoch()).isEqualTo(5);
        assertThat(command.expectedPeerEpoch()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"true, 2, 2", "false, 2,", "true, 0,"})
    void recordsNewerEpochOfReachablePeerAtSubmission(boolean isReachable, long peerEpoch, Long expectedEpoch) {
        api.region.getGroup("a").peer = new GroupReply.PeerStatus(
                isReachable, CustodyState.ACTIVE, peerEpoch, new UUID(1, 2), Protection.SPLIT, false);

        api.post("/v1/jobs", RESYNC.formatted("{'names': ['a']}"), JobView.class);

        var command = (GroupRequest.StandDown) api.jobStore.getJob("r1").createCommand(0, 1, false);
        assertThat(command.expectedPeerEpoch()).isEqualTo(expectedEpoch);
    }

    @ParameterizedTest
    @CsvSource({"/v1/jobs/r1", "/v1/jobs"})
    void staysDoneAfterPrimaryHasForgottenProtection(String path) {
        standDownGroups(true);
        api.region.getGroup("a").reprotection = Reprotection.PROTECTED;
        api.region.getGroup("b").reprotection = Reprotection.PROTECTED;
        assertThat(api.get(path, JsonNode.class).findValuesAsText("state")).containsExactly("done");

        api.region.getGroup("b").reprotection = Reprotection.SUPERSEDED;

        assertThat(api.get("/v1/jobs/r1", JobView.class).state()).isEqualTo(JobState.DONE);
    }

    @Test
    void comparesSelectionsRegardlessOfOrder() {
        JobView job = api.post("/v1/jobs", RESYNC.formatted("{'names': ['a', 'b']}"), JobView.class);

        assertThat(api.post("/v1/jobs", RESYNC.formatted("{'names': ['b', 'a', 'b']}"), JobView.class))
                .isEqualTo(job);
        api.expectError("POST", "/v1/jobs", RESYNC.formatted("{'names': ['a']}"), ApiError.Code.REQUEST_ID_CONFLICT);
        api.expectError(
                "POST",
                "/v1/jobs",
                RESYNC.formatted("{'all': true}, 'dry_run': true"),
                ApiError.Code.REQUEST_ID_CONFLICT);
    }

    @Test
    void dryRunReportsEveryGroupAndStoresNothing() {
        JobView job = api.post("/v1/jobs", RESYNC.formatted("{'all': true}, 'dry_run': true"), JobView.class);

        assertThat(job.finished()).isTrue();
        assertThat(job.results())
                .extracting(JobView.Result::outcome, JobView.Result::reason)
                .containsExactly(tuple(Outcome.DONE, null), tuple(Outcome.REFUSED, RefusalReason.NO_NEWER_CUSTODY));
        assertThat(api.get("/v1/jobs", JobList.class).jobs()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"south-1, 40, DONE", "south-1, 41, FAILED", "south-2, 41, DONE"})
    void dryRunAddsUpSpaceThatGroupsNeedOnOneNode(String nodeName, long requiredBytes, Outcome expectedOutcome) {
        var shortage = new CommandResult(Outcome.FAILED, null, "no space", 1, null, null);
        api.region.getGroup("a").copyDemand = new GroupReply.SpaceDemand(60, 100, List.of("south-1"), shortage);
        api.region.getGroup("b").copyDemand =
                new GroupReply.SpaceDemand(requiredBytes, 100, List.of(nodeName), shortage);
        // The sum does not depend on the action, and this one needs no backups.
        String request = "{'request_id': 'r1', 'action': 'keep_branch', 'groups': {'all': true}, 'dry_run': true}";

        assertThat(api.post("/v1/jobs", request, JobView.class).results())
                .extracting(JobView.Result::outcome)
                .containsExactly(Outcome.DONE, expectedOutcome);
    }

    @Test
    void dryRunOutlastsAPrimarysWaitForThePeer() {
        api.region.standDownDelay = Duration.ofMillis(PeerContact.MAX_FAILOVER_MILLIS);

        JobView job = api.post("/v1/jobs", RESYNC.formatted("{'all': true}, 'dry_run': true"), JobView.class);

        assertThat(job.results()).extracting(JobView.Result::outcome).containsExactly(Outcome.DONE, Outcome.REFUSED);
    }

    @Test
    void longPollEndsWhenJobIsCancelled() {
        api.post("/v1/jobs", RESYNC.formatted("{'all': true}"), JobView.class);
        CompletableFuture<JobView> poll =
                CompletableFuture.supplyAsync(() -> api.get("/v1/jobs/r1?wait_seconds=60", JobView.class));

        JobView cancelled = api.post("/v1/jobs/r1/cancel", "", JobView.class);

        assertThat(poll.join()).isEqualTo(cancelled);
        assertThat(api.get("/v1/jobs", JobList.class).jobs())
                .singleElement()
                .extracting(JobList.Summary::groupCountByOutcome)
                .isEqualTo(Map.of("cancelled", 2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ../x | {'all': true}                       | INVALID_REQUEST
            r1   | {'all': true}, 'force': true        | INVALID_REQUEST
            r1   | {'all': true}, 'attempt': 0         | INVALID_REQUEST
            r1   | {'all': true}, 'client_user': 'a\\nb'  | INVALID_REQUEST
            r1   | {'all': true}, 'client_user': '\\ud800' | INVALID_REQUEST
            r1   | {'names': ['a', 'absent']}          | UNKNOWN_GROUP
            r1   | {'selector': {'id': 'absent'}}      | EMPTY_SELECTION
            """)
    void badRequestStoresNothing(String requestId, String groupsAndOptions, ApiError.Code expectedCode) {
        api.expectError("POST", "/v1/jobs", RESYNC.replace("r1", requestId).formatted(groupsAndOptions), expectedCode);

        assertThat(api.jobStore.listNewestJobs(1)).isEmpty();
    }

    @Test
    void blockedGroupLeavesNoRemainingTime() {
        standDownGroups(true);
        api.region.getGroup("a").reprotection = Reprotection.PROTECTED;
        api.region.getGroup("b").reprotection = Reprotection.BLOCKED;

        JobProgress progress = api.get("/v1/jobs/r1/progress", JobProgress.class);

        assertThat(progress.stalledGroups()).containsExactly("b");
        assertThat(progress.maxRemainingSeconds()).isNull();
    }

    @Test
    void resyncRunsUntilItsLastGroupIsProtected() {
        standDownGroups(true);
        api.region.getGroup("a").reprotection = Reprotection.PROTECTED;
        api.region.getGroup("b").reprotection = Reprotection.PEER_UNREACHABLE;

        assertThat(api.get("/v1/jobs/r1", JobView.class).unprotectedGroups())
                .isEqualTo(Map.of("b", Reprotection.PEER_UNREACHABLE));
        assertThat(api.get("/v1/jobs", JobList.class).jobs())
                .extracting(
                        JobList.Summary::finished,
                        JobList.Summary::state,
                        JobList.Summary::unprotectedGroupCountByReason)
                .containsExactly(tuple(true, JobState.RUNNING, Map.of("peer_unreachable", 1)));
        assertThat(api.get("/v1/jobs/r1/progress", JobProgress.class).peerUnreachableGroupCount())
                .isOne();

        api.region.getGroup("b").reprotection = Reprotection.PROTECTED;
        assertThat(api.get("/v1/jobs/r1", JobView.class).state()).isEqualTo(JobState.DONE);
    }

    @Test
    void resyncStoredWithoutProtectionWaitIsDone() {
        standDownGroups(false);

        assertThat(api.get("/v1/jobs/r1", JobView.class).state()).isEqualTo(JobState.DONE);
    }

    @Test
    void groupPriorityOverridesJobPriorityUntilItIsReset() {
        standDownGroups(true);

        assertThat(changePriority("{'priority': 1, 'groups': ['b']}")).containsExactly(1);
        assertThat(changePriority("{'priority': 7}")).containsExactly(7, 1);
        assertThat(api.get("/v1/jobs/r1/progress", JobProgress.class).priorityByGroup())
                .isEqualTo(Map.of("b", 1));
        assertThat(changePriority("{'reset': true, 'groups': ['b']}")).containsExactly(7);
        assertThat(changePriority("{'priority': 2, 'groups': ['a']}")).containsExactly(2);
        assertThat(changePriority("{'reset': true}")).containsExactly(null, null);

        api.post("/v1/jobs", RESYNC.formatted("{'all': true}, 'priority': 3"), JobView.class);
        assertThat(api.get("/v1/jobs/r1/progress", JobProgress.class).priority())
                .as("after a resent submission")
                .isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                    | INVALID_REQUEST
            {'priority': 1, 'reset': true}        | INVALID_REQUEST
            {'priority': 1, 'groups': []}         | INVALID_REQUEST
            {'priority': 1, 'groups': ['a', 'x']} | UNKNOWN_GROUP
            """)
    void badPriorityRequestChangesNothing(String body, ApiError.Code expectedCode) {
        standDownGroups(true);

        api.expectError("POST", "/v1/jobs/r1/priority", body, expectedCode);

        assertThat(api.jobStore.getJob("r1").priorities().wasEverSet()).isFalse();
    }

    /** Returns the priority that each group was sent, in the order of the job. */
    private List<Integer> changePriority(String body) {
        api.region.changes.clear();
        api.post("/v1/jobs/r1/priority", body, JobProgress.class);
        return api.region.changes.stream()
                .map(request -> ((GroupRequest.PrioritizeResync) request).priority())
                .toList();
    }

    private void standDownGroups(boolean awaitsProtection) {
        api.post("/v1/jobs", RESYNC.formatted("{'all': true}"), JobView.class);
        var result = new CommandResult(Outcome.DONE, null, "", 2, null, null);
        api.jobStore.appendEvent(
                api.jobStore.getJob("r1"),
                new JobEvent.Progress(
                        0,
                        List.of(new JobEvent.Dispatch(0, 1), new JobEvent.Dispatch(1, 1)),
                        List.of(
                                new JobEvent.Completion(0, result, awaitsProtection),
                                new JobEvent.Completion(1, result, awaitsProtection))));
    }

    @Test
    void reportsUnavailableStore() {
        api.jobStore.injectFailures(() -> true);

        api.expectError("POST", "/v1/jobs", RESYNC.formatted("{'all': true}"), ApiError.Code.UNAVAILABLE);
    }

    @Test
    void refusesTakeoverInReplacedRegionUnlessForced() {
        api.region.replacementId = new UUID(1, 2);
        String request = "{'request_id': 'r1', 'action': 'takeover', 'groups': {'names': ['b']}, 'force': %s}";

        assertThat(api.expectError("POST", "/v1/jobs", request.formatted(false), ApiError.Code.REFUSED))
                .contains("has replaced with region_id=" + api.region.replacementId, "--force");
        assertThat(api.post("/v1/jobs", request.formatted(true), JobView.class).requestId())
                .isEqualTo("r1");
    }
}
