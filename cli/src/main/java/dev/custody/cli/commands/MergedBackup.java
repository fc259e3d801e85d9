package dev.custody.cli.commands;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.BackupView;
import dev.custody.model.LostRange;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A backup across both regions.
 *
 * @param label that of the first of {@code copies}, which is the original if its region answered
 */
record MergedBackup(@JsonUnwrapped BackupView label, List<Copy> copies) {
    record Copy(
            String storedIn,
            boolean held,
            List<LostRange> lostRanges,
            @Nullable String forkId) {}

    /** Returns one entry for each ID, in the order of {@code views}. */
    static List<MergedBackup> mergeViews(List<BackupView> views) {
        return views.stream()
                .collect(Collectors.groupingBy(BackupView::id, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(MergedBackup::mergeCopies)
                .toList();
    }

    boolean isPartlyHeld() {
        return copies.stream().map(Copy::held).distinct().count() > 1;
    }

    /** Returns text such as {@code north (held), south}. */
    String formatCopies() {
        return copies.stream()
                .map(copy -> copy.storedIn() + (copy.held() ? " (held)" : ""))
                .collect(Collectors.joining(", "));
    }

    /** {@code views} have one ID. */
    static MergedBackup mergeCopies(Collection<BackupView> views) {
        List<BackupView> originalFirst = views.stream()
                .sorted(Comparator.comparing(view -> !view.isOriginal()))
                .toList();
        return new MergedBackup(
                originalFirst.getFirst(),
                originalFirst.stream()
                        .map(view -> new Copy(view.storedIn(), view.held(), view.lostRanges(), view.forkId()))
                        .toList());
    }
}
