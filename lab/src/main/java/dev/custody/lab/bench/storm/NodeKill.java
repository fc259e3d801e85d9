package dev.custody.lab.bench.storm;

import dev.custody.api.model.GroupView;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.model.Protection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The victim of {@code --kill-after}: the node that was the primary of the most unprotected groups' divergence. */
record NodeKill(String node, int unprotectedGroupCount) {
    /** Returns null if every split group is protected. */
    static @Nullable NodeKill selectVictim(StormCluster cluster, StormParameters parameters, Side side) {
        Map<String, Long> bytesByNode = new TreeMap<>();
        Map<String, Integer> groupCountsByNode = new HashMap<>();
        StormGroup.listSplitGroups(parameters).stream()
                .collect(Collectors.groupingBy(StormGroup::survivorRegion))
                .forEach((survivorRegion, groups) -> {
                    Map<String, String> primariesByGroup = new HashMap<>();
                    cluster.queryGroups(groups.getFirst().getRegion(side), groups)
                            .forEach(view -> primariesByGroup.put(view.name(), view.primary()));
                    for (GroupView view : cluster.queryGroups(survivorRegion, groups)) {
                        String primary = primariesByGroup.get(view.name());
                        if (primary != null
                                && view.status() != null
                                && view.status().protection() != Protection.PROTECTED) {
                            bytesByNode.merge(
                                    primary,
                                    Math.max(
                                            view.status().divergedBytes(),
                                            view.status().remainingBytes()),
                                    Long::sum);
                            groupCountsByNode.merge(primary, 1, Integer::sum);
                        }
                    }
                });
        return bytesByNode.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(entry -> new NodeKill(entry.getKey(), groupCountsByNode.getOrDefault(entry.getKey(), 0)))
                .orElse(null);
    }
}
