package dev.custody.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a restore in place changes in a group's servers and disks, besides the disks' content. */
public record RestoreChanges(GroupSpec present, GroupSpec restored) {
    private static final int MAX_NAME_COUNT = 32;
    private static final String PREFIX = "; the restore ";

    /** Returns a suffix for a message, such as "; the restore removes disk logs", or "" if nothing changes. */
    public String formatSuffix() {
        List<String> changes = new ArrayList<>();
        addChanges(
                "disk",
                indexByName(present.listDisks(), DiskSpec::name),
                indexByName(restored.listDisks(), DiskSpec::name),
                "resizes",
                changes);
        addChanges(
                "server",
                indexByName(present.servers(), ServerSpec::name),
                indexByName(restored.servers(), ServerSpec::name),
                "changes",
                changes);
        return changes.isEmpty() ? "" : PREFIX + String.join(", ", changes);
    }

    /** Returns whether {@code message} names exactly these changes. Its clauses are separated by semicolons. */
    public boolean matchesMessage(String message) {
        int startIndex = message.indexOf(PREFIX);
        if (startIndex < 0) {
            return formatSuffix().isEmpty();
        }
        int endIndex = message.indexOf(';', startIndex + 1);
        return formatSuffix().equals(message.substring(startIndex, endIndex < 0 ? message.length() : endIndex));
    }

    private static <T> Map<String, T> indexByName(List<T> values, Function<T, String> getName) {
        return values.stream().collect(Collectors.toMap(getName, Function.identity()));
    }

    private static <T> void addChanges(
            String noun, Map<String, T> before, Map<String, T> after, String changeVerb, List<String> changes) {
        addClause("removes " + noun, before, name -> !after.containsKey(name), changes);
        addClause("adds " + noun, after, name -> !before.containsKey(name), changes);
        addClause(
                changeVerb + " " + noun,
                after,
                name -> before.containsKey(name) && !Objects.equals(before.get(name), after.get(name)),
                changes);
    }

    private static void addClause(
            String prefix, Map<String, ?> valuesByName, Predicate<String> isAffected, List<String> changes) {
        List<String> names =
                valuesByName.keySet().stream().filter(isAffected).sorted().toList();
        if (!names.isEmpty()) {
            changes.add(prefix + " " + NameLists.abbreviateNames(names, MAX_NAME_COUNT));
        }
    }
}
