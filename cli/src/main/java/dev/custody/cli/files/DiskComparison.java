package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import dev.custody.cli.files.FileLister.Extent;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the files that differ between two snapshots of a disk, and names each changed part whose files it cannot list. */
public final class DiskComparison {
    /** A partition without a signature was unused if this much of its start is zero. */
    private static final long HEADER_BYTES = 1 << 20;

    /** More changed bytes than this are reported without reading whether they differ. */
    private static final long MAX_RANGE_COMPARISON_BYTES = 1L << 30;

    public enum Change {
        ADDED,
        MODIFIED,
        DELETED
    }

    public record ChangedFile(String path, Change change, long writtenBytes) {}

    /**
     * The changes in a part of the disk.
     *
     * @param partition null for a disk without a partition table, and for the space outside its partitions
     * @param ranges the changed ranges if no file can be named, and otherwise empty
     * @param message why {@code files} is not exact; null if it is
     */
    public record Volume(
            @Nullable Integer partition,
            String type,
            List<ChangedFile> files,
            List<Range> ranges,
            @Nullable String message) {}

    private final Programs programs;
    private final ChangedRanges changes;
    private final @Nullable MountedImage baseDisk;
    private final @Nullable MountedImage laterDisk;

    private DiskComparison(
            Programs programs,
            ChangedRanges changes,
            @Nullable MountedImage baseDisk,
            @Nullable MountedImage laterDisk) {
        this.programs = programs;
        this.changes = changes;
        this.baseDisk = baseDisk;
        this.laterDisk = laterDisk;
    }

    /** An export's name is null if that snapshot lacks the disk. {@code ranges} cover all the two exports' differences. */
    public static List<Volume> compareExports(
            URI gateway, @Nullable String baseExportName, @Nullable String laterExportName, List<Range> ranges)
            throws IOException {
        if (ranges.isEmpty()) {
            return List.of();
        }
        Path directory = Files.createTempDirectory("custody-files-");
        try (MountedImage laterDisk =
                        laterExportName == null ? null : MountedImage.mountExport(directory, gateway, laterExportName);
                MountedImage baseDisk =
                        baseExportName == null ? null : MountedImage.mountExport(directory, gateway, baseExportName)) {
            return new DiskComparison(new Programs(directory), new ChangedRanges(ranges), baseDisk, laterDisk)
                    .compareDisks();
        } finally {
            try (Stream<Path> paths = Files.list(directory)) {
                for (Path path : paths.toList()) {
                    Files.delete(path);
                }
            }
            Files.delete(directory);
        }
    }

    private List<Volume> compareDisks() throws IOException {
        List<Partition> basePartitions = baseDisk == null ? List.of() : Partition.listPartitions(programs, baseDisk);
        List<Partition> laterPartitions = laterDisk == null ? List.of() : Partition.listPartitions(programs, laterDisk);
        List<@Nullable Volume> volumes = new ArrayList<>();
        for (Partition later : laterPartitions) {
            volumes.add(comparePartitions(findPartition(basePartitions, later.offset()), later));
        }
        for (Partition base : basePartitions) {
            if (findPartition(laterPartitions, base.offset()) == null && (laterDisk == null || !isUnused(base))) {
                volumes.add(comparePartitions(base, null));
            }
        }
        List<Range> outsideRanges = listRangesOutside(laterDisk == null ? basePartitions : laterPartitions);
        if (mayDiffer(outsideRanges)) {
            volumes.add(new Volume(
                    null,
                    "",
                    List.of(),
                    outsideRanges,
                    "ranges outside the partitions have changed, as after an edit of their table"));
        }
        return volumes.stream().filter(Objects::nonNull).toList();
    }

    /** The partitions have the same offset, and at most one is null. Returns null if nothing in them has changed. */
    private @Nullable Volume comparePartitions(@Nullable Partition base, @Nullable Partition later) throws IOException {
        Partition partition = later != null ? later : Objects.requireNonNull(base);
        long baseLength = base == null ? 0 : base.length();
        List<Range> ranges = changes.listWithin(partition.offset(), Math.max(partition.length(), baseLength));
        boolean isInBoth = base != null && later != null && later.length() >= baseLength;
        if (isInBoth && ranges.isEmpty()) {
            return null;
        }
        if ((partition.type().equals("swap") || (base != null && base.type().equals("swap")))
                && hasNoFiles(base)
                && hasNoFiles(later)) {
            return new Volume(partition.number(), partition.type(), List.of(), ranges, null);
        }
        Volume volume = FileLister.findLister(partition.type()) == null
                ? new Volume(
                        partition.number(),
                        partition.type(),
                        List.of(),
                        ranges,
                        "it %s %s, and files are named only on ext4, XFS and NTFS"
                                .formatted(later == null ? "was removed and held" : "holds", partition.describeType()))
                : compareFileSystems(partition, base, later, ranges);
        // An edit of the table removes or adds a partition without changing its bytes.
        boolean isUnchanged = volume.message() != null
                && volume.files().isEmpty()
                && (isInBoth || partition.type().isEmpty())
                && !mayDiffer(ranges);
        return isUnchanged ? null : volume;
    }

    private Volume compareFileSystems(
            Partition partition, @Nullable Partition base, @Nullable Partition later, List<Range> ranges)
            throws IOException {
        List<String> omissions = new ArrayList<>();
        FileLister baseLister = base == null ? null : FileLister.findLister(base.type());
        FileLister laterLister = later == null ? null : FileLister.findLister(later.type());
        if (base != null && baseLister == null && !hasNoFiles(base)) {
            omissions.add(
                    "in the earlier snapshot it holds %s, so no deleted file is named".formatted(base.describeType()));
        }
        try (MountedImage baseImage = baseLister == null ? null : mountCopy(base);
                MountedImage laterImage = laterLister == null ? null : mountCopy(later)) {
            FileSystemComparison.Result result = new FileSystemComparison(programs, changes, partition.offset())
                    .compareSides(createSide(baseLister, baseImage), createSide(laterLister, laterImage));
            long endOffset = partition.offset() + result.sizeBytes();
            List<Range> trailingRanges =
                    changes.listWithin(endOffset, partition.length() - result.sizeBytes() - result.trailerBytes());
            if (mayDiffer(trailingRanges)) {
                omissions.add("ranges beyond the end of the file system have changed, from offset %d of the disk"
                        .formatted(trailingRanges.getFirst().offsetBytes()));
            }
            // Some tools skip what they cannot read.
            for (MountedImage image : Stream.of(baseImage, laterImage, baseDisk, laterDisk)
                    .filter(Objects::nonNull)
                    .toList()) {
                image.checkRequests();
            }
            omissions.addAll(result.omissions());
            return new Volume(
                    partition.number(),
                    partition.type(),
                    result.files(),
                    List.of(),
                    omissions.isEmpty() ? null : String.join("; ", omissions));
        } catch (IOException exception) {
            return new Volume(
                    partition.number(),
                    partition.type(),
                    List.of(),
                    ranges,
                    "its files cannot be listed: " + exception.getMessage());
        }
    }

    private @Nullable MountedImage mountCopy(@Nullable Partition partition) throws IOException {
        return partition == null
                ? null
                : partition.disk().mountWritableCopy(programs.directory(), partition.offset(), partition.length());
    }

    private List<Range> listRangesOutside(List<Partition> partitions) {
        List<Range> ranges = new ArrayList<>();
        long endOffset = 0;
        for (Partition partition : partitions) {
            ranges.addAll(changes.listWithin(endOffset, partition.offset() - endOffset));
            endOffset = Math.max(endOffset, partition.offset() + partition.length());
        }
        ranges.addAll(changes.listWithin(endOffset, Long.MAX_VALUE - endOffset));
        return ranges;
    }

    /** The ranges that a region lists can be equal in both snapshots, as after a reseed. */
    private boolean mayDiffer(List<Range> ranges) throws IOException {
        return ranges.stream().mapToLong(Range::lengthBytes).sum() > MAX_RANGE_COMPARISON_BYTES
                || hasDifferentBytes(baseDisk, laterDisk, ranges);
    }

    private static boolean hasNoFiles(@Nullable Partition partition) throws IOException {
        return partition == null || partition.type().equals("swap") || isUnused(partition);
    }

    private static boolean isUnused(Partition partition) throws IOException {
        var header = new Range(partition.offset(), Math.min(HEADER_BYTES, partition.length()));
        return partition.type().isEmpty() && !hasDifferentBytes(partition.disk(), null, List.of(header));
    }

    /** A null disk reads as zeroes. At most one is null. */
    private static boolean hasDifferentBytes(
            @Nullable MountedImage first, @Nullable MountedImage second, List<Range> ranges) throws IOException {
        MountedImage anyDisk = first != null ? first : Objects.requireNonNull(second);
        List<Extent> wholeDisk = List.of(new Extent(0, 0, Long.MAX_VALUE));
        try (FileChannel firstImage = FileChannel.open((first == null ? anyDisk : first).path());
                FileChannel secondImage = FileChannel.open((second == null ? anyDisk : second).path())) {
            var firstContent = new FileContent(firstImage, first == null ? List.of() : wholeDisk);
            var secondContent = new FileContent(secondImage, second == null ? List.of() : wholeDisk);
            for (Range range : ranges) {
                if (firstContent.differsWithin(secondContent, range.offsetBytes(), range.lengthBytes())) {
                    return true;
                }
            }
            return false;
        }
    }

    private static @Nullable Partition findPartition(List<Partition> partitions, long offset) {
        return partitions.stream()
                .filter(partition -> partition.offset() == offset)
                .findFirst()
                .orElse(null);
    }

    private static FileSystemComparison.@Nullable Side createSide(
            @Nullable FileLister lister, @Nullable MountedImage image) {
        return lister == null || image == null ? null : new FileSystemComparison.Side(lister, image.path());
    }
}
