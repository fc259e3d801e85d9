package dev.custody.lab.bench.fleet;

import static dev.custody.lab.local.LocalCluster.NORTH;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.model.Blocks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The groups and disks of the benchmark. They have 7 and 8 disks of 64 GiB in turn, so 4,000 groups hold 2 PB. */
record Fleet(int groupCount) {
    static final long DISK_BYTES = 64L << 30;
    private static final int MAX_DISKS_PER_GROUP = 8;

    /** A disk, and the one block that the benchmark may write to it. */
    record Disk(int groupIndex, int diskIndex) {
        String formatExportName() {
            return formatGroupName(groupIndex) + "/" + formatDiskName(diskIndex);
        }

        long computeBlockOffset() {
            return Math.floorMod(formatExportName().hashCode(), DISK_BYTES / Blocks.BLOCK_BYTES) * Blocks.BLOCK_BYTES;
        }

        byte[] generateBlock() {
            return ByteBuffer.allocate(Blocks.BLOCK_BYTES)
                    .putInt(groupIndex)
                    .putInt(diskIndex + 1)
                    .array();
        }
    }

    static String formatGroupName(int groupIndex) {
        return String.format(Locale.ROOT, "group-%05d", groupIndex);
    }

    static String formatDiskName(int diskIndex) {
        return "disk-" + diskIndex;
    }

    /** Defines a group that is active in north, with one unmanaged server per disk. */
    static GroupFile.Group defineGroup(String name, int diskCount, long diskBytes) {
        List<GroupFile.Server> servers = IntStream.range(0, diskCount)
                .mapToObj(diskIndex -> new GroupFile.Server(
                        "server-" + diskIndex,
                        null,
                        null,
                        null,
                        null,
                        List.of(new GroupFile.Disk(formatDiskName(diskIndex), Long.toString(diskBytes)))))
                .toList();
        return new GroupFile.Group(name, NORTH, null, null, null, null, servers);
    }

    List<GroupFile.Group> defineGroups() {
        return IntStream.range(0, groupCount)
                .mapToObj(groupIndex -> defineGroup(formatGroupName(groupIndex), countDisks(groupIndex), DISK_BYTES))
                .toList();
    }

    /** Lists every group's first disk, then every second one, and so on. */
    List<Disk> listDisks() {
        return IntStream.range(0, MAX_DISKS_PER_GROUP)
                .boxed()
                .flatMap(diskIndex -> IntStream.range(0, groupCount)
                        .filter(groupIndex -> diskIndex < countDisks(groupIndex))
                        .mapToObj(groupIndex -> new Disk(groupIndex, diskIndex)))
                .toList();
    }

    GroupSelection selectFirstGroups(int count) {
        return GroupSelection.selectNames(IntStream.range(0, Math.min(count, groupCount))
                .mapToObj(Fleet::formatGroupName)
                .toList());
    }

    private static int countDisks(int groupIndex) {
        return MAX_DISKS_PER_GROUP - groupIndex % 2;
    }
}
