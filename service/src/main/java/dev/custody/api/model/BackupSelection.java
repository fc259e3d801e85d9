package dev.custody.api.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.custody.model.Backup;
import dev.custody.model.Names;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The backups that satisfy all the given criteria.
 *
 * @param createdBy the request ID of the resync, plan, restore or deletion that made them
 * @param selector labels that their group has now, or had when it was deleted
 * @param empty only backups that equal their fork, in their disks and their spec
 * @param cause only backups of this cause. Without it, scheduled points match only by ID
 * @param confirmedIds if not null, a new job acts on exactly these backups, and any other match fails unchanged. A
 *     retry need not repeat them
 */
public record BackupSelection(
        Set<String> ids,
        @Nullable String createdBy,
        Map<String, String> selector,
        boolean empty,
        @JsonInclude(JsonInclude.Include.NON_NULL) Backup.@Nullable Cause cause,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Set<String> confirmedIds) {
    public BackupSelection(Set<String> ids, @Nullable String createdBy, Map<String, String> selector, boolean empty) {
        this(ids, createdBy, selector, empty, null, null);
    }

    public BackupSelection {
        ids = requireNonNullElse(ids, Set.of());
        selector = requireNonNullElse(selector, Map.of());
    }

    public static BackupSelection selectIds(Collection<String> backupIds) {
        return new BackupSelection(new TreeSet<>(backupIds), null, Map.of(), false);
    }

    public BackupSelection withCause(Backup.Cause newCause) {
        return new BackupSelection(ids, createdBy, selector, empty, newCause, confirmedIds);
    }

    public BackupSelection withConfirmedIds(Collection<String> backupIds) {
        return new BackupSelection(ids, createdBy, selector, empty, cause, new TreeSet<>(backupIds));
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is the cause of a backup that can be listed. */
    public static Backup.Cause parseCause(String text) {
        List<Backup.Cause> causes =
                List.copyOf(EnumSet.complementOf(EnumSet.of(Backup.Cause.DRILL, Backup.Cause.FORK)));
        return causes.stream()
                .filter(cause -> cause.name().equalsIgnoreCase(text.replace('-', '_')))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("cause \"%s\" is unknown, expected one of %s"
                        .formatted(text, causes.toString().toLowerCase(Locale.ROOT))));
    }

    public boolean hasCriteria() {
        return !ids.isEmpty() || hasFilter();
    }

    public boolean hasFilter() {
        return createdBy != null || !selector.isEmpty() || empty || cause != null;
    }

    /** Returns the groups that can have such backups. Throws {@link IllegalArgumentException} for a malformed ID. */
    public GroupSelection selectGroups() {
        List<String> groupNames =
                ids.stream().map(BackupSelection::parseGroupName).distinct().toList();
        return new GroupSelection(groupNames, selector, false, ids.isEmpty() && selector.isEmpty());
    }

    public boolean matchesBackup(BackupView backup) {
        return matchesBackup(backup, backup.groupLabels());
    }

    /** Also true if the labels are only estimated, and those at the backup's seal match. */
    public boolean mayMatchBackup(BackupView backup) {
        return matchesBackup(backup)
                || (backup.groupLabelsEstimated()
                        && matchesBackup(backup, backup.spec().labels()));
    }

    /**
     * Each region numbers its own jobs, so two operators can each have used {@link #createdBy} in one region. Returns the message of a
     * refusal if {@code matches} show that, and null otherwise.
     */
    public @Nullable String findAmbiguity(Collection<BackupView> matches) {
        if (createdBy == null || !ids.isEmpty()) {
            return null;
        }
        Map<String, Set<String>> operatorsByRegion = new TreeMap<>();
        matches.forEach(backup -> operatorsByRegion
                .computeIfAbsent(backup.region(), _ -> new TreeSet<>())
                .add(backup.operator()));
        List<Set<String>> operators = List.copyOf(operatorsByRegion.values());
        return operators.size() > 1 && Collections.disjoint(operators.getFirst(), operators.getLast())
                ? "request ID \"%s\" has made backups for different operators in the two regions (%s), so nothing was changed; select one operator's backups by their IDs or labels, which `custody backup list --created-by %1$s --json` shows"
                        .formatted(createdBy, operatorsByRegion)
                : null;
    }

    private boolean matchesBackup(BackupView backup, Map<String, String> labels) {
        return (ids.isEmpty() || ids.contains(backup.id()))
                && (createdBy == null || createdBy.equals(backup.requestId()))
                && (!empty || backup.empty())
                && (cause == null ? backup.cause() != Backup.Cause.SCHEDULE || !ids.isEmpty() : cause == backup.cause())
                && Labels.containsLabels(labels, selector);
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
