package dev.custody.cli.commands;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.NameLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The ways to select backups. A selected backup satisfies all that are given. */
final class BackupSelectionOptions {
    @Parameters(paramLabel = "ID", description = "Select backups by ID.")
    List<String> ids = new ArrayList<>();

    @Option(
            names = "--selector",
            paramLabel = "KEY=VALUE",
            description = "Select backups by a label of their group. Repeatable.")
    List<String> labels = new ArrayList<>();

    @Mixin
    private BackupFilterOptions filterOptions;

    /** Returns whether the arguments are one ID and nothing else. The number of matches never decides a result's form. */
    boolean isSingleId() {
        return ids.size() == 1 && !createSelection().hasFilter();
    }

    BackupSelection requireSelection() {
        BackupSelection selection = createSelection();
        if (!selection.hasCriteria()) {
            throw new CommandException(
                    ExitCode.USAGE, "no backups are selected: give IDs, --created-by, --cause, --selector or --empty");
        }
        return selection;
    }

    /** Throws for an empty match and, unless other criteria may have excluded it, for an ID that was not found. */
    void checkMatches(Collection<String> foundIds, MissingBackups missingBackups) {
        BackupSelection selection = requireSelection();
        Set<String> missingIds = new TreeSet<>(selection.ids());
        foundIds.forEach(missingIds::remove);
        if (!missingIds.isEmpty() && !selection.hasFilter()) {
            throw missingBackups.createErrorForIds(missingIds);
        }
        if (foundIds.isEmpty()) {
            throw missingBackups.createErrorForEmptyMatch();
        }
    }

    /**
     * Returns the groups whose labels match the selector in one region and not in the other, as in a split or until a
     * change is mirrored. Each region selects its own copies, so one of them selects wrongly.
     */
    private Set<String> listDisputedGroups(ClusterClient regions) {
        GroupSelection groups = requireSelection().selectGroups();
        if (groups.selector().isEmpty() || regions.listRegions().size() < 2) {
            return Set.of();
        }
        Map<String, Set<Boolean>> matchesByGroup = new TreeMap<>();
        for (GroupList list : regions.queryGroups(groups).source().responses().values()) {
            for (GroupView group : list.groups()) {
                GroupView.Status status = group.status();
                // Only a region without a spec has no priority.
                if (status != null && status.priority() != null) {
                    matchesByGroup
                            .computeIfAbsent(group.name(), _ -> new HashSet<>())
                            .add(groups.matchesGroup(false, status.labels()));
                }
            }
        }
        matchesByGroup.values().removeIf(matches -> matches.size() == 1);
        return matchesByGroup.keySet();
    }

    /** Passes a warning to {@code listener} if there are {@link #listDisputedGroups disputed groups}, and returns them. */
    Set<String> reportDisputedGroups(ClusterClient regions, Consumer<String> listener) {
        Set<String> groupNames = listDisputedGroups(regions);
        if (!groupNames.isEmpty()) {
            listener.accept(
                    "the labels of %s match the selector in only one region; repeat the command once they are mirrored, or select those backups by ID"
                            .formatted(NameLists.abbreviateNames(List.copyOf(groupNames))));
        }
        return groupNames;
    }

    private BackupSelection createSelection() {
        return filterOptions.createSelection(ids, SelectionOptions.parseLabels(labels));
    }
}
