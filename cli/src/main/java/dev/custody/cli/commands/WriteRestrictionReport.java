package dev.custody.cli.commands;

import dev.custody.cli.client.MergedGroup;
import dev.custody.model.NameLists;
import dev.custody.model.WriteRestriction;
import java.util.List;

/** Names the groups whose writers wait for the mirror, and the command that releases them. */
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
                + formatRestriction("paced to the link's rate", listNames(groups, WriteRestriction.PACED));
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
