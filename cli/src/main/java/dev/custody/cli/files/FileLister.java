package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists everything but the directories of one kind of file system. */
interface FileLister {
    /**
     * One file.
     *
     * @param attributes equal in two snapshots unless the file's identity, size or times of change differ
     * @param extents where its data is, from the start of the file system
     */
    record Entry(String path, String attributes, List<Range> extents) {}

    /** Returns null for a {@code type}, as blkid names it, that cannot be read. */
    static @Nullable FileLister findLister(String type) {
        return switch (type) {
            case "ext2", "ext3", "ext4" -> new Ext4Lister();
            case "xfs" -> new XfsLister();
            case "ntfs" -> new NtfsLister();
            default -> null;
        };
    }

    /** Returns whether the listing includes the changes that are only in the file system's journal. */
    default boolean replaysJournal() {
        return false;
    }

    /** May write to {@code image}. */
    void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException;
}
