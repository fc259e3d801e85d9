package dev.custody.api.model;

import dev.custody.model.GroupSpec;
import dev.custody.model.RepairProgress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/groups/{name}}.
 *
 * @param spec null if the group is unavailable or its definition has not reached this region
 * @param backupStoredBytes for each backup ID, the part of the group's stored bytes that is kept for it
 */
public record GroupDetail(
        String region,
        GroupView group,
        @Nullable GroupSpec spec,
        List<BackupView> backups,
        Map<String, Long> backupStoredBytes,
        List<RepairProgress> repairs) {}
