package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.Attachment;
import dev.custody.mirror.Layout;
import dev.custody.model.Blocks;
import dev.custody.model.Stored;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The backup, in another group's log, that supplies the blocks which a restored group, a drill or one new disk does not hold itself.
 *
 * @param requestId identifies the clone to the origin
 * @param layout the backup's, whose disk numbers the clone keeps; null exactly if {@code disk} is not
 * @param baseLayerId the clone's empty layer; a block that has not been written since belongs to the origin
 * @param copiedAddress all the blocks below it have been copied
 * @param uncopiedBytes an upper bound on the backup's data from {@code copiedAddress} on; 0 for a drill, and if the clone was created before 0.3.0
 */
public record CloneOrigin(
        @Stored("groupName") String groupName,
        @Stored("backupId") String backupId,
        @Stored("requestId") String requestId,
        @Stored("layout") @Nullable Layout layout,
        @Stored("baseLayerId") long baseLayerId,
        @Stored("copiedAddress") long copiedAddress,
        @Stored("uncopiedBytes") long uncopiedBytes,
        @Stored("disk") @Nullable Disk disk) {
    /**
     * The only disk that an origin supplies.
     *
     * @param sizeBytes that of the backup's disk
     * @param isReadOnly true if the disk accepts no write until it is copied, so that its group stays mirrored; otherwise null
     */
    public record Disk(
            @Stored("number") int number,
            @Stored("sourceNumber") int sourceNumber,
            @Stored("sizeBytes") long sizeBytes,
            @Stored("readOnly") @Nullable Boolean isReadOnly) {}

    /** Returns whether clients write above this origin, which no snapshot may then separate from its blocks. */
    public boolean acceptsWrites() {
        return disk == null || disk.isReadOnly() == null;
    }

    CloneOrigin withCopiedAddress(long address, long copiedBytes) {
        return new CloneOrigin(
                groupName,
                backupId,
                requestId,
                layout,
                baseLayerId,
                address,
                Math.max(0, uncopiedBytes - copiedBytes),
                disk);
    }

    /** Lists the clone's numbers of the disks that have blocks in the origin, ascending. */
    public List<Integer> listDiskNumbers() {
        if (disk != null) {
            return List.of(disk.number());
        }
        long[] endAddresses = requireNonNull(layout).listEndAddresses();
        return IntStream.range(0, endAddresses.length)
                .filter(number -> endAddresses[number] > Blocks.toAddress(number, 0))
                .boxed()
                .toList();
    }

    /** Attaches the source of the clone's disk. The size is 0 for a disk that was added to the clone. */
    public Attachment attachDisk(int diskNumber) {
        return disk != null
                ? new Attachment(disk.sourceNumber(), disk.sizeBytes(), 0, backupId)
                : new Attachment(diskNumber, requireNonNull(layout).getDiskBytes(diskNumber), 0, backupId);
    }
}
