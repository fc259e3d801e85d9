package dev.custody.model;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A replacement of a group's recovery point schedule. Only a lower {@code keep} affects the existing points.
 *
 * @param isSingleApply false if one apply may have removed an entry, and another added an unrelated one
 */
public record ScheduleChange(List<PointSchedule> before, List<PointSchedule> after, boolean isSingleApply) {
    /** Returns whether {@code entry} of {@code after} has a predecessor with its period, and any lowering of its {@code keep} applies to the existing points. */
    public boolean continuesEntry(PointSchedule entry) {
        return before.stream()
                .anyMatch(earlier -> earlier.everyMillis() == entry.everyMillis()
                        && reduceKeepMillis(earlier.keepMillis()) <= entry.keepMillis());
    }

    /** Returns what remains of a retention of {@code keepMillis}. A removed entry, and another period or {@code quiesce}, change none. */
    public long reduceKeepMillis(long keepMillis) {
        if (after.isEmpty()
                || before.stream().noneMatch(entry -> entry.keepMillis() >= keepMillis)
                || after.stream().anyMatch(entry -> entry.keepMillis() == keepMillis && !before.contains(entry))) {
            return keepMillis;
        }
        PointSchedule longest = Collections.max(after, Comparator.comparingLong(PointSchedule::keepMillis));
        List<PointSchedule> predecessors = before.stream()
                .filter(entry -> entry.everyMillis() == longest.everyMillis())
                .toList();
        // Without a predecessor, it is unknown which entry was removed and which was changed.
        boolean isLongestReduced = isSingleApply
                && before.stream().noneMatch(entry -> entry.keepMillis() == longest.keepMillis())
                && (predecessors.isEmpty()
                        ? after.size() >= before.size()
                        : predecessors.stream().allMatch(entry -> entry.keepMillis() >= keepMillis));
        long reducedMillis = after.stream()
                .filter(changed -> before.stream()
                        .anyMatch(entry -> entry.keepMillis() == keepMillis
                                && entry.everyMillis() == changed.everyMillis()
                                && !after.contains(entry)))
                .mapToLong(PointSchedule::keepMillis)
                .max()
                .orElse(isLongestReduced ? longest.keepMillis() : keepMillis);
        return Math.min(keepMillis, reducedMillis);
    }
}
