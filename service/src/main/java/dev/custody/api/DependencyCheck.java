package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.DependencyGraph;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the {@code start_after} lists of a group file or a backup against the groups that the region has, in either role. */
record DependencyCheck(Region region, GroupCalls calls) {
    /**
     * @param checkedNames the groups of {@code fileGraph} that this region creates or holds
     * @param details their present state
     */
    void checkFile(DependencyGraph fileGraph, Collection<String> checkedNames, Map<String, GroupReply.Detail> details) {
        Map<String, List<String>> dependencies = new HashMap<>(fileGraph.dependencies());
        for (String name : checkedNames) {
            GroupReply.Detail detail = details.get(name);
            // A limited token may keep a dependency on another team's group, but not probe for names.
            dependencies.getOrDefault(name, List.of()).stream()
                    .filter(dependency ->
                            detail == null || !detail.status().startAfter().contains(dependency))
                    .forEach(CallerScope::checkGroup);
        }
        Set<String> visitedNames = new HashSet<>(dependencies.keySet());
        Collection<String> names = List.copyOf(visitedNames);
        while (!names.isEmpty()) {
            names = names.stream()
                    .flatMap(name -> dependencies.getOrDefault(name, List.of()).stream())
                    .filter(name -> region.findPlacement(name) != null && visitedNames.add(name))
                    .toList();
            dependencies.putAll(readDependencies(names));
        }
        for (String name : checkedNames) {
            for (String dependency : dependencies.getOrDefault(name, List.of())) {
                if (isVisible(dependency) && !dependencies.containsKey(dependency)) {
                    throw ApiException.createInvalidRequest(
                            "group \"%s\": start_after: group \"%s\" is neither in the file nor in region %s; see `custody group list`"
                                    .formatted(name, dependency, region.getName()));
                }
            }
        }
        try {
            new DependencyGraph(dependencies).checkChains();
        } catch (IllegalArgumentException exception) {
            throw ApiException.createInvalidRequest(
                    dependencies.keySet().stream().allMatch(DependencyCheck::isVisible)
                            ? String.valueOf(exception.getMessage())
                            : "start_after: together with groups that the token does not allow, the groups form a cycle or a chain of more than %d"
                                    .formatted(DependencyGraph.MAX_CHAIN_LENGTH));
        }
    }

    /**
     * Refuses to create {@code newGroupName} with {@code startAfter}, the list of a backup, if that closes a cycle.
     * A group that does not answer ends its chain, so that it blocks no restore.
     */
    void checkRestoredGroup(String newGroupName, List<String> startAfter) {
        Set<String> visitedNames = new HashSet<>(Set.of(newGroupName));
        Collection<String> names = startAfter;
        while (!names.isEmpty()) {
            Map<String, List<String>> dependencies = readAvailableDependencies(
                    names.stream().filter(visitedNames::add).toList());
            for (var entry : dependencies.entrySet()) {
                // The name of an existing group is refused by its primary.
                if (entry.getValue().contains(newGroupName)
                        && readAvailableDependencies(List.of(newGroupName)).isEmpty()) {
                    throw new ApiException(
                            ApiError.Code.REFUSED,
                            "the backup's start_after would form a cycle, because %s starts after \"%s\"; restore it under another name, or first remove that dependency with `custody group apply`"
                                    .formatted(
                                            isVisible(entry.getKey())
                                                    ? "group \"%s\"".formatted(entry.getKey())
                                                    : "a group that the token does not allow",
                                            newGroupName));
                }
            }
            names = dependencies.values().stream().flatMap(List::stream).toList();
        }
    }

    /** Omits unknown and deleted groups, and those that do not answer. */
    private Map<String, List<String>> readAvailableDependencies(Collection<String> names) {
        Map<String, List<String>> dependencies = new HashMap<>();
        List<String> placedNames = names.stream()
                .filter(name -> region.findPlacement(name) != null)
                .toList();
        for (GroupFinder.FoundGroup group : readGroups(placedNames, GroupCalls.QUERY_TIMEOUT)) {
            if (group.status() != null && !group.isAbsent()) {
                dependencies.put(group.getName(), group.requireStatus().startAfter());
            }
        }
        return dependencies;
    }

    private List<GroupFinder.FoundGroup> readGroups(Collection<String> names, Duration timeout) {
        Map<String, GroupReply.Status> statuses = CallerScope.readAllGroups(
                () -> calls.callGroups(names, _ -> new GroupRequest.GetQuickStatus(), timeout));
        return names.stream()
                .map(name -> new GroupFinder.FoundGroup(requireNonNull(region.findPlacement(name)), statuses.get(name)))
                .toList();
    }

    /** Omits deleted groups. */
    private Map<String, List<String>> readDependencies(Collection<String> names) {
        Map<String, List<String>> dependencies = new HashMap<>();
        for (GroupFinder.FoundGroup group : readGroups(names, GroupCalls.COMMAND_TIMEOUT)) {
            String name = group.getName();
            if (!group.isAbsent() && group.status() == null && !isVisible(name)) {
                throw new ApiException(
                        ApiError.Code.UNAVAILABLE,
                        "the primary of a group in the start_after chain did not answer; check `custody node list`");
            }
            if (!group.isAbsent()) {
                dependencies.put(name, group.requireStatus().startAfter());
            }
        }
        return dependencies;
    }

    private static boolean isVisible(String groupName) {
        return CallerScope.getGroups().allowsGroup(groupName);
    }
}
