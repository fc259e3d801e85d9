package dev.custody.api.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;

/**
 * The groups that satisfy all the given criteria, of which there must be at least one. It is the body of
 * {@code POST /v1/groups/query} and {@code POST /v1/backups/query}, and part of a {@link JobRequest}. An unknown name
 * or an empty match is an error, unless a query has {@code ?ignore_missing=true}.
 *
 * @param selector labels that must all be present
 * @param split only groups with {@code split_brain_risk} in this region
 * @param all every group; it excludes the other criteria
 */
public record GroupSelection(List<String> names, Map<String, String> selector, boolean split, boolean all) {
    public static final GroupSelection ALL = new GroupSelection(List.of(), Map.of(), false, true);
    public static final GroupSelection SPLIT = new GroupSelection(List.of(), Map.of(), true, false);

    public GroupSelection {
        names = requireNonNullElse(names, List.of());
        selector = requireNonNullElse(selector, Map.of());
    }

    public static GroupSelection selectNames(List<String> names) {
        return new GroupSelection(names, Map.of(), false, false);
    }

    /** Returns whether a group with this flag and these labels satisfies {@code split} and {@code selector}. */
    public boolean matchesGroup(boolean splitBrainRisk, Map<String, String> labels) {
        return (!split || splitBrainRisk) && Labels.containsLabels(labels, selector);
    }

    /** Returns a suffix for the message of an empty match. A label's value may contain a comma, so none is refused. */
    public String formatSelectorHint() {
        return selector.values().stream().anyMatch(value -> value.contains(","))
                ? "; a comma is part of a label's value, so give each label its own --selector"
                : "";
    }
}
