package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the files that differ between two snapshots of a disk. It reads their metadata, and no file's content. */
public final class DiskComparison {
    private static final int SECTOR_BYTES = 512;
    private static final Set<String> EXTENDED_PARTITION_TYPES = Set.of("0x5", "0xf", "0x85");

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

    private record Partition(@Nullable Integer number, long offset, long length) {}

    private final Programs programs;
    private final ChangedRanges changes;

    private DiskComparison(Programs programs, ChangedRanges changes) {
        this.programs = programs;
        this.changes = changes;
    }

    /** {@code baseExportName} is null for a disk that was added. {@code ranges} cover all the two exports' differences. */
    public static List<Volume> compareExports(
            URI gateway, @Nullable String baseExportName, String exportName, List<Range> ranges) throws IOException {
        if (ranges.isEmpty()) {
            return List.of();
        }
        Path directory = Files.createTempDirectory("custody-files-");
        try (MountedImage disk = MountedImage.mountExport(directory, gateway, exportName);
                MountedImage baseDisk =
                        baseExportName == null ? null : MountedImage.mountExport(directory, gateway, baseExportName)) {
            return new DiskComparison(new Programs(directory), new ChangedRanges(ranges)).compareDisks(baseDisk, disk);
        } finally {
            try (Stream<Path> paths = Files.list(directory)) {
                for (Path path : paths.toList()) {
                    Files.delete(path);
                }
            }
            Files.delete(directory);
        }
    }

    private List<Volume> compareDisks(@Nullable MountedImage baseDisk, MountedImage disk) throws IOException {
        List<Volume> volumes = new ArrayList<>();
        List<Range> outsideRanges = new ArrayList<>();
        long endOffset = 0;
        for (Partition partition : listPartitions(disk)) {
            outsideRanges.addAll(changes.listWithin(endOffset, partition.offset() - endOffset));
            endOffset = Math.max(endOffset, partition.offset() + partition.length());
            if (changes.countBytesWithin(partition.offset(), partition.length()) > 0) {
                volumes.add(comparePartition(baseDisk, disk, partition));
            }
        }
        outsideRanges.addAll(changes.listWithin(endOffset, Files.size(disk.path()) - endOffset));
        if (!outsideRanges.isEmpty()) {
            volumes.add(new Volume(
                    null,
                    "",
                    List.of(),
                    outsideRanges,
                    "ranges outside the partitions have changed, as after an edit of their table"));
        }
        return volumes;
    }

    private Volume comparePartition(@Nullable MountedImage baseDisk, MountedImage disk, Partition partition)
            throws IOException {
        String type = probeType(disk, partition);
        List<Range> ranges = changes.listWithin(partition.offset(), partition.length());
        FileLister lister = FileLister.findLister(type);
        if (lister == null) {
            return new Volume(
                    partition.number(),
                    type,
                    List.of(),
                    ranges,
                    "it holds %s, and files are named only on ext4, XFS and NTFS"
                            .formatted(type.isEmpty() ? "no known file system" : type));
        }
        Map<String, String> baseAttributes =
                baseDisk == null ? new HashMap<>() : readAttributes(baseDisk, partition.offset());
        List<ChangedFile> files = new ArrayList<>();
        listFiles(lister, disk, partition, entry -> {
            String attributes = baseAttributes.remove(entry.path());
            long writtenBytes = entry.extents().stream()
                    .mapToLong(extent ->
                            changes.countBytesWithin(partition.offset() + extent.offsetBytes(), extent.lengthBytes()))
                    .sum();
            if (writtenBytes > 0 || !entry.attributes().equals(attributes)) {
                files.add(new ChangedFile(
                        entry.path(), attributes == null ? Change.ADDED : Change.MODIFIED, writtenBytes));
            }
        });
        baseAttributes.keySet().forEach(path -> files.add(new ChangedFile(path, Change.DELETED, 0)));
        files.sort(Comparator.comparing(ChangedFile::path));
        return new Volume(
                partition.number(),
                type,
                files,
                List.of(),
                lister.replaysJournal()
                        ? null
                        : "the %s journal is not replayed, so the list can be wrong for files that changed in the minute before either snapshot"
                                .formatted(type));
    }

    /** Returns the attributes by path of the files in the partition at {@code offset}. */
    private Map<String, String> readAttributes(MountedImage disk, long offset) throws IOException {
        Map<String, String> attributesByPath = new HashMap<>();
        for (Partition partition : listPartitions(disk)) {
            FileLister lister = partition.offset() == offset ? FileLister.findLister(probeType(disk, partition)) : null;
            if (lister != null) {
                listFiles(lister, disk, partition, entry -> attributesByPath.put(entry.path(), entry.attributes()));
            }
        }
        return attributesByPath;
    }

    private void listFiles(
            FileLister lister, MountedImage disk, Partition partition, Consumer<FileLister.Entry> consumer)
            throws IOException {
        try (MountedImage image =
                disk.mountWritableCopy(programs.directory(), partition.offset(), partition.length())) {
            lister.listFiles(programs, image.path(), consumer);
        }
    }

    private List<Partition> listPartitions(MountedImage disk) throws IOException {
        List<Partition> partitions = programs.readOutput(
                        Set.of(0, 1),
                        "partx",
                        "--raw",
                        "--noheadings",
                        "--output=NR,START,SECTORS,TYPE",
                        disk.path().toString())
                .lines()
                .map(line -> line.split(" ", -1))
                .filter(columns -> !EXTENDED_PARTITION_TYPES.contains(columns[3]))
                .map(columns -> new Partition(
                        Integer.valueOf(columns[0]),
                        Long.parseLong(columns[1]) * SECTOR_BYTES,
                        Long.parseLong(columns[2]) * SECTOR_BYTES))
                .sorted(Comparator.comparingLong(Partition::offset))
                .toList();
        return partitions.isEmpty() ? List.of(new Partition(null, 0, Files.size(disk.path()))) : partitions;
    }

    /** blkid exits with 2 if it finds no signature, and with 8 if it finds several. */
    private String probeType(MountedImage disk, Partition partition) throws IOException {
        return programs.readOutput(
                Set.of(0, 2, 8),
                "blkid",
                "--probe",
                "--offset=" + partition.offset(),
                "--size=" + partition.length(),
                "--match-tag=TYPE",
                "--output=value",
                disk.path().toString());
    }
}
