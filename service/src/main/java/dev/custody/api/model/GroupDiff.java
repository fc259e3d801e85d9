package dev.custody.api.model;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/groups/{name}/diff}, which takes time in proportion to {@code divergedBytes}.
 *
 * @param forkSnapshot null, and {@code disks} empty, if the regions retain no common snapshot
 */
public record GroupDiff(
        String region,
        String group,
        @Nullable UUID forkSnapshot,
        long divergedBytes,
        long differingBytes,
        List<Disk> disks) {
    public record Disk(String name, long divergedBytes, long differingBytes) {}
}
