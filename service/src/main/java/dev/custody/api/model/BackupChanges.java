package dev.custody.api.model;

import java.util.List;

/**
 * The response of {@code GET /v1/backups/{id}/disks/{disk}/changes}: the ranges written since the fork, from the
 * requested offset to {@code nextOffsetBytes}, which is the disk's size on the last page.
 */
public record BackupChanges(List<Range> ranges, long nextOffsetBytes) {
    public record Range(long offsetBytes, long lengthBytes) {}
}
