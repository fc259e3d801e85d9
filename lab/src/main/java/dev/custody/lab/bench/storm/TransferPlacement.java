package dev.custody.lab.bench.storm;

import dev.custody.api.model.GroupView;
import dev.custody.lab.bench.storm.workload.StormGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One node's part in the resync of one group. */
record TransferPlacement(String group, String node, Role role) {
    enum Role {
        /** The primary in the surviving region. */
        SOURCE,
        /** A replica in the losing region. */
        REPLICA
    }

    static List<TransferPlacement> listPlacements(Map<String, List<GroupView>> viewsByRegion, List<StormGroup> groups) {
        Map<String, String> loserByGroup =
                groups.stream().collect(Collectors.toMap(StormGroup::name, StormGroup::getLoserRegion));
        List<TransferPlacement> placements = new ArrayList<>();
        viewsByRegion.forEach((region, views) -> {
            for (GroupView view : views) {
                if (region.equals(loserByGroup.get(view.name()))) {
                    view.replicas()
                            .forEach(node -> placements.add(new TransferPlacement(view.name(), node, Role.REPLICA)));
                } else if (view.primary() != null) {
                    placements.add(new TransferPlacement(view.name(), view.primary(), Role.SOURCE));
                }
            }
        });
        return placements;
    }
}
