package dev.custody.cli.client;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.BackupView;
import java.util.List;

/**
 * The content of {@code manifest.json}: the backup's label, whose fields are at the top level, and its files. The label's
 * {@code lostRanges} are all those where the files have zeroes in place of data that no replica could supply.
 */
public record ExportManifest(
        int formatVersion, @JsonUnwrapped BackupView label, List<Disk> disks) {
    static final int FORMAT_VERSION = 1;

    /**
     * One exported file.
     *
     * @param dataBytes the size of its 4 KiB blocks that are not all zero
     * @param sparseSha256 the SHA-256 of those blocks in order, each preceded by its offset as 8 big-endian bytes. It
     *     depends only on the content, and unlike a digest of the whole file takes no time for holes.
     */
    public record Disk(String name, String file, long sizeBytes, long dataBytes, String sparseSha256) {}
}
