package dev.custody.api.model;

import dev.custody.model.RpoHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/reports/rpo}. {@code timeMillis} is the node's clock from before it asked the groups. */
public record RpoHistoryList(String region, long timeMillis, List<Entry> groups, List<String> unavailableGroups) {
    public record Entry(String group, @Nullable Long rpoMillis, RpoHistory history) {}
}
