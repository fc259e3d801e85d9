package dev.custody.api.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/groups} and {@code POST /v1/groups/query}, sorted by name. It includes every
 * unavailable group that might match the selection.
 *
 * @param linkBytesPerSecond the ceiling at which this region sends to the other; null if no group answered
 * @param thinnedDeletedGroups as in {@link RegionStatus}; null except in {@code GET /v1/groups}, and from 0.4.0
 */
public record GroupList(
        String region,
        List<GroupView> groups,
        @Nullable Long linkBytesPerSecond,
        @Nullable List<String> thinnedDeletedGroups) {
    public GroupList(String region, List<GroupView> groups, @Nullable Long linkBytesPerSecond) {
        this(region, groups, linkBytesPerSecond, null);
    }
}
