package dev.custody.lab.bench;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.IncompleteException;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.NameLists;
import dev.custody.model.Protection;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Finds when each group becomes protected. It asks only the surviving region, and only about unprotected groups. */
final class ProtectionSampler {
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** In a long run the interval is this fraction of the elapsed time. */
    private static final int INTERVAL_DIVISOR = 100;

    /**
     * Brackets the moment of protection, on the clock of {@link System#nanoTime}.
     *
     * @param unprotectedNanos when the last query that found the group unprotected was sent
     * @param protectedNanos when the first answer that it is protected arrived; reported times use this bound
     */
    record Sample(long unprotectedNanos, long protectedNanos) {}

    private final StormCluster cluster;
    private final long commandNanos;
    private final Map<String, Sample> samplesByGroup = new ConcurrentHashMap<>();

    ProtectionSampler(StormCluster cluster, long commandNanos) {
        this.cluster = cluster;
        this.commandNanos = commandNanos;
    }

    /** Returns when every group has been protected, with a sample for each group name. */
    Map<String, Sample> sampleUntilProtected(List<GroupWorkload> groups) throws IOException {
        ParallelTasks.runForEach(
                groups.stream()
                        .collect(Collectors.groupingBy(GroupWorkload::survivorRegion))
                        .entrySet(),
                LocalCluster.REGIONS.size(),
                entry -> sampleRegion(entry.getKey(), entry.getValue()));
        return samplesByGroup;
    }

    private void sampleRegion(String region, List<GroupWorkload> groups) throws IOException {
        Deadline deadline = cluster.startDeadline();
        Map<String, Long> unprotectedNanosByGroup = new HashMap<>();
        groups.forEach(group -> unprotectedNanosByGroup.put(group.getName(), commandNanos));
        while (!unprotectedNanosByGroup.isEmpty()) {
            List<String> pendingNames = List.copyOf(unprotectedNanosByGroup.keySet());
            if (deadline.hasExpired()) {
                throw new IncompleteException("timeout: not protected: " + NameLists.abbreviateNames(pendingNames));
            }
            Polling.sleepFor(Duration.ofNanos(
                    Math.max(MIN_INTERVAL_NANOS, (System.nanoTime() - commandNanos) / INTERVAL_DIVISOR)));
            long queryNanos = System.nanoTime();
            List<GroupView> views = cluster.getRegion(region)
                    .queryGroups(GroupSelection.selectNames(pendingNames))
                    .groups();
            long answerNanos = System.nanoTime();
            for (GroupView view : views) {
                if (view.status() == null) {
                    continue;
                }
                if (view.status().protection() == Protection.PROTECTED) {
                    long unprotectedNanos = Objects.requireNonNull(unprotectedNanosByGroup.remove(view.name()));
                    samplesByGroup.put(view.name(), new Sample(unprotectedNanos, answerNanos));
                } else {
                    unprotectedNanosByGroup.put(view.name(), queryNanos);
                }
            }
        }
    }
}
