package dev.custody.cli.plan;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.Labels;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.client.ClusterClient.GroupListing;
import dev.custody.model.PlannedCustody;
import dev.custody.model.Protection;
import dev.custody.model.ServerCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A group of which both regions hold custody, with each region's status by its name. */
public record SplitGroup(String name, SortedMap<String, GroupView.Status> regions) {
    /** Returns the listed groups that are split and for which both regions answered. */
    public static List<SplitGroup> listSplitGroups(GroupListing listing) {
        Map<String, SortedMap<String, GroupView.Status>> statusesByGroup = new HashMap<>();
        for (GroupList list : listing.source().responses().values()) {
            for (GroupView view : list.groups()) {
                if (view.status() != null) {
                    statusesByGroup
                            .computeIfAbsent(view.name(), _ -> new TreeMap<>())
                            .put(list.region(), view.status());
                }
            }
        }
        return listing.groups().stream()
                .filter(group -> group.protection() == Protection.SPLIT)
                .map(group -> new SplitGroup(group.name(), requireNonNull(statusesByGroup.get(group.name()))))
                .filter(group -> group.regions().size() == 2)
                .toList();
    }

    public GroupView.Status findStatus(String region) {
        return requireNonNull(regions.get(region));
    }

    /** The regions may have been relabelled differently since the split, and either counts. */
    public boolean hasLabel(String key, String value) {
        return regions.values().stream().anyMatch(status -> Labels.containsLabel(status.labels(), key, value));
    }

    /** Returns the region that has written since the fork, or null if both have or neither has. A discard is a write. */
    public @Nullable String findOnlyWrittenRegion() {
        List<String> writtenRegions = regions.keySet().stream()
                .filter(region -> findStatus(region).divergedBytes() > 0)
                .toList();
        return writtenRegions.size() == 1 ? writtenRegions.getFirst() : null;
    }

    public PlanRow chooseSurvivor(String region) {
        return new PlanRow(name, region, describeCustody());
    }

    /** Returns null if the regions retain no common snapshot, or have not agreed on it since the cut. */
    public @Nullable UUID findForkSnapshot() {
        UUID fork = regions.firstEntry().getValue().forkSnapshot();
        return Objects.equals(fork, regions.lastEntry().getValue().forkSnapshot()) ? fork : null;
    }

    public @Nullable Long findForkTimeMillis() {
        return findForkSnapshot() == null
                ? null
                : regions.firstEntry().getValue().forkTimeMillis();
    }

    SortedMap<String, PlannedCustody.Side> describeCustody() {
        SortedMap<String, PlannedCustody.Side> sides = new TreeMap<>();
        regions.forEach((region, status) -> sides.put(region, new PlannedCustody.Side(status.state(), status.epoch())));
        return sides;
    }

    /** Lists the managed servers that may be running, but whose hosts have not said so. */
    public static List<String> listUnknownServers(GroupView.Status status) {
        return status.serversNotRunning().stream()
                .filter(server -> server.state() == ServerCondition.State.UNKNOWN || server.mayStillStart())
                .map(ServerCondition::name)
                .filter(name -> !status.runningServers().contains(name))
                .toList();
    }
}
