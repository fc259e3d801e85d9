package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.RefusalReason;
import dev.custody.model.RestoreChanges;
import org.jspecify.annotations.Nullable;

/**
 * What the operator was shown of a restore in place.
 *
 * @param message in the form of the restore's result; null if nothing was shown
 * @param isPointSelected whether the primary selects the backup by a time, so that the message must name it
 */
record RestoreConfirmation(@Nullable String message, boolean isPointSelected) {
    static final RestoreConfirmation NONE = new RestoreConfirmation(null, false);

    static String formatSource(StoredBackup backup) {
        return "restored from backup %s at epoch ".formatted(backup.label().formatSource());
    }

    @Nullable
    Refusal checkRestore(PrimaryContext context, StoredBackup backup) {
        if (message == null) {
            return null;
        }
        if (isPointSelected && !message.startsWith(formatSource(backup))) {
            return context.getRules()
                    .refuse(
                            RefusalReason.NO_RECOVERY_POINT,
                            "the time now selects backup %s of {group}, which was not confirmed, so nothing was restored. Next: custody backup list {group} --cause schedule, and repeat this command with a new request ID"
                                    .formatted(backup.label().formatSource()));
        }
        var changes = new RestoreChanges(
                requireNonNull(context.getProposed().getChain().getLayout()).spec(),
                backup.label().spec());
        return changes.matchesMessage(message)
                ? null
                : context.getRules()
                        .refuse(
                                RefusalReason.INVALID_SPEC_CHANGE,
                                "the disks or servers of {group} changed after the restore was confirmed, so nothing was restored. Next: repeat this command with a new request ID");
    }
}
