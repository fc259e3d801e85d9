package dev.custody.api.model;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.RpoHistory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/reports/rpo}. {@code timeMillis} is the node's clock from before it asked the groups. */
public record RpoHistoryList(String region, long timeMillis, List<Entry> groups, List<String> unavailableGroups) {
    /** The latest group of a name, which may be deleted. {@code labels} is null if its status is unknown. */
    public record Entry(
            String group,
            @Nullable Long rpoMillis,
            RpoHistory history,
            long incarnation,
            @Nullable Map<String, String> labels,
            List<FormerGroup> formerGroups) {
        public Entry {
            formerGroups = requireNonNullElse(formerGroups, List.of());
        }
    }

    /** A deleted group whose name has been used again. {@code labels} is null if they are no longer known. */
    public record FormerGroup(long incarnation, @Nullable Map<String, String> labels, RpoHistory history) {}
}
