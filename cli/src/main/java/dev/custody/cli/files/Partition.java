package dev.custody.cli.files;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A partition of {@code disk}, or all of a disk without a partition table.
 *
 * @param number null without a partition table
 * @param type its content as blkid names it; empty if unknown
 */
record Partition(MountedImage disk, @Nullable Integer number, long offset, long length, String type) {
    private static final int SECTOR_BYTES = 512;
    private static final Set<String> EXTENDED_PARTITION_TYPES = Set.of("0x5", "0xf", "0x85");

    /** Returns them in the order of their offsets. partx exits with 1 if it finds no table. */
    static List<Partition> listPartitions(Programs programs, MountedImage disk) throws IOException {
        String table = programs.readOutput(
                Set.of(0, 1),
                "partx",
                "--raw",
                "--noheadings",
                "--output=NR,START,SECTORS,TYPE",
                disk.path().toString());
        List<Partition> partitions = new ArrayList<>();
        for (String line : table.lines().toList()) {
            String[] columns = line.split(" ", -1);
            if (!EXTENDED_PARTITION_TYPES.contains(columns[3])) {
                partitions.add(probePartition(
                        programs,
                        disk,
                        Integer.valueOf(columns[0]),
                        Long.parseLong(columns[1]) * SECTOR_BYTES,
                        Long.parseLong(columns[2]) * SECTOR_BYTES));
            }
        }
        if (partitions.isEmpty()) {
            partitions.add(probePartition(programs, disk, null, 0, Files.size(disk.path())));
        }
        // Both tools report a read error like an absent signature.
        disk.checkRequests();
        partitions.sort(Comparator.comparingLong(Partition::offset));
        return partitions;
    }

    String describeType() {
        return type.isEmpty() ? "no known file system" : type;
    }

    /** blkid exits with 2 if it finds no signature, and with 8 if it finds several. */
    private static Partition probePartition(
            Programs programs, MountedImage disk, @Nullable Integer number, long offset, long length)
            throws IOException {
        String type = programs.readOutput(
                Set.of(0, 2, 8),
                "blkid",
                "--probe",
                "--offset=" + offset,
                "--size=" + length,
                "--match-tag=TYPE",
                "--output=value",
                disk.path().toString());
        return new Partition(disk, number, offset, length, type);
    }
}
