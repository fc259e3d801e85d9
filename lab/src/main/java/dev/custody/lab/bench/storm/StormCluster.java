package dev.custody.lab.bench.storm;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.IncompleteException;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The API operations of a storm. Each throws unless it succeeds for every group. */
final class StormCluster {
    /** The groups that one load host writes in bulk, attaches or verifies at a time. */
    static final int CONCURRENT_GROUP_COUNT = 32;

    /** For a server, a gateway that is silent for this long is lost. A change of primary takes a few seconds. */
    private static final Duration SERVER_REPLY_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration BULK_REPLY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Enough groups that a failed node is not mistaken for a cut. */
    private static final int LINK_PROBE_GROUP_COUNT = 32;

    private static final int RETAINED_POINT_COUNT = 120;

    private final ClusterClient client;
    private final GroupOperations operations;
    private final Duration timeout;
    private final Consumer<String> warningListener;

    StormCluster(ClusterClient client, Duration timeout, Consumer<String> warningListener) {
        this.client = client;
        this.operations = new GroupOperations(client, timeout, warningListener);
        this.timeout = timeout;
        this.warningListener = warningListener;
    }

    Duration getTimeout() {
        return timeout;
    }

    Gateways listServerGateways() {
        return new Gateways(client, SERVER_REPLY_TIMEOUT, _ -> List.of());
    }

    /** For loading and verifying {@code groups}. */
    Gateways listBulkGateways(List<StormGroup> groups) {
        return new Gateways(client, BULK_REPLY_TIMEOUT, region -> queryGroups(region, groups));
    }

    /** Returns no group while the region does not answer, as after the failure of a node. */
    List<GroupView> queryGroups(String region, Collection<StormGroup> groups) {
        if (groups.isEmpty()) {
            return List.of();
        }
        try {
            return client.getRegion(region).queryGroups(selectGroups(groups)).groups();
        } catch (ApiException exception) {
            if (!exception.isUnavailable()) {
                throw exception;
            }
            warningListener.accept(String.valueOf(exception.getMessage()));
            return List.of();
        }
    }

    /** Creates all the groups, active in north, with one unmanaged server per disk, and waits until they are protected. */
    void createGroups(StormParameters parameters, PhaseTimer timer) throws IOException {
        List<GroupFile.Group> groups = IntStream.range(0, parameters.groupCount())
                .mapToObj(groupIndex -> defineGroup(parameters, groupIndex))
                .toList();
        operations.applyGroups(groups);
        timer.finishPhase("create");
        operations.awaitGroups(
                GroupSelection.selectNames(
                        groups.stream().map(GroupFile.Group::name).toList()),
                GroupCondition.PROTECTED);
        timer.finishPhase("first_protection");
    }

    void awaitMirrored(List<StormGroup> groups) {
        if (!groups.isEmpty()) {
            operations.awaitGroups(selectGroups(groups), GroupCondition.MIRRORED);
        }
    }

    /** Waits until north's groups report the link as {@code connected}, or as cut. */
    void awaitLink(StormParameters parameters, boolean connected) throws IOException {
        List<StormGroup> probeGroups = StormGroup.listSplitGroups(parameters).stream()
                .limit(LINK_PROBE_GROUP_COUNT)
                .toList();
        waitUntil(connected ? "the link is not healed" : "the link is not cut", () -> {
            List<GroupView.Status> statuses = queryGroups(LocalCluster.NORTH, probeGroups).stream()
                    .map(GroupView::status)
                    .filter(Objects::nonNull)
                    .toList();
            return !statuses.isEmpty() && statuses.stream().anyMatch(StormCluster::isPeerReachable) == connected;
        });
    }

    /** Waits until both regions show every group as split, and its peer as reachable. Returns their last answers by region. */
    Map<String, List<GroupView>> awaitSplits(List<StormGroup> groups) throws IOException {
        Map<String, List<GroupView>> viewsByRegion = new ConcurrentHashMap<>();
        ParallelTasks.runForEach(
                LocalCluster.REGIONS,
                LocalCluster.REGIONS.size(),
                region -> waitUntil("region=%s does not see its peer's custody".formatted(region), () -> {
                    List<GroupView> views = queryGroups(region, groups);
                    viewsByRegion.put(region, views);
                    return views.stream()
                                    .map(GroupView::status)
                                    .filter(status ->
                                            status != null && status.splitBrainRisk() && isPeerReachable(status))
                                    .count()
                            == groups.size();
                }));
        return viewsByRegion;
    }

    /** Returns null before the job exists, while the region does not answer, and from a build without this route. */
    EstimateSampler.@Nullable Progress findProgress(String region, String requestId) {
        try {
            return client.getRegion(region)
                    .sendRequest("/v1/jobs/" + requestId + "/progress", null, EstimateSampler.Progress.class);
        } catch (ApiException exception) {
            if (exception.isUnavailable()
                    || exception.getCode() == ApiError.Code.UNKNOWN_JOB
                    || exception.getCode() == ApiError.Code.NOT_FOUND) {
                return null;
            }
            throw exception;
        }
    }

    void takeOverGroups(List<StormGroup> groups, Function<StormGroup, String> getRegion) throws IOException {
        runJobs(UUID.randomUUID().toString(), JobAction.TAKEOVER, groups, getRegion);
    }

    /** Runs one job in each region that {@code getRegion} names, concurrently. */
    void runJobs(String requestId, JobAction action, List<StormGroup> groups, Function<StormGroup, String> getRegion)
            throws IOException {
        ParallelTasks.runForEach(
                groups.stream().collect(Collectors.groupingBy(getRegion)).entrySet(),
                LocalCluster.REGIONS.size(),
                entry -> operations.runJob(requestId, action, entry.getKey(), selectGroups(entry.getValue()), false));
    }

    /** Waits until each group's surviving region holds the copy of its backup. */
    void awaitBackupCopies(List<StormGroup> groups) throws IOException {
        waitUntil(
                "not every backup has a copy in the surviving region",
                () -> listBackupIds(groups, StormGroup::survivorRegion).size() == groups.size());
    }

    /** Returns, by group name, the backups that the region of {@code getRegion} holds. */
    Map<String, List<String>> listBackupIds(List<StormGroup> groups, Function<StormGroup, String> getRegion) {
        return groups.stream().collect(Collectors.groupingBy(getRegion)).entrySet().stream()
                .flatMap(entry ->
                        client
                                .getRegion(entry.getKey())
                                .queryBackups(selectGroups(entry.getValue()))
                                .backups()
                                .stream())
                .collect(Collectors.groupingBy(
                        BackupView::group, Collectors.mapping(BackupView::id, Collectors.toList())));
    }

    /** Returns, by group name, the scheduled recovery points and their copies in both regions. */
    Map<String, List<BackupView>> listRecoveryPoints(List<StormGroup> groups) {
        return LocalCluster.REGIONS.stream()
                .flatMap(region -> client
                        .getRegion(region)
                        .queryBackups(selectGroups(groups), null, false, Backup.Cause.SCHEDULE)
                        .backups()
                        .stream())
                .collect(Collectors.groupingBy(BackupView::group));
    }

    private void waitUntil(String problem, Polling.Condition condition) throws IOException {
        if (!Polling.waitUntil(timeout, POLL_INTERVAL, condition)) {
            throw new IncompleteException("timeout: " + problem);
        }
    }

    private static GroupFile.Group defineGroup(StormParameters parameters, int groupIndex) {
        List<GroupFile.Server> servers = IntStream.range(0, parameters.countDisks(groupIndex))
                .mapToObj(diskIndex -> new GroupFile.Server(
                        "server-" + diskIndex,
                        null,
                        null,
                        null,
                        null,
                        List.of(new GroupFile.Disk(
                                StormParameters.formatDiskName(diskIndex), Long.toString(parameters.diskBytes())))))
                .toList();
        long pointIntervalMillis = parameters.recoveryPointIntervalMillis();
        return new GroupFile.Group(
                parameters.formatGroupName(groupIndex),
                LocalCluster.NORTH,
                null,
                StormParameters.RPO.toSeconds() + "s",
                null,
                null,
                servers,
                null,
                null,
                null,
                // An older build refuses the key.
                parameters.splitMirroring() ? null : false,
                null,
                pointIntervalMillis == 0
                        ? null
                        : List.of(new GroupFile.Schedule(
                                null, null, pointIntervalMillis, RETAINED_POINT_COUNT * pointIntervalMillis, null)),
                null,
                null);
    }

    private static boolean isPeerReachable(GroupView.Status status) {
        return status.peer() != null && status.peer().reachable();
    }

    private static GroupSelection selectGroups(Collection<StormGroup> groups) {
        return GroupSelection.selectNames(groups.stream().map(StormGroup::name).toList());
    }
}
