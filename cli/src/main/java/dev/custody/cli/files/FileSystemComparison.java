package dev.custody.cli.files;

import dev.custody.cli.files.DiskComparison.Change;
import dev.custody.cli.files.DiskComparison.ChangedFile;
import dev.custody.cli.files.FileLister.Entry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares two states of one file system. A file's content is read only if its attributes are equal. Used once. */
final class FileSystemComparison {
    /** {@code image} is a writable copy of the partition. */
    record Side(FileLister lister, Path image) {}

    /** {@code omissions} are the reasons why {@code files} can be wrong. The sizes are those of the later file system, if there is one. */
    record Result(List<ChangedFile> files, List<String> omissions, long sizeBytes, long trailerBytes) {}

    private record EntryPair(Entry base, Entry later) {}

    private final Programs programs;
    private final long partitionOffset;
    private final List<ChangedFile> files = new ArrayList<>();
    private final Set<String> omissions = new LinkedHashSet<>();

    /** Grows by the blocks that a journal replays, which differ from the disk's. */
    private ChangedRanges changes;

    private long sizeBytes;
    private long trailerBytes;

    FileSystemComparison(Programs programs, ChangedRanges changes, long partitionOffset) {
        this.programs = programs;
        this.changes = changes;
        this.partitionOffset = partitionOffset;
    }

    /** A null side has no files. */
    Result compareSides(@Nullable Side base, @Nullable Side later) throws IOException {
        Map<String, Entry> baseEntries = new HashMap<>();
        List<EntryPair> undecidedPairs = new ArrayList<>();
        listFiles(base, "earlier", entry -> {
            if (baseEntries.put(entry.path(), entry) != null) {
                omissions.add("several files have the path " + FileNames.formatPath(entry.path()));
            }
        });
        listFiles(later, "later", entry -> {
            Entry baseEntry = baseEntries.remove(entry.path());
            if (baseEntry == null || !baseEntry.attributes().equals(entry.attributes())) {
                addFile(entry, baseEntry == null ? Change.ADDED : Change.MODIFIED);
            } else if (countWrittenBytes(entry) > 0 || !baseEntry.extents().equals(entry.extents())) {
                undecidedPairs.add(new EntryPair(baseEntry, entry));
            }
        });
        baseEntries.values().forEach(entry -> addFile(entry, Change.DELETED));
        if (base != null && later != null) {
            try (FileChannel baseImage = FileChannel.open(base.image());
                    FileChannel laterImage = FileChannel.open(later.image())) {
                for (EntryPair pair : undecidedPairs) {
                    if (hasDifferentContent(pair, baseImage, laterImage)) {
                        addFile(pair.later(), Change.MODIFIED);
                    }
                }
            }
        }
        files.sort(Comparator.comparing(ChangedFile::path));
        return new Result(files, List.copyOf(omissions), sizeBytes, trailerBytes);
    }

    private void listFiles(@Nullable Side side, String sideName, Consumer<Entry> consumer) throws IOException {
        if (side == null) {
            return;
        }
        String omission = side.lister().recoverImage(programs, side.image());
        changes = changes.addRanges(partitionOffset, side.lister().listReplayedRanges());
        if (omission != null) {
            omissions.add("in the %s snapshot, %s".formatted(sideName, omission));
        }
        try {
            side.lister().listFiles(programs, side.image(), consumer);
            sizeBytes = side.lister().readSizeBytes(programs, side.image());
            trailerBytes = side.lister().readTrailerBytes(side.image());
        } catch (IOException exception) {
            throw omission == null ? exception : new IOException(omission + "; " + exception.getMessage(), exception);
        }
    }

    private boolean hasDifferentContent(EntryPair pair, FileChannel baseImage, FileChannel laterImage)
            throws IOException {
        return new FileContent(baseImage, pair.base().extents())
                .differsFrom(
                        new FileContent(laterImage, pair.later().extents()),
                        pair.later().sizeBytes(),
                        changes,
                        partitionOffset);
    }

    private void addFile(Entry entry, Change change) {
        String encryptedDirectory = entry.encryptedDirectory();
        if (encryptedDirectory != null) {
            omissions.add("the names in %s are encrypted".formatted(FileNames.formatPath(encryptedDirectory)));
        }
        files.add(new ChangedFile(
                FileNames.formatPath(entry.path()), change, change == Change.DELETED ? 0 : countWrittenBytes(entry)));
    }

    private long countWrittenBytes(Entry entry) {
        return entry.extents().stream()
                .mapToLong(extent ->
                        changes.countBytesWithin(partitionOffset + extent.volumeOffset(), extent.lengthBytes()))
                .sum();
    }
}
