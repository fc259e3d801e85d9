package dev.custody.lab.bench.storm;

import dev.custody.api.model.GroupView;
import dev.custody.lab.bench.storm.workload.StormGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One node's part in the resync of one group. */
record TransferPlacement(String group, String node, Role role) {
    enum Role {
        /** The primary in the surviving region. */
        SOURCE,
        /** A replica in the losing region. */
        REPLICA
    }

    /** Omits the groups of a region that does not answer. */
    static List<TransferPlacement> queryPlacements(StormCluster cluster, List<StormGroup> groups) {
        List<TransferPlacement> placements = new ArrayList<>();
        for (GroupView view : queryViews(cluster, groups, StormGroup::survivorRegion)) {
            if (view.primary() != null) {
                placements.add(new TransferPlacement(view.name(), view.primary(), Role.SOURCE));
            }
        }
        for (GroupView view : queryViews(cluster, groups, StormGroup::getLoserRegion)) {
            view.replicas().forEach(node -> placements.add(new TransferPlacement(view.name(), node, Role.REPLICA)));
        }
        return placements;
    }

    private static List<GroupView> queryViews(
            StormCluster cluster, List<StormGroup> groups, Function<StormGroup, String> getRegion) {
        return groups.stream().collect(Collectors.groupingBy(getRegion)).entrySet().stream()
                .flatMap(entry -> cluster.queryGroups(entry.getKey(), entry.getValue()).stream())
                .toList();
    }
}
