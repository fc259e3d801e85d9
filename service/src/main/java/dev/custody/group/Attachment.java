package dev.custody.group;

import org.jspecify.annotations.Nullable;

/**
 * A gateway's handle on a disk.
 *
 * @param activeSinceEpoch for a live disk, the handle is valid while the region stays active from this epoch on
 * @param backupId the backup that holds the disk, which is then read-only; null for a live disk
 */
public record Attachment(
        int diskNumber,
        long sizeBytes,
        long activeSinceEpoch,
        @Nullable String backupId) {}
