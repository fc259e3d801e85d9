package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.link.LinkStatus;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.awaitility.core.ThrowingRunnable;

/** An operator's view of a test cluster: steps for many groups at once, which wait out node failures. */
final class Scenario {
    static final Duration TIMEOUT = Duration.ofMinutes(4);
    static final int KIB = 1 << 10;
    static final int MIB = 1 << 20;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int CONCURRENCY = 32;
    private static final int MIRRORED_WRITE_BYTES = 4_000_000;

    private final TestCluster cluster;
    private final Map<String, ApiClient> apiByRegion = new ConcurrentHashMap<>();
    private final Map<String, List<URI>> gatewaysByRegion = new ConcurrentHashMap<>();
    private final AtomicInteger requestCount = new AtomicInteger();

    private boolean splitMirroring = true;

    Scenario(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Applies to the groups that are created afterwards. Without it, a resync has all of the survivor's data to send. */
    void setSplitMirroring(boolean enabled) {
        splitMirroring = enabled;
    }

    boolean usesSplitMirroring() {
        return splitMirroring;
    }

    /** Call it before a survivor's writes, so that its peer branch leaves most of them for the resync to send. */
    void slowPeerBranches() throws IOException {
        if (splitMirroring) {
            limitLink(100 * KIB);
        }
    }

    LocalCluster getLocalCluster() {
        return cluster.getLocalCluster();
    }

    ApiClient getApi(String region) {
        return apiByRegion.computeIfAbsent(
                region, _ -> getLocalCluster().createClient().getRegion(region));
    }

    /** Returns a client that never moves to another node. */
    ApiClient createNodeApi(String nodeName) throws IOException {
        LocalNode node = getLocalCluster().readState().getNode(nodeName);
        String token =
                Files.readString(getLocalCluster().getLayout().getTokenFile()).strip();
        return new ApiClient(node.region(), List.of(node.apiUrl()), token);
    }

    /** Polls until the assertions pass. Any other failure, except an unavailable region, ends the wait. */
    static void waitUntilAsserted(ThrowingRunnable assertions) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(POLL_INTERVAL)
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .ignoreExceptionsMatching(
                        failure -> failure instanceof ApiException exception && exception.isUnavailable())
                .untilAsserted(assertions);
    }

    static <T> T retryWhileUnavailable(Supplier<T> request) {
        var response = new AtomicReference<T>();
        waitUntilAsserted(() -> response.set(request.get()));
        return response.get();
    }

    static <T> void runForEach(Collection<T> items, ParallelTasks.Task<T> task) throws IOException {
        ParallelTasks.runForEach(items, CONCURRENCY, task);
    }

    static List<String> formatNames(String prefix, int groupCount) {
        return IntStream.range(0, groupCount)
                .mapToObj(index -> "%s-%04d".formatted(prefix, index))
                .toList();
    }

    static List<String> listNames(List<GroupModel> groups) {
        return groups.stream().map(GroupModel::getName).toList();
    }

    /** Creates a group with data that both regions hold, and that no resync may send again. */
    GroupModel createMirroredGroup(String groupName) throws IOException {
        GroupModel group = createGroups(List.of(groupName)).getFirst();
        group.appendWrites(NORTH, 4, MIRRORED_WRITE_BYTES);
        waitUntilMirrored(NORTH, List.of(groupName));
        return group;
    }

    List<GroupModel> createGroups(List<String> groupNames) {
        applyGroups(
                NORTH,
                groupNames.stream()
                        .map(name -> GroupModel.defineGroup(name, "1GiB", splitMirroring))
                        .toList());
        waitUntilMirrored(NORTH, groupNames);
        return groupNames.stream().map(name -> new GroupModel(this, name)).toList();
    }

    void applyGroups(String region, List<GroupFile.Group> groups) {
        waitUntilAsserted(() -> assertThat(getApi(region).applyGroups(new GroupFile(groups), false).results().stream()
                        .map(ApplyResult.GroupChange::change)
                        .distinct())
                .isSubsetOf(ApplyResult.Change.CREATED, ApplyResult.Change.UPDATED, ApplyResult.Change.UNCHANGED));
    }

    /** Returns the statuses by group name once every group answers and satisfies {@code condition}. */
    Map<String, GroupView.Status> waitForStatuses(
            String region, List<String> groupNames, Predicate<GroupView.Status> condition) {
        return waitForGroups(region, groupNames, group -> condition.test(group.status())).stream()
                .collect(Collectors.toMap(GroupView::name, GroupView::status));
    }

    List<GroupView> waitForGroups(String region, List<String> groupNames, Predicate<GroupView> condition) {
        return retryWhileUnavailable(() -> {
            List<GroupView> groups = getApi(region)
                    .queryGroups(GroupSelection.selectNames(groupNames))
                    .groups();
            assertThat(groups.size()).as("group count in %s", region).isEqualTo(groupNames.size());
            assertThat(groups.stream()
                            .filter(group -> group.status() == null || !condition.test(group))
                            .findFirst())
                    .as("first group in %s that does not meet the condition", region)
                    .isEmpty();
            return groups;
        });
    }

    Map<String, GroupView.Status> readStatuses(String region, List<String> groupNames) {
        return waitForStatuses(region, groupNames, _ -> true);
    }

    GroupView.Status readStatus(String region, String groupName) {
        return readStatuses(region, List.of(groupName)).get(groupName);
    }

    String getPrimary(String region, String groupName) {
        return waitForGroups(region, List.of(groupName), _ -> true).getFirst().primary();
    }

    /** Waits until the peer holds every write that {@code activeRegion} acknowledged, and neither is flagged. */
    void waitUntilMirrored(String activeRegion, List<String> groupNames) {
        waitForStatuses(
                activeRegion,
                groupNames,
                status -> status.protection() == Protection.PROTECTED
                        && status.lagSeconds() == 0
                        && !status.splitBrainRisk());
        waitForStatuses(
                getPeerRegion(activeRegion),
                groupNames,
                status -> status.state() == CustodyState.STANDBY && !status.splitBrainRisk());
    }

    /** Waits until each region has seen that the other is active. */
    void waitUntilSplit(List<String> groupNames) {
        for (String region : REGIONS) {
            waitForStatuses(
                    region,
                    groupNames,
                    status -> status.protection() == Protection.SPLIT
                            && status.splitBrainRisk()
                            && status.peer().reachable());
        }
    }

    /** A failover raises a group's term. */
    List<Tuple> listTerms() {
        return REGIONS.stream()
                .flatMap(region -> getApi(region).queryGroups(GroupSelection.ALL).groups().stream())
                .map(group -> tuple(group.name(), group.term(), group.primary()))
                .toList();
    }

    /** A rebalancing after the groups' creation hands primaries over later, which raises their terms without a failover. */
    List<Tuple> listTermsAfterHandovers() {
        waitUntilAsserted(() -> assertThat(REGIONS.stream()
                        .flatMap(region -> getApi(region).queryGroups(GroupSelection.ALL).groups().stream()))
                .allMatch(group -> group.replicas().getFirst().equals(group.primary())));
        return listTerms();
    }

    void waitUntilReplicated(String region, List<String> groupNames) {
        waitForGroups(region, groupNames, group -> group.inSyncReplicas().size() == ClusterOptions.MIN_NODE_COUNT);
    }

    JobRequest createRequest(JobAction action, List<String> groupNames, boolean force) {
        return new JobRequest(
                "request-" + requestCount.incrementAndGet(),
                action,
                GroupSelection.selectNames(groupNames),
                force,
                false,
                null,
                1);
    }

    static JobRequest createRetry(JobRequest request, int attempt) {
        return new JobRequest(
                request.requestId(), request.action(), request.groups(), request.force(), false, null, attempt);
    }

    /** Submits one attempt, and returns the finished job. */
    JobView runJob(String region, JobRequest request) {
        retryWhileUnavailable(() -> getApi(region).submitJob(request));
        return waitForJob(region, request.requestId());
    }

    JobView waitForJob(String region, String requestId) {
        return retryWhileUnavailable(() -> {
            JobView job = getApi(region).pollJob(requestId, Duration.ofSeconds(1));
            assertThat(job.finished())
                    .as("%s in %s is finished", requestId, region)
                    .isTrue();
            return job;
        });
    }

    /**
     * Runs the action as the API's documentation tells an operator to: an interrupted group or an unreachable peer is
     * retried under the same request ID, and a group that was unavailable or whose epoch changed gets a new one.
     */
    List<JobView.Result> runUntilDecided(String region, JobAction action, List<String> groupNames, boolean force) {
        List<JobView.Result> results = new ArrayList<>();
        Deadline deadline = new Deadline(TIMEOUT);
        List<String> undecidedNames = groupNames;
        while (!undecidedNames.isEmpty()) {
            JobRequest request = createRequest(action, undecidedNames, force);
            JobView job;
            int attempt = 0;
            do {
                assertThat(deadline.hasExpired())
                        .as("timeout of %s in %s, attempt=%d", request.requestId(), region, attempt)
                        .isFalse();
                job = runJob(region, createRetry(request, ++attempt));
            } while (job.results().stream().anyMatch(Scenario::isRetryable));
            Map<Boolean, List<JobView.Result>> resultsByNeed = job.results().stream()
                    .collect(Collectors.partitioningBy(result ->
                            result.outcome() == Outcome.FAILED || result.reason() == RefusalReason.EPOCH_CHANGED));
            results.addAll(resultsByNeed.get(false));
            undecidedNames =
                    resultsByNeed.get(true).stream().map(JobView.Result::group).toList();
        }
        return results;
    }

    static boolean isRetryable(JobView.Result result) {
        return result.outcome() == Outcome.INTERRUPTED || result.reason() == RefusalReason.PEER_UNREACHABLE;
    }

    List<JobView.Result> runUntilDone(String region, JobAction action, List<String> groupNames, boolean force) {
        List<JobView.Result> results = runUntilDecided(region, action, groupNames, force);
        assertThat(results.stream().filter(result -> result.outcome() != Outcome.DONE))
                .isEmpty();
        return results;
    }

    void assertRefused(String region, JobAction action, String groupName, RefusalReason expectedReason) {
        assertThat(runUntilDecided(region, action, List.of(groupName), false))
                .extracting(JobView.Result::outcome, JobView.Result::reason)
                .containsExactly(tuple(Outcome.REFUSED, expectedReason));
    }

    /** Forces a takeover, and checks the recovery point of each group that was standby. */
    void takeOver(String region, List<GroupModel> groups) throws IOException {
        runUntilDone(region, JobAction.TAKEOVER, listNames(groups), true);
        runForEach(groups, group -> group.recordTakeover(region));
    }

    /** Takes over in {@code region}, which is active, until its epochs are above the peer's. */
    void raiseEpochs(String region, List<String> groupNames) {
        waitUntilAsserted(() -> {
            Map<String, GroupView.Status> local = readStatuses(region, groupNames);
            Map<String, GroupView.Status> peer = readStatuses(getPeerRegion(region), groupNames);
            List<String> lowerNames = groupNames.stream()
                    .filter(name -> local.get(name).epoch() < peer.get(name).epoch())
                    .toList();
            runUntilDone(region, JobAction.TAKEOVER, lowerNames, true);
            assertThat(lowerNames).isEmpty();
        });
    }

    /** Stands {@code loser} down, and returns at the seal. */
    void standDown(String loser, List<GroupModel> groups) {
        raiseEpochs(getPeerRegion(loser), listNames(groups));
        Map<String, GroupView.Status> statuses = readStatuses(loser, listNames(groups));
        runUntilDone(loser, JobAction.RESYNC, listNames(groups), false);
        groups.forEach(group ->
                group.recordStandDown(loser, statuses.get(group.getName()).epoch()));
    }

    /** Checks the disks of both regions and every backup. It ends with the link cut and both regions active. */
    void assertConverged(String survivor, List<GroupModel> groups) throws IOException {
        waitUntilMirrored(survivor, listNames(groups));
        getLink().cutLink();
        takeOver(getPeerRegion(survivor), groups);
        runForEach(groups, group -> {
            group.assertIdenticalRegions(survivor);
            group.assertBackups();
        });
    }

    LinkControl getLink() throws IOException {
        return cluster.connectLink();
    }

    void limitLink(long bytesPerSecond) throws IOException {
        getLink().updateSettings(new LinkSettings(LinkSettings.DEFAULT.rttMillis(), bytesPerSecond * Byte.SIZE));
    }

    void restoreLinkRate() throws IOException {
        getLink().updateSettings(LinkSettings.DEFAULT);
    }

    long readSentBytes(String region) throws IOException {
        LinkStatus status = getLink().getStatus();
        return region.equals(NORTH) ? status.northToSouthBytes() : status.southToNorthBytes();
    }

    void waitForSentBytes(String region, long totalBytes) {
        waitUntilAsserted(() -> assertThat(readSentBytes(region)).isGreaterThanOrEqualTo(totalBytes));
    }

    List<String> listNodeNames(String region) {
        return getLocalCluster().listNodes(region).stream().map(LocalNode::name).toList();
    }

    void killRegion(String region) throws IOException {
        getLocalCluster().killNodes(listNodeNames(region));
    }

    /** Sends SIGKILL to every node of the regions, and starts them again. */
    void restartRegions(List<String> regions) throws IOException {
        getLocalCluster()
                .killNodes(regions.stream()
                        .flatMap(region -> listNodeNames(region).stream())
                        .toList());
        getLocalCluster().startAllProcesses();
    }

    /** Connects through the node with {@code nodeIndex}, modulo the node count. */
    NbdClient connectExport(String region, int nodeIndex, String exportName) throws IOException {
        List<URI> gateways = gatewaysByRegion.computeIfAbsent(
                region,
                _ -> getLocalCluster().listNodes(region).stream()
                        .map(LocalNode::nbdUrl)
                        .toList());
        return NbdClient.connect(gateways.get(Math.floorMod(nodeIndex, gateways.size())), exportName);
    }
}
