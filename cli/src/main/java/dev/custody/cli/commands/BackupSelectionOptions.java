package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupSelection;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.NameLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
                    ExitCode.USAGE, "no backups are selected: give IDs, --created-by, --selector or --empty");
        }
        return selection;
    }

    /** Throws for an empty match and, unless other criteria may have excluded it, for an ID that was not found. */
    void checkMatches(Collection<String> foundIds, RegionResponses<?> source) {
        BackupSelection selection = requireSelection();
        Set<String> missingIds = new TreeSet<>(selection.ids());
        foundIds.forEach(missingIds::remove);
        if (!missingIds.isEmpty() && !selection.hasFilter()) {
            throw source.createNotFoundError(
                    ApiError.Code.UNKNOWN_BACKUP, "backup " + NameLists.abbreviateNames(List.copyOf(missingIds)));
        }
        if (foundIds.isEmpty()) {
            throw source.createNotFoundError(ApiError.Code.EMPTY_SELECTION, "a backup that matches the selection was");
        }
    }

    private BackupSelection createSelection() {
        return filterOptions.createSelection(ids, SelectionOptions.parseLabels(labels));
    }
}
