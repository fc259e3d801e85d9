package dev.custody.cli.commands;

import dev.custody.api.model.BackupSelection;
import dev.custody.model.Names;
import java.util.Collection;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select backups by their own properties. */
final class BackupFilterOptions {
    @Option(
            names = "--created-by",
            paramLabel = "REQUEST_ID",
            description = "Select the backups that one resync, plan or other request made.")
    private @Nullable String createdBy;

    @Option(names = "--empty", description = "Select the backups that equal their fork, in disks and spec.")
    private boolean empty;

    @Option(
            names = "--cause",
            paramLabel = "CAUSE",
            description =
                    "Select the backups of one cause, such as stand_down, manual or schedule. Scheduled points need it, or their IDs.")
    private @Nullable String cause;

    BackupSelection createSelection(Collection<String> ids, Map<String, String> selector) {
        var selection = new BackupSelection(
                new TreeSet<>(ids), createdBy == null ? null : Names.checkId("request", createdBy), selector, empty);
        return cause == null ? selection : selection.withCause(BackupSelection.parseCause(cause));
    }
}
