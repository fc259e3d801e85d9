package dev.custody.cli.client;

import dev.custody.api.model.GroupSelection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Polls groups until each has met a condition once. */
public final class GroupWaiter {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(2);

    /** The interval is this fraction of the time waited, which bounds both the added delay and the nodes' load. */
    private static final int POLL_INTERVAL_DIVISOR = 20;

    private final ClusterClient cluster;
    private final Deadline deadline;
    private final Consumer<String> warningListener;
    private final Set<String> reportedRegions = new HashSet<>();

    public GroupWaiter(ClusterClient cluster, Deadline deadline, Consumer<String> warningListener) {
        this.cluster = cluster;
        this.deadline = deadline;
        this.warningListener = warningListener;
    }

    /**
     * Resolves {@code selection} once, and returns the last state seen of each group, sorted by name. At the deadline it
     * returns although some do not meet {@code condition}.
     *
     * @param progressListener receives the same list after each poll that leaves a group to wait for
     */
    public List<MergedGroup> awaitGroups(
            GroupSelection selection, Predicate<MergedGroup> condition, Consumer<List<MergedGroup>> progressListener) {
        OutageRetrier retrier = new OutageRetrier(deadline, warningListener);
        Deadline waitTime = new Deadline(null);
        Map<String, MergedGroup> groupsByName = new TreeMap<>();
        ClusterClient.GroupListing listing = retrier.retryRequest(() -> cluster.selectGroups(selection));
        while (true) {
            reportFailures(listing.source().failures());
            listing.groups().forEach(group -> groupsByName.put(group.name(), group));
            List<MergedGroup> groups = List.copyOf(groupsByName.values());
            List<String> pendingNames = groups.stream()
                    .filter(condition.negate())
                    .map(MergedGroup::name)
                    .toList();
            if (pendingNames.isEmpty() || deadline.hasExpired()) {
                return groups;
            }
            progressListener.accept(groups);
            deadline.sleepFor(Duration.ofMillis(Math.clamp(
                    waitTime.getElapsed().toMillis() / POLL_INTERVAL_DIVISOR,
                    MIN_POLL_INTERVAL.toMillis(),
                    MAX_POLL_INTERVAL.toMillis())));
            listing = retrier.retryRequest(() -> cluster.queryGroups(GroupSelection.selectNames(pendingNames)));
        }
    }

    private void reportFailures(Map<String, String> failures) {
        reportedRegions.retainAll(failures.keySet());
        failures.forEach((regionName, failure) -> {
            if (reportedRegions.add(regionName)) {
                warningListener.accept(failure);
            }
        });
    }
}
