package dev.custody.cli.commands;

import dev.custody.cli.client.MergedGroup;
import dev.custody.model.NameLists;
import dev.custody.model.RecoveryPointStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Describes the history that the schedules of recovery points have achieved. */
final class RecoveryPointReport {
    private RecoveryPointReport() {}

    /** Returns the names of the groups that lack scheduled points in either region, by condition. */
    static Map<String, List<String>> mapDegradedNames(List<MergedGroup> groups) {
        Map<String, List<String>> namesByCondition = new TreeMap<>();
        for (MergedGroup group : groups) {
            group.regions().values().stream()
                    .filter(Objects::nonNull)
                    .map(MergedGroup.Side::recoveryPoints)
                    .filter(Objects::nonNull)
                    .map(RecoveryPointStatus::condition)
                    .filter(condition -> condition != RecoveryPointStatus.Condition.OK)
                    .distinct()
                    .forEach(condition -> namesByCondition
                            .computeIfAbsent(Formats.formatEnum(condition), _ -> new ArrayList<>())
                            .add(group.name()));
        }
        return namesByCondition;
    }

    /** Returns lines that each start with a line break. */
    static String formatLines(List<MergedGroup> groups) {
        return mapDegradedNames(groups).entrySet().stream()
                .map(entry -> formatLine(entry.getKey(), NameLists.abbreviateNames(entry.getValue())))
                .collect(Collectors.joining());
    }

    private static String formatLine(String condition, String groupNames) {
        return condition.equals(Formats.formatEnum(RecoveryPointStatus.Condition.REFUSING_WRITES))
                ? "%nScheduled recovery points have filled the volumes (%s): %s. Next: add space or, after an overwrite, custody group restore GROUP --at TIME --in-place"
                        .formatted(condition, groupNames)
                : "%nScheduled recovery points are missing (%s); custody group show has those that remain: %s"
                        .formatted(condition, groupNames);
    }
}
