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
import org.jspecify.annotations.Nullable;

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
    private Set<String> uncertainNames = Set.of();
    private List<String> unaskedRegionNames = List.of();

    public GroupWaiter(ClusterClient cluster, Deadline deadline, Consumer<String> warningListener) {
        this.cluster = cluster;
        this.deadline = deadline;
        this.warningListener = warningListener;
    }

    /**
     * Resolves {@code selection} once, and returns the last state seen of each group, sorted by name. At the deadline it
     * returns although some do not meet {@code condition}. A group that is deleted meanwhile is not waited for.
     *
     * @param progressListener receives the same list after each poll that leaves a group to wait for
     */
    public List<MergedGroup> awaitGroups(
            GroupSelection selection, Predicate<MergedGroup> condition, Consumer<List<MergedGroup>> progressListener) {
        ClusterClient.GroupListing listing =
                new OutageRetrier(deadline, warningListener).retryRequest(() -> cluster.selectGroups(selection));
        unaskedRegionNames = selection.names().isEmpty()
                ? List.copyOf(listing.source().failures().keySet())
                : List.of();
        return pollGroups(selection, listing, condition, progressListener, null);
    }

    /** Returns the regions whose groups the last {@link #awaitGroups} could not select, because they did not answer. */
    public List<String> listUnaskedRegionNames() {
        return unaskedRegionNames;
    }

    /**
     * Like {@link #awaitGroups}, for groups that are known to have existed. The deadline may be unlimited, so it throws
     * {@link IncompleteException} once a region has not answered for {@link OutageRetrier#MAX_OUTAGE}.
     */
    public List<MergedGroup> awaitChangedGroups(
            List<String> groupNames, Predicate<MergedGroup> condition, Consumer<List<MergedGroup>> progressListener) {
        GroupSelection selection = GroupSelection.selectNames(groupNames);
        return pollGroups(selection, queryGroups(selection), condition, progressListener, OutageRetrier.MAX_OUTAGE);
    }

    private List<MergedGroup> pollGroups(
            GroupSelection selection,
            ClusterClient.GroupListing firstListing,
            Predicate<MergedGroup> condition,
            Consumer<List<MergedGroup>> progressListener,
            @Nullable Duration maxOutage) {
        Deadline waitTime = new Deadline(null);
        Deadline outage = new Deadline(maxOutage);
        Map<String, MergedGroup> groupsByName = new TreeMap<>();
        uncertainNames = firstListing.uncertainNames();
        List<String> pendingNames =
                selection.split() || !selection.selector().isEmpty() ? List.of() : selection.names();
        for (ClusterClient.GroupListing listing = firstListing;
                ;
                listing = queryGroups(GroupSelection.selectNames(pendingNames))) {
            Map<String, String> failures = listing.source().failures();
            reportFailures(failures);
            for (String name : pendingNames) {
                if (failures.isEmpty()) {
                    groupsByName.put(name, MergedGroup.createDeleted(name));
                } else {
                    groupsByName.putIfAbsent(name, MergedGroup.createUnknown(name, cluster.listRegionNames()));
                }
            }
            listing.groups().forEach(group -> groupsByName.put(group.name(), group));
            resolveUncertainGroups(selection, groupsByName);
            List<MergedGroup> groups = List.copyOf(groupsByName.values());
            pendingNames = groups.stream()
                    .filter(group -> !group.hasBeenDeleted() && !condition.test(group))
                    .map(MergedGroup::name)
                    .toList();
            if (pendingNames.isEmpty() || deadline.hasExpired()) {
                return groups;
            }
            if (failures.isEmpty()) {
                outage.restartTimeout();
            } else if (outage.hasExpired()) {
                throw new IncompleteException("timeout: " + String.join("; ", failures.values()));
            }
            progressListener.accept(groups);
            deadline.sleepFor(Duration.ofMillis(Math.clamp(
                    waitTime.getElapsed().toMillis() / POLL_INTERVAL_DIVISOR,
                    MIN_POLL_INTERVAL.toMillis(),
                    MAX_POLL_INTERVAL.toMillis())));
        }
    }

    /** Removes the groups that were selected only for their silence, and that now turn out not to match. */
    private void resolveUncertainGroups(GroupSelection selection, Map<String, MergedGroup> groupsByName) {
        if (uncertainNames.isEmpty()) {
            return;
        }
        ClusterClient.GroupListing listing = queryGroups(
                new GroupSelection(List.copyOf(uncertainNames), selection.selector(), selection.split(), false));
        if (listing.source().failures().isEmpty()) {
            groupsByName.keySet().removeAll(uncertainNames);
            listing.groups().forEach(group -> groupsByName.put(group.name(), group));
            uncertainNames = listing.uncertainNames();
        }
    }

    private ClusterClient.GroupListing queryGroups(GroupSelection selection) {
        return new OutageRetrier(deadline, warningListener).retryRequest(() -> cluster.queryGroups(selection));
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
