package dev.custody.lab.api;

import static dev.custody.lab.harness.JobAssertions.assertUnchangedByRetry;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The HTTP API and its jobs on real nodes. */
class ApiIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private ApiClient north;
    private ApiClient south;

    @BeforeEach
    void createClients() {
        north = cluster.getLocalCluster().createClient().getRegion(NORTH);
        south = cluster.getLocalCluster().createClient().getRegion(SOUTH);
    }

    @Test
    void refusedRequestsAndDryRunsChangeNothing() {
        createGroups(1);
        JobRequest release = new JobRequest("release", JobAction.RELEASE, GroupSelection.ALL, false, false, null, 1);
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (LocalNode node : cluster.getLocalCluster().readState().nodes()) {
                assertThat(getStatusCode(client, node.apiUrl().resolve("/v1/ready")))
                        .isEqualTo(200);
                assertThat(getStatusCode(client, node.apiUrl().resolve("/v1/groups")))
                        .isEqualTo(401);
                assertErrorCode(
                        ApiError.Code.UNAUTHORIZED,
                        () -> new ApiClient(node.region(), List.of(node.apiUrl()), "wrong").submitJob(release));
            }
        }

        assertErrorCode(
                ApiError.Code.INVALID_REQUEST,
                () -> north.applyGroups(
                        new GroupFile(List.of(defineGroup("new", "1GiB"), defineGroup("../x", "1GiB"))), false));
        assertErrorCode(
                ApiError.Code.UNKNOWN_GROUP,
                () -> north.submitJob(new JobRequest(
                        "unknown",
                        JobAction.RELEASE,
                        GroupSelection.selectNames(List.of("group-0", "absent")),
                        false,
                        false,
                        null,
                        1)));
        assertErrorCode(ApiError.Code.EMPTY_SELECTION, () -> north.submitJob(createResync(1)));
        assertThat(north.applyGroups(
                                new GroupFile(List.of(defineGroup("new", "1GiB"), defineGroup("group-0", "1MiB"))),
                                false)
                        .results())
                .extracting(ApplyResult.GroupChange::change)
                .containsExactly(ApplyResult.Change.SKIPPED, ApplyResult.Change.REFUSED);
        assertThat(north.applyGroups(new GroupFile(List.of(defineGroup("new", "1GiB"))), true)
                        .results())
                .extracting(ApplyResult.GroupChange::change)
                .containsExactly(ApplyResult.Change.CREATED);
        assertThat(north.submitJob(new JobRequest("dry", JobAction.RELEASE, GroupSelection.ALL, false, true, null, 1))
                        .results())
                .extracting(JobView.Result::outcome)
                .containsExactly(Outcome.DONE);

        assertThat(north.listJobs(10).jobs()).isEmpty();
        assertThat(listGroups(north))
                .extracting(
                        GroupView::name,
                        group -> group.status().state(),
                        group -> group.status().epoch())
                .containsExactly(tuple("group-0", CustodyState.ACTIVE, 1L));
    }

    @Test
    void requestIdActsOnceAcrossRetriesAndLaterSplit() throws IOException {
        createGroups(3);
        splitGroups(south, "takeover-1");
        cluster.runCustody("local", "link", "cut").assertSuccess();
        JobView refused = runJob(north, createResync(1));
        assertThat(refused.results()).extracting(JobView.Result::reason).containsOnly(RefusalReason.PEER_UNREACHABLE);
        cluster.runCustody("local", "link", "heal").assertSuccess();
        awaitGroups(north, status -> status.peer().reachable());

        assertThat(north.submitJob(createResync(1))).isEqualTo(refused);
        assertErrorCode(
                ApiError.Code.REQUEST_ID_CONFLICT,
                () -> north.submitJob(
                        new JobRequest("resync", JobAction.RESYNC, GroupSelection.ALL, false, false, null, null)));
        JobView done = retryConcurrently(2);
        assertThat(done.results()).extracting(JobView.Result::outcome).containsOnly(Outcome.DONE);
        assertUnchangedByRetry(north.submitJob(createResync(3)), done);

        awaitGroups(south, status -> status.protection() == Protection.PROTECTED);
        splitGroups(north, "takeover-2");
        runJob(south, new JobRequest("takeover-3", JobAction.TAKEOVER, GroupSelection.ALL, false, false, null, 1));
        assertUnchangedByRetry(retryConcurrently(3), done);
        assertThat(listGroups(north)).allMatch(group -> group.status().state() == CustodyState.ACTIVE);
        assertOneBackupPerGroup(done);
    }

    @Test
    void nextControllerContinuesWithQueuedGroups() throws IOException {
        int groupCount = 4_000;
        createGroups(groupCount);
        splitGroups(south, "takeover");
        // During the cut each dispatched group waits for the peer, so the others stay queued.
        cluster.runCustody("local", "link", "cut").assertSuccess();
        String controller = north.getStatus().controller();
        north.submitJob(createResync(1));
        JobView atKill = await().atMost(TIMEOUT)
                .until(
                        () -> north.findJob("resync").orElseThrow(),
                        job -> !listGroupsWith(job, Outcome.RUNNING).isEmpty());
        cluster.getLocalCluster().killNodes(List.of(controller));
        assertThat(listGroupsWith(atKill, Outcome.QUEUED)).hasSizeGreaterThan(2_000);
        cluster.runCustody("local", "link", "heal").assertSuccess();
        cluster.runCustody("local", "node", "start", controller).assertSuccess();

        JobView job = awaitJob(north, "resync");
        List<GroupView> groups = awaitGroups(north, status -> status.peer().reachable());
        assertThat(listGroupsWith(job, Outcome.INTERRUPTED)).isNotEmpty();
        assertThat(listGroupsWith(job, Outcome.DONE)).containsAnyElementsOf(listGroupsWith(atKill, Outcome.QUEUED));
        Set<String> doneGroups = listGroupsWith(job, Outcome.DONE);
        assertThat(groups).hasSize(groupCount).allSatisfy(group -> {
            boolean done = doneGroups.contains(group.name());
            assertThat(group.status().state()).isEqualTo(done ? CustodyState.STANDBY : CustodyState.ACTIVE);
            assertThat(group.status().splitBrainRisk()).isEqualTo(!done);
        });

        JobView retried = retryConcurrently(2);
        assertThat(retried.results()).extracting(JobView.Result::outcome).containsOnly(Outcome.DONE);
        assertOneBackupPerGroup(retried);
    }

    private void createGroups(int groupCount) {
        GroupFile file = new GroupFile(IntStream.range(0, groupCount)
                .mapToObj(index -> defineGroup("group-" + index, "1GiB"))
                .toList());
        assertThat(north.applyGroups(file, false).results())
                .extracting(ApplyResult.GroupChange::change)
                .containsOnly(ApplyResult.Change.CREATED);
        awaitGroups(north, status -> status.protection() == Protection.PROTECTED);
    }

    private void splitGroups(ApiClient standby, String requestId) {
        JobView takeover = runJob(
                standby, new JobRequest(requestId, JobAction.TAKEOVER, GroupSelection.ALL, true, false, null, 1));
        assertThat(takeover.results()).extracting(JobView.Result::outcome).containsOnly(Outcome.DONE);
        awaitGroups(north, GroupView.Status::splitBrainRisk);
        awaitGroups(south, GroupView.Status::splitBrainRisk);
    }

    /** Sends the same retry to every node of the region at once. */
    private JobView retryConcurrently(int attempt) {
        String token = cluster.getLocalCluster().readToken();
        List<CompletableFuture<JobView>> retries = cluster.getLocalCluster().listNodes(NORTH).stream()
                .map(node -> new ApiClient(NORTH, List.of(node.apiUrl()), token))
                .map(client -> CompletableFuture.supplyAsync(
                        () -> client.submitJob(createResync(attempt)), Thread::startVirtualThread))
                .toList();
        retries.forEach(CompletableFuture::join);
        return awaitJob(north, "resync");
    }

    private void assertOneBackupPerGroup(JobView job) {
        assertThat(north.queryBackups(GroupSelection.ALL).backups().stream()
                        .map(BackupView::id)
                        .toList())
                .isEqualTo(job.results().stream().map(JobView.Result::backupId).toList());
    }

    private static JobRequest createResync(int attempt) {
        return new JobRequest("resync", JobAction.RESYNC, GroupSelection.SPLIT, false, false, null, attempt);
    }

    private static GroupFile.Group defineGroup(String name, String diskSize) {
        GroupFile.Server server =
                new GroupFile.Server("server", null, null, null, null, List.of(new GroupFile.Disk("data", diskSize)));
        return new GroupFile.Group(name, NORTH, null, null, null, null, List.of(server));
    }

    private static JobView runJob(ApiClient region, JobRequest request) {
        return awaitJob(region, region.submitJob(request).requestId());
    }

    private static JobView awaitJob(ApiClient region, String requestId) {
        return await().atMost(TIMEOUT)
                .ignoreExceptionsMatching(
                        exception -> exception instanceof ApiException failure && failure.isUnavailable())
                .until(() -> region.pollJob(requestId, Duration.ofSeconds(1)), JobView::finished);
    }

    private static List<GroupView> awaitGroups(ApiClient region, Predicate<GroupView.Status> condition) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> listGroups(region),
                        groups -> groups.stream()
                                .allMatch(group -> group.status() != null && condition.test(group.status())));
    }

    private static List<GroupView> listGroups(ApiClient region) {
        return region.queryGroups(GroupSelection.ALL).groups();
    }

    private static Set<String> listGroupsWith(JobView job, Outcome outcome) {
        return job.results().stream()
                .filter(result -> result.outcome() == outcome)
                .map(JobView.Result::group)
                .collect(Collectors.toSet());
    }

    private static int getStatusCode(HttpClient client, URI url) {
        return client.sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private static void assertErrorCode(ApiError.Code expectedCode, ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ApiException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(expectedCode));
    }
}
