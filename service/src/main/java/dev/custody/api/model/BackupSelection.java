package dev.custody.api.model;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Names;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The backups that satisfy all the given criteria.
 *
 * @param createdBy the request ID of the resync, plan, restore or deletion that made them
 * @param selector labels that their group has now, or had when it was deleted
 * @param empty only backups with no diverged bytes
 */
public record BackupSelection(
        Set<String> ids, @Nullable String createdBy, Map<String, String> selector, boolean empty) {
    public BackupSelection {
        ids = requireNonNullElse(ids, Set.of());
        selector = requireNonNullElse(selector, Map.of());
    }

    public boolean hasCriteria() {
        return !ids.isEmpty() || hasFilter();
    }

    public boolean hasFilter() {
        return createdBy != null || !selector.isEmpty() || empty;
    }

    /** Returns the groups that can have such backups. Throws {@link IllegalArgumentException} for a malformed ID. */
    public GroupSelection selectGroups() {
        List<String> groupNames =
                ids.stream().map(BackupSelection::parseGroupName).distinct().toList();
        return new GroupSelection(groupNames, selector, false, ids.isEmpty() && selector.isEmpty());
    }

    /** Applies the criteria that {@link #selectGroups} does not. */
    public boolean matchesBackup(BackupView backup) {
        return (ids.isEmpty() || ids.contains(backup.id()))
                && (createdBy == null || createdBy.equals(backup.requestId()))
                && (!empty || backup.divergedBytes() == 0);
    }

    private static String parseGroupName(@Nullable String backupId) {
        String groupName = backupId == null ? null : Names.findGroupOfBackup(Names.checkId("backup", backupId));
        if (groupName == null) {
            throw new IllegalArgumentException(
                    "\"%s\" is not a backup ID; see `custody backup list`".formatted(backupId));
        }
        return groupName;
    }
}
