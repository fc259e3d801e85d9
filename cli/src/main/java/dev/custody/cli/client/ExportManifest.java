package dev.custody.cli.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.BackupView;
import dev.custody.model.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code manifest.json}: the backup's label, whose fields are at the top level, and its files. The label's
 * {@code lostRanges} are all those where the files have zeroes in place of data that no replica could supply.
 *
 * @param since the ID of the backup that an increment follows; null in a full export
 */
public record ExportManifest(
        int formatVersion,
        @JsonUnwrapped BackupView label,
        @Nullable String since,
        List<Disk> disks) {
    /**
     * One exported file.
     *
     * @param dataBytes the size of a raw file's 4 KiB blocks that are not all zero, or of an increment's data
     * @param sparseSha256 the SHA-256 of those blocks in order, each preceded by its offset as 8 big-endian bytes. It
     *     depends only on the content, and unlike a digest of the whole file takes no time for holes.
     * @param sha256 the SHA-256 of an increment's file, which has no {@code sparseSha256}
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Disk(
            String name,
            String file,
            long sizeBytes,
            long dataBytes,
            @Nullable String sparseSha256,
            @Nullable String sha256) {}

    /** An increment has its own version, so that no reader of version 1 takes it for a full export. */
    static int getFormatVersion(@Nullable String sinceId) {
        return sinceId == null ? 1 : 2;
    }

    static String formatFileName(String diskName, @Nullable String sinceId) {
        return Names.checkName("disk", diskName) + (sinceId == null ? ".raw" : ".changes");
    }
}
