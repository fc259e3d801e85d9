package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The errors for backups that {@code source} does not list.
 *
 * @param unavailableGroupNames the groups whose primary did not answer in some region. Their backups are unknown, not absent
 */
record MissingBackups(RegionResponses<?> source, Set<String> unavailableGroupNames) {
    RuntimeException createErrorForIds(Collection<String> missingIds) {
        List<String> absentIds = missingIds.stream()
                .filter(id ->
                        unavailableGroupNames.stream().noneMatch(name -> name.equals(Names.findGroupOfBackup(id))))
                .toList();
        return absentIds.isEmpty()
                ? createUnknownError("backup " + NameLists.abbreviateNames(List.copyOf(missingIds)))
                : source.createNotFoundError(
                        ApiError.Code.UNKNOWN_BACKUP, "backup " + NameLists.abbreviateNames(absentIds));
    }

    RuntimeException createErrorForEmptyMatch() {
        return unavailableGroupNames.isEmpty()
                ? source.createNotFoundError(ApiError.Code.EMPTY_SELECTION, "a backup that matches the selection was")
                : createUnknownError("a backup that matches the selection");
    }

    private static CommandException createUnknownError(String subject) {
        return new CommandException(
                ExitCode.INCOMPLETE,
                "it is unknown whether %s exists, because not every group answered; repeat the command later"
                        .formatted(subject));
    }
}
