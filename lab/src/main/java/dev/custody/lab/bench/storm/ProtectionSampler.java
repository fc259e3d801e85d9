package dev.custody.lab.bench.storm;

import dev.custody.api.model.GroupView;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.Protection;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * Finds when each group becomes protected, and whether it stays so. It asks only the surviving regions: often about
 * the unprotected groups, and at a longer interval about all.
 */
final class ProtectionSampler implements Closeable {
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long FULL_QUERY_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** In a long run the interval is this fraction of the elapsed time. */
    private static final int INTERVAL_DIVISOR = 100;

    /**
     * Brackets the moment at which a group first became protected, by {@link StormClock}.
     *
     * @param unprotectedNanos when the last query before it was sent
     * @param protectedNanos when the first answer after it arrived; reported times use this bound
     * @param relapsed whether a later answer showed the group unprotected again
     * @param maxAgeSeconds the highest age of an unmirrored write in the answers from {@code protectedNanos} on
     */
    record Sample(long unprotectedNanos, long protectedNanos, boolean relapsed, double maxAgeSeconds) {}

    private final StormCluster cluster;
    private final List<StormGroup> groups;
    private final long startNanos;
    private final Map<String, Long> unprotectedNanosByGroup = new ConcurrentHashMap<>();
    private final Map<String, Sample> samplesByGroup = new ConcurrentHashMap<>();
    private final Future<?> sampling;

    /** Starts sampling. The groups were unprotected at {@code startNanos}. */
    ProtectionSampler(StormCluster cluster, List<StormGroup> groups, long startNanos) {
        this.cluster = cluster;
        this.groups = groups;
        this.startNanos = startNanos;
        groups.forEach(group -> unprotectedNanosByGroup.put(group.name(), startNanos));
        sampling = ParallelTasks.startTask(() -> ParallelTasks.runForEach(
                groups.stream()
                        .collect(Collectors.groupingBy(StormGroup::survivorRegion))
                        .entrySet(),
                LocalCluster.REGIONS.size(),
                entry -> sampleRegion(entry.getKey(), entry.getValue())));
    }

    /** Returns whether the last answer about every group was {@code protected}. Throws if sampling has failed. */
    boolean areAllProtected() throws IOException {
        if (sampling.isDone()) {
            ParallelTasks.awaitTask(sampling);
        }
        return unprotectedNanosByGroup.isEmpty();
    }

    List<String> listUnprotectedNames() {
        return unprotectedNanosByGroup.keySet().stream().sorted().toList();
    }

    /** Returns the samples by group index. Every group must have been protected. */
    Map<Integer, Sample> getSamples() {
        return groups.stream()
                .collect(Collectors.toMap(
                        StormGroup::index,
                        group -> Objects.requireNonNull(samplesByGroup.get(group.name()), group::name)));
    }

    @Override
    public void close() {
        sampling.cancel(true);
    }

    private void sampleRegion(String region, List<StormGroup> regionGroups) throws IOException {
        long fullQueryNanos = startNanos;
        long queryDurationNanos = 0;
        while (true) {
            // A pause as long as the last query keeps a large selection from occupying a node.
            long intervalNanos = Math.max(MIN_INTERVAL_NANOS, (StormClock.readNanos() - startNanos) / INTERVAL_DIVISOR);
            Polling.sleepFor(Duration.ofNanos(Math.max(intervalNanos, queryDurationNanos)));
            long queryNanos = StormClock.readNanos();
            boolean fullQuery = queryNanos - fullQueryNanos >= FULL_QUERY_INTERVAL_NANOS;
            fullQueryNanos = fullQuery ? queryNanos : fullQueryNanos;
            List<StormGroup> queriedGroups = regionGroups.stream()
                    .filter(group -> fullQuery || unprotectedNanosByGroup.containsKey(group.name()))
                    .toList();
            List<GroupView> views = cluster.queryGroups(region, queriedGroups);
            long answerNanos = StormClock.readNanos();
            queryDurationNanos = Math.min(answerNanos - queryNanos, 4 * MIN_INTERVAL_NANOS);
            for (GroupView view : views) {
                if (view.status() != null) {
                    recordStatus(view.name(), view.status(), queryNanos, answerNanos);
                }
            }
        }
    }

    private void recordStatus(String groupName, GroupView.Status status, long queryNanos, long answerNanos) {
        boolean isProtected = status.protection() == Protection.PROTECTED;
        double ageSeconds = Objects.requireNonNullElse(status.ageSeconds(), 0.0);
        Sample previous = samplesByGroup.get(groupName);
        if (previous != null) {
            samplesByGroup.put(
                    groupName,
                    new Sample(
                            previous.unprotectedNanos(),
                            previous.protectedNanos(),
                            previous.relapsed() || !isProtected,
                            Math.max(previous.maxAgeSeconds(), ageSeconds)));
        } else if (isProtected) {
            long unprotectedNanos = Objects.requireNonNull(unprotectedNanosByGroup.get(groupName));
            samplesByGroup.put(groupName, new Sample(unprotectedNanos, answerNanos, false, ageSeconds));
        }
        if (isProtected) {
            unprotectedNanosByGroup.remove(groupName);
        } else {
            unprotectedNanosByGroup.put(groupName, queryNanos);
        }
    }
}
