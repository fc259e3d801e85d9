package dev.custody.group.state;

import dev.custody.group.rpc.Attachment;
import dev.custody.mirror.Layout;
import dev.custody.model.DiskSpec;
import dev.custody.model.Stored;

/**
 * The backup, in another group's log, that supplies the blocks which a restored group or a drill does not hold itself.
 *
 * @param requestId identifies the clone to the origin
 * @param layout the backup's, whose disk numbers the clone keeps
 * @param baseLayerId the clone's empty layer; a block that has not been written since belongs to the origin
 * @param copiedAddress all the blocks below it have been copied
 * @param uncopiedBytes an upper bound on the backup's data from {@code copiedAddress} on; 0 for a drill, and if the clone was created before 0.3.0
 */
public record CloneOrigin(
        @Stored("groupName") String groupName,
        @Stored("backupId") String backupId,
        @Stored("requestId") String requestId,
        @Stored("layout") Layout layout,
        @Stored("baseLayerId") long baseLayerId,
        @Stored("copiedAddress") long copiedAddress,
        @Stored("uncopiedBytes") long uncopiedBytes) {
    CloneOrigin withCopiedAddress(long address, long copiedBytes) {
        return new CloneOrigin(
                groupName, backupId, requestId, layout, baseLayerId, address, Math.max(0, uncopiedBytes - copiedBytes));
    }

    /** The size is 0 for a disk that was added to the clone. */
    public Attachment attachDisk(int diskNumber) {
        DiskSpec disk = diskNumber < layout.diskNames().size()
                ? layout.findDisk(layout.diskNames().get(diskNumber))
                : null;
        return new Attachment(diskNumber, disk == null ? 0 : disk.sizeBytes(), 0, backupId);
    }
}
