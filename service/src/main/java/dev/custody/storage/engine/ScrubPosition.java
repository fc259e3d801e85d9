package dev.custody.storage.engine;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/**
 * Where the scrub continues after a restart. Its file is overwritten in place, which needs no free space.
 *
 * @param passEndMillis the wall-clock time at which the last pass ended or the store was created; 0 during a pass
 * @param groupId the pass has covered the groups with lower IDs, and this one below {@code address}
 */
record ScrubPosition(long passEndMillis, UUID groupId, long address) {
    static final String FILE_NAME = "scrub";
    private static final int BYTES = 4 * Long.BYTES + Integer.BYTES;
    private static final UUID LOWEST_GROUP_ID = new UUID(Long.MIN_VALUE, Long.MIN_VALUE);

    static ScrubPosition createBetweenPasses(long passEndMillis) {
        return new ScrubPosition(passEndMillis, LOWEST_GROUP_ID, 0);
    }

    /** A damaged file makes a pass due at once. The caller syncs the directory. */
    static ScrubPosition readOrCreate(Volume volume, long nowMillis) {
        if (!volume.listFiles().contains(FILE_NAME)) {
            volume.createFile(FILE_NAME);
            return createBetweenPasses(nowMillis).writeDurably(volume);
        }
        ByteBuffer content = ByteBuffer.allocate(BYTES);
        volume.readIfPresent(FILE_NAME, 0, content);
        return Checksums.endsWithChecksum(content.clear())
                ? new ScrubPosition(
                        content.getLong(), new UUID(content.getLong(), content.getLong()), content.getLong())
                : createBetweenPasses(0).writeDurably(volume);
    }

    /** Reads the file, which always exists, past the page cache. Returns false if the device answers with an error. */
    static boolean readFromDevice(Volume volume) {
        try {
            volume.readUncached(FILE_NAME, 0, ByteBuffer.allocate(BYTES));
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    ScrubPosition writeDurably(Volume volume) {
        ByteBuffer content = ByteBuffer.allocate(BYTES)
                .putLong(passEndMillis)
                .putLong(groupId.getMostSignificantBits())
                .putLong(groupId.getLeastSignificantBits())
                .putLong(address);
        // A whole page replaces an unreadable sector.
        ByteBuffer page = ByteBuffer.allocate(Volume.UNCACHED_ALIGNMENT_BYTES).put(Checksums.appendChecksum(content));
        volume.write(FILE_NAME, 0, page.clear());
        volume.syncFiles(List.of(FILE_NAME));
        return this;
    }
}
