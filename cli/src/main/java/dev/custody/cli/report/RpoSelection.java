package dev.custody.cli.report;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.RpoHistoryList;
import dev.custody.model.RpoHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Selects from both regions' records of one name the groups that a report lists: the present one, and deleted ones. */
public final class RpoSelection {
    /** One group of a name, with its part of each region's record. */
    public record Incarnation(boolean isDeleted, List<RpoHistory> histories) {}

    private final GroupSelection selection;
    private final NavigableMap<Long, List<RpoHistory>> historiesByIncarnation = new TreeMap<>();
    private final Set<Long> matchingIncarnations = new HashSet<>();

    private RpoSelection(GroupSelection selection) {
        this.selection = selection;
    }

    /** Lists them oldest first. {@code hasSelectedGroup} is whether a group of that name exists, and matches {@code selection}. */
    public static List<Incarnation> selectIncarnations(
            GroupSelection selection, boolean hasSelectedGroup, List<RpoHistoryList.Entry> entries) {
        var records = new RpoSelection(selection);
        long latestIncarnation = entries.stream()
                .mapToLong(RpoHistoryList.Entry::incarnation)
                .max()
                .orElse(0);
        for (RpoHistoryList.Entry entry : entries) {
            // Release 0.4.0 reports no incarnation, so its record counts for the name's latest group.
            boolean lacksIncarnation =
                    entry.incarnation() == 0 && entry.history().findLatestIncarnation() == null;
            records.addHistory(
                    lacksIncarnation ? latestIncarnation : entry.incarnation(),
                    records.matchesLabels(entry.labels()),
                    entry.history());
            for (RpoHistoryList.FormerGroup former : entry.formerGroups()) {
                // Forgotten labels match, so that no breach is omitted.
                boolean isMatch = former.labels() == null ? !selection.split() : records.matchesLabels(former.labels());
                records.addHistory(former.incarnation(), isMatch, former.history());
            }
        }
        Map.Entry<Long, List<RpoHistory>> present =
                hasSelectedGroup ? records.historiesByIncarnation.pollLastEntry() : null;
        List<Incarnation> incarnations = new ArrayList<>();
        records.historiesByIncarnation.forEach((incarnation, histories) -> {
            if (records.matchingIncarnations.contains(incarnation)) {
                incarnations.add(new Incarnation(true, histories));
            }
        });
        if (hasSelectedGroup) {
            incarnations.add(new Incarnation(false, present == null ? List.of() : present.getValue()));
        }
        return incarnations;
    }

    private boolean matchesLabels(@Nullable Map<String, String> labels) {
        return selection.matchesGroup(false, Objects.requireNonNullElse(labels, Map.of()));
    }

    private void addHistory(long incarnation, boolean isMatch, RpoHistory history) {
        historiesByIncarnation
                .computeIfAbsent(incarnation, _ -> new ArrayList<>())
                .add(history);
        if (isMatch) {
            matchingIncarnations.add(incarnation);
        }
    }
}
