package dev.custody.control.jobs;

import dev.custody.model.DependencyGraph;
import dev.custody.model.JobAction;
import dev.custody.model.JobAction.Trait;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order that {@code start_after} gives the groups of one job. */
public final class JobOrder {
    private final Map<String, List<Integer>> dependantIndexes = new HashMap<>();

    /** Groups on a cycle stop in any order. */
    JobOrder(JobDefinition definition) {
        List<JobDefinition.Group> groups = definition.groups();
        if (!definition.parameters().action().hasTrait(Trait.STOPS_IN_ORDER)) {
            return;
        }
        Set<String> acyclicNames = createGraph(groups).computeChainLengths().keySet();
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            if (acyclicNames.contains(groups.get(groupIndex).name())) {
                for (String dependency : groups.get(groupIndex).jobDependencies()) {
                    dependantIndexes
                            .computeIfAbsent(dependency, _ -> new ArrayList<>())
                            .add(groupIndex);
                }
            }
        }
    }

    /** Removes the dependencies that are not among {@code groups}. A job that starts servers dispatches the others first. */
    public static List<JobDefinition.Group> arrangeGroups(JobAction action, List<JobDefinition.Group> groups) {
        DependencyGraph graph = createGraph(groups);
        Map<String, Integer> lengths = action.hasTrait(Trait.STARTS_IN_ORDER) ? graph.computeChainLengths() : Map.of();
        return groups.stream()
                .map(group -> group.withJobDependencies(graph.listDependencies(group.name())))
                .sorted(Comparator.comparingInt(group -> lengths.getOrDefault(group.name(), Integer.MAX_VALUE)))
                .toList();
    }

    boolean hasDependencies() {
        return !dependantIndexes.isEmpty();
    }

    /** Returns the indexes of the groups that must stop before {@code groupName}. */
    List<Integer> listDependants(String groupName) {
        return dependantIndexes.getOrDefault(groupName, List.of());
    }

    private static DependencyGraph createGraph(List<JobDefinition.Group> groups) {
        Map<String, List<String>> dependencies = new HashMap<>();
        groups.forEach(group -> dependencies.put(group.name(), group.jobDependencies()));
        return new DependencyGraph(dependencies);
    }
}
