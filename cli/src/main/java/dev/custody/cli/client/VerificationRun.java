package dev.custody.cli.client;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Shards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Verifies many groups at once, the largest first, with a bounded number on each node. */
public final class VerificationRun {
    /** A node's shards each read for one digest at a time. */
    private static final int MAX_GROUPS_PER_NODE = Shards.COUNT;

    /** Each group has three requests open at one node of each region. */
    private static final int MAX_RUNNING_GROUP_COUNT = 64;

    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(10);

    /**
     * The results, by group name.
     *
     * @param failures why the other groups were not compared
     */
    public record Report(List<GroupVerifier.Result> results, Map<String, ApiException> failures) {}

    public record Progress(int finishedGroupCount, long equalDataBytes) {}

    private final ClusterClient cluster;
    private final VerificationCheckpoint checkpoint;
    private final CompletionService<GroupVerifier.Result> completions =
            new ExecutorCompletionService<>(BackgroundTasks.EXECUTOR);
    private final IdentityHashMap<Future<GroupVerifier.Result>, MergedGroup> runningGroups = new IdentityHashMap<>();
    private final Map<GroupVerifier.Replica, Integer> runningCountByNode = new HashMap<>();
    private final Map<String, GroupVerifier.Result> results = new TreeMap<>();
    private final Map<String, ApiException> failures = new TreeMap<>();
    private final LongAdder equalDataBytes = new LongAdder();

    public VerificationRun(ClusterClient cluster, VerificationCheckpoint checkpoint) {
        this.cluster = cluster;
        this.checkpoint = checkpoint;
    }

    public Report verifyGroups(List<MergedGroup> groups, Consumer<Progress> progressListener) {
        List<MergedGroup> pendingGroups = new ArrayList<>(groups);
        pendingGroups.sort(
                Comparator.comparingLong(VerificationRun::sumStoredBytes).reversed());
        var checkpointDeadline = new Deadline(CHECKPOINT_INTERVAL);
        try {
            while (!pendingGroups.isEmpty() || !runningGroups.isEmpty()) {
                pendingGroups.removeIf(this::tryStartGroup);
                collectResults();
                progressListener.accept(new Progress(results.size() + failures.size(), equalDataBytes.sum()));
                if (checkpointDeadline.hasExpired()) {
                    checkpoint.writeFile();
                    checkpointDeadline.restartTimeout();
                }
            }
        } catch (InterruptedException exception) {
            // Before the interrupt flag is set again, which would close the file's channel.
            checkpoint.writeFile();
            throw IncompleteException.createForInterrupt();
        } finally {
            runningGroups.keySet().forEach(task -> task.cancel(true));
        }
        checkpoint.writeFile();
        return new Report(List.copyOf(results.values()), failures);
    }

    private boolean tryStartGroup(MergedGroup group) {
        if (runningGroups.size() >= MAX_RUNNING_GROUP_COUNT
                || listReplicas(group).stream()
                        .anyMatch(node -> runningCountByNode.getOrDefault(node, 0) >= MAX_GROUPS_PER_NODE)) {
            return false;
        }
        addRunningCount(group, 1);
        runningGroups.put(
                completions.submit(new GroupVerifier(cluster, group, checkpoint, equalDataBytes::add)::compareReplicas),
                group);
        return true;
    }

    /** Waits up to a second for the first result. */
    private void collectResults() throws InterruptedException {
        for (var task = completions.poll(1, TimeUnit.SECONDS); task != null; task = completions.poll()) {
            MergedGroup group = requireNonNull(runningGroups.remove(task));
            addRunningCount(group, -1);
            try {
                results.put(group.name(), BackgroundTasks.awaitResult(task));
            } catch (ApiException exception) {
                boolean concernsOneGroup = switch (exception.getCode()) {
                    case REFUSED, UNKNOWN_GROUP -> true;
                    case UNAVAILABLE -> cluster.listRegions().stream().allMatch(ApiClient::hasLiveNode);
                    default -> false;
                };
                if (!concernsOneGroup) {
                    throw exception;
                }
                failures.put(group.name(), exception);
            }
        }
    }

    private void addRunningCount(MergedGroup group, int addedCount) {
        listReplicas(group).forEach(node -> runningCountByNode.merge(node, addedCount, Integer::sum));
    }

    private static List<GroupVerifier.Replica> listReplicas(MergedGroup group) {
        List<GroupVerifier.Replica> replicas = new ArrayList<>();
        group.regions().forEach((regionName, side) -> {
            if (side != null) {
                side.replicas().forEach(node -> replicas.add(new GroupVerifier.Replica(regionName, node)));
            }
        });
        return replicas;
    }

    private static long sumStoredBytes(MergedGroup group) {
        return group.regions().values().stream()
                .mapToLong(side -> side == null ? 0 : side.storedBytes())
                .sum();
    }
}
