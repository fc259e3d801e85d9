package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists everything but the directories of one kind of file system. */
interface FileLister {
    /** {@code volumeOffset} counts from the start of the file system. */
    record Extent(long fileOffset, long volumeOffset, long lengthBytes) {}

    /**
     * One file.
     *
     * @param path has one character for each byte
     * @param attributes equal in two snapshots unless the file's identity, owner, mode, size or times of change differ
     * @param extents where its data is; the rest reads as zeroes
     * @param encryptedDirectory the part of {@code path} after which the names are ciphertext; null if none is
     */
    record Entry(
            String path,
            String attributes,
            long sizeBytes,
            List<Extent> extents,
            @Nullable String encryptedDirectory) {}

    /** Returns null for a {@code type}, as blkid names it, that cannot be read. */
    static @Nullable FileLister findLister(String type) {
        return switch (type) {
            case "ext2", "ext3", "ext4" -> new Ext4Lister();
            case "xfs" -> new XfsLister();
            case "ntfs" -> new NtfsLister();
            default -> null;
        };
    }

    /** Replays the journal into {@code image} if possible. Returns why a listing can still lack changes, or null. */
    @Nullable
    String recoverImage(Programs programs, Path image) throws IOException;

    /** The ranges of the image that {@link #recoverImage} may have overwritten, in any order. */
    default List<Range> listReplayedRanges() {
        return List.of();
    }

    /** Returns the size of the file system, which can be less than that of {@code image}. */
    long readSizeBytes(Programs programs, Path image) throws IOException;

    /** Returns the size of the file system's metadata at the very end of {@code image}, wherever the file system itself ends. */
    default long readTrailerBytes(Path image) throws IOException {
        return 0;
    }

    void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException;
}
