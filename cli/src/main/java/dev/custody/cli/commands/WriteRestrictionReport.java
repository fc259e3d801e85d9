package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatEnum;

import dev.custody.cli.client.MergedGroup;
import dev.custody.model.NameLists;
import dev.custody.model.WriteRestriction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Names the groups whose writers wait for the mirror, with the command that releases them, and those whose RPO is suspended. */
final class WriteRestrictionReport {
    private static final int MAX_COMMAND_NAME_COUNT = 20;

    private WriteRestrictionReport() {}

    static List<String> listNames(List<MergedGroup> groups, WriteRestriction restriction) {
        return groups.stream()
                .filter(group -> group.writeRestriction() == restriction)
                .map(MergedGroup::name)
                .toList();
    }

    /** Returns lines that each start with a line break, or an empty string if no group is restricted. */
    static String formatLines(List<MergedGroup> groups) {
        return formatRestriction("held until the standby is within the RPO", listNames(groups, WriteRestriction.HELD))
                + formatRestriction("paced to the link's rate", listNames(groups, WriteRestriction.PACED))
                + formatIsolation(listNames(groups, WriteRestriction.ISOLATED));
    }

    private static String formatIsolation(List<String> names) {
        return names.isEmpty()
                ? ""
                : ("%nWrites are held without a lease from the witness or the standby (on_isolation: hold): %s%n"
                                + "To release them and accept a split: custody takeover GROUPS --region REGION")
                        .formatted(NameLists.abbreviateNames(names));
    }

    /** Returns the names of the groups whose RPO is suspended, by reason. */
    static Map<String, List<String>> mapSuspendedNames(List<MergedGroup> groups) {
        Map<String, List<String>> namesByReason = new TreeMap<>();
        for (MergedGroup group : groups) {
            if (group.rpoSuspension() != null) {
                namesByReason
                        .computeIfAbsent(formatEnum(group.rpoSuspension()), _ -> new ArrayList<>())
                        .add(group.name());
            }
        }
        return namesByReason;
    }

    /** Like {@link #formatLines}, for the suspended groups. */
    static String formatSuspensions(List<MergedGroup> groups) {
        return mapSuspendedNames(groups).entrySet().stream()
                .map(entry -> "%nThe RPO is suspended (%s) until these groups have caught up: %s"
                        .formatted(entry.getKey(), NameLists.abbreviateNames(entry.getValue())))
                .collect(Collectors.joining());
    }

    private static String formatRestriction(String description, List<String> names) {
        if (names.isEmpty()) {
            return "";
        }
        return "%nWrites are %s: %s%nTo release them and give up the RPO: custody mirror pause %s"
                .formatted(
                        description,
                        NameLists.abbreviateNames(names),
                        names.size() <= MAX_COMMAND_NAME_COUNT
                                ? String.join(" ", names)
                                : "GROUPS (custody group list marks each)");
    }
}
