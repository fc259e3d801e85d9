package dev.custody.api.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/groups/apply}, whose response is {@link ApplyResult}.
 *
 * @param groups those of a {@link GroupFile}
 * @param confirmedRemovals by group name, the only disks that the request may remove; null if it may remove any
 * @param expectedEpochs by group name, the epoch at which the group must be active in the region
 * @param pendingGroups not null in a request that continues an earlier one with the same ID and groups, for only these
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ApplyRequest(
        @Nullable List<GroupFile.Group> groups,
        @Nullable Map<String, List<String>> confirmedRemovals,
        @Nullable Map<String, Long> expectedEpochs,
        @Nullable List<String> pendingGroups) {
    public ApplyRequest(@Nullable List<GroupFile.Group> groups, @Nullable Map<String, List<String>> confirmedRemovals) {
        this(groups, confirmedRemovals, null, null);
    }

    public @Nullable Long findExpectedEpoch(String groupName) {
        return expectedEpochs == null ? null : expectedEpochs.get(groupName);
    }

    public boolean mayRemoveDisk(String groupName, String diskName) {
        if (confirmedRemovals == null) {
            return true;
        }
        List<String> diskNames = confirmedRemovals.get(groupName);
        return diskNames != null && diskNames.contains(diskName);
    }
}
