package dev.custody.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/** The {@code start_after} lists of some groups, by group name. A name that is no key of the map is ignored. */
public record DependencyGraph(Map<String, List<String>> dependencies) {
    public static final int MAX_DEPENDENCY_COUNT = 32;
    public static final int MAX_CHAIN_LENGTH = 32;

    /** Returns the number of groups on each group's longest chain, including itself. A group on or behind a cycle is absent. */
    public Map<String, Integer> computeChainLengths() {
        Map<String, List<String>> dependants = new HashMap<>();
        Map<String, Integer> remainingCounts = new HashMap<>();
        Queue<String> resolvedNames = new ArrayDeque<>();
        for (String name : dependencies.keySet()) {
            List<String> names = listDependencies(name);
            names.forEach(dependency -> dependants
                    .computeIfAbsent(dependency, _ -> new ArrayList<>())
                    .add(name));
            remainingCounts.put(name, names.size());
            if (names.isEmpty()) {
                resolvedNames.add(name);
            }
        }
        Map<String, Integer> lengths = new HashMap<>();
        while (!resolvedNames.isEmpty()) {
            String name = resolvedNames.remove();
            lengths.put(
                    name,
                    1
                            + listDependencies(name).stream()
                                    .mapToInt(dependency -> lengths.getOrDefault(dependency, 0))
                                    .max()
                                    .orElse(0));
            for (String dependant : dependants.getOrDefault(name, List.of())) {
                if (remainingCounts.merge(dependant, -1, Integer::sum) == 0) {
                    resolvedNames.add(dependant);
                }
            }
        }
        return lengths;
    }

    /** Throws {@link IllegalArgumentException} if there is a cycle, or a chain above {@link #MAX_CHAIN_LENGTH}. */
    public void checkChains() {
        Map<String, Integer> lengths = computeChainLengths();
        for (String name : new TreeSet<>(dependencies.keySet())) {
            Integer length = lengths.get(name);
            if (length == null) {
                throw new IllegalArgumentException(
                        "start_after: the groups form a cycle: " + formatCycle(name, lengths.keySet()));
            }
            if (length > MAX_CHAIN_LENGTH) {
                throw new IllegalArgumentException(
                        "group \"%s\": start_after: its chain of %d groups exceeds the limit of %d"
                                .formatted(name, length, MAX_CHAIN_LENGTH));
            }
        }
    }

    public List<String> listDependencies(String name) {
        return dependencies.getOrDefault(name, List.of()).stream()
                .filter(dependencies::containsKey)
                .toList();
    }

    private String formatCycle(String firstName, Set<String> acyclicNames) {
        Set<String> path = new LinkedHashSet<>();
        String name = firstName;
        while (path.add(name)) {
            name = listDependencies(name).stream()
                    .filter(dependency -> !acyclicNames.contains(dependency))
                    .findFirst()
                    .orElseThrow();
        }
        List<String> cycle = List.copyOf(path).subList(List.copyOf(path).indexOf(name), path.size());
        return String.join(" -> ", cycle.subList(0, Math.min(cycle.size(), MAX_CHAIN_LENGTH)))
                + (cycle.size() > MAX_CHAIN_LENGTH ? " -> ... -> " : " -> ")
                + name;
    }
}
