package dev.custody.lab.bench;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupApplier;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.IncompleteException;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The operations of a storm, through the API and NBD only. Each throws unless it succeeds for every group. */
final class StormCluster {
    private final ClusterClient client;
    private final Map<String, List<LocalNode>> nodesByRegion;
    private final Duration timeout;
    private final Consumer<String> warningListener;

    StormCluster(LocalCluster cluster, Duration timeout, Consumer<String> warningListener) {
        this.client = cluster.createClient();
        this.nodesByRegion = cluster.readState().nodes().stream().collect(Collectors.groupingBy(LocalNode::region));
        this.timeout = timeout;
        this.warningListener = warningListener;
    }

    ApiClient getRegion(String region) {
        return client.getRegion(region);
    }

    Deadline startDeadline() {
        return new Deadline(timeout);
    }

    GroupDisks openDisks(GroupWorkload group, String region) {
        return new GroupDisks(selectGateway(group, region), group.getName());
    }

    GroupDisks openBackupDisks(GroupWorkload group, String backupId) {
        return new GroupDisks(selectGateway(group, group.getLoserRegion()), "backup:" + backupId);
    }

    /** Creates all the groups, active in north, with one unmanaged server per disk. */
    void createGroups(StormParameters parameters) throws IOException {
        List<GroupFile.Server> servers = IntStream.range(0, parameters.disksPerGroup())
                .mapToObj(diskIndex -> new GroupFile.Server(
                        "server-" + diskIndex,
                        null,
                        null,
                        null,
                        null,
                        List.of(new GroupFile.Disk(
                                StormParameters.formatDiskName(diskIndex), Long.toString(parameters.diskBytes())))))
                .toList();
        List<GroupFile.Group> groups = IntStream.range(0, parameters.groupCount())
                .mapToObj(groupIndex -> new GroupFile.Group(
                        StormParameters.formatGroupName(groupIndex),
                        LocalCluster.NORTH,
                        null,
                        StormParameters.RPO_SECONDS + "s",
                        null,
                        null,
                        servers))
                .toList();
        for (GroupApplier.Result result :
                new GroupApplier(client, startDeadline(), warningListener).applyFile(new GroupFile(groups), false)) {
            if (result.outcome() != Outcome.DONE) {
                throw new IOException("cannot create a group: " + result);
            }
        }
    }

    void awaitGroups(GroupSelection selection, String expectation, Predicate<MergedGroup> condition) {
        List<MergedGroup> pendingGroups = new GroupWaiter(client, startDeadline(), warningListener)
                .awaitGroups(selection, condition, _ -> {}).stream()
                        .filter(condition.negate())
                        .toList();
        if (!pendingGroups.isEmpty()) {
            throw new IncompleteException("timeout: not %s: %s; the first is %s"
                    .formatted(
                            expectation,
                            NameLists.abbreviateNames(pendingGroups.stream()
                                    .map(MergedGroup::name)
                                    .toList()),
                            pendingGroups.getFirst()));
        }
    }

    /** Runs one job in each region that {@code getRegion} names, concurrently, and returns the results by group. */
    Map<String, JobView.Result> runJobs(
            JobAction action, List<GroupWorkload> groups, Function<GroupWorkload, String> getRegion)
            throws IOException {
        Map<String, JobView.Result> resultsByGroup = new ConcurrentHashMap<>();
        ParallelTasks.runForEach(
                groups.stream().collect(Collectors.groupingBy(getRegion)).entrySet(),
                LocalCluster.REGIONS.size(),
                entry -> runJob(action, entry.getKey(), entry.getValue())
                        .results()
                        .forEach(result -> resultsByGroup.put(result.group(), result)));
        return resultsByGroup;
    }

    static GroupSelection selectGroups(List<GroupWorkload> groups) {
        return GroupSelection.selectNames(
                groups.stream().map(GroupWorkload::getName).toList());
    }

    private JobView runJob(JobAction action, String region, List<GroupWorkload> groups) throws IOException {
        JobRunner runner = new JobRunner(getRegion(region), startDeadline(), warningListener);
        var order = new JobRunner.Order(UUID.randomUUID().toString(), action, selectGroups(groups), false, false);
        JobView job = runner.awaitJob(runner.submitJob(order), _ -> {});
        List<JobView.Result> failures = job.results().stream()
                .filter(result -> result.outcome() != Outcome.DONE)
                .toList();
        if (!failures.isEmpty()) {
            throw new IOException("action=%s in region=%s is not done for %d groups; the first is %s"
                    .formatted(action, region, failures.size(), failures.getFirst()));
        }
        return job;
    }

    /** Like a server's host, the gateway is independent of where the group's primary is. */
    private URI selectGateway(GroupWorkload group, String region) {
        List<LocalNode> nodes = Objects.requireNonNull(nodesByRegion.get(region), region);
        return nodes.get(group.groupIndex() % nodes.size()).nbdUrl();
    }
}
