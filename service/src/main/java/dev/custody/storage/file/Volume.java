package dev.custody.storage.file;

import dev.custody.model.BlockBuffer;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.UnreadableSectorException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/**
 * A flat directory of sparse files, usable from any thread. A crash may lose or tear any write that {@link #syncFiles}
 * has not covered, and may undo any creation, rename or deletion that {@link #syncDirectory} has not covered. Access
 * to a missing file throws {@link CorruptDataException}, a failed read {@link UnreadableSectorException}, and any other
 * failure {@code UncheckedIOException}.
 */
public interface Volume {
    /** The result of {@link #findData} when only holes follow. */
    long NO_DATA = Long.MAX_VALUE;

    /** See {@link #writeDurably}. */
    int UNCACHED_ALIGNMENT_BYTES = 4096;

    /** Returns the file names in sorted order. */
    List<String> listFiles();

    /** Creates an empty file, which must not exist. */
    void createFile(String name);

    /** Atomically replaces {@code targetName}, if it exists. */
    void renameFile(String sourceName, String targetName);

    /** Does nothing if the file is missing. */
    void deleteFile(String name);

    long getFileSize(String name);

    /** Frees the bytes from {@code sizeBytes} on. It does nothing to a file that is not longer. */
    void truncateFile(String name, long sizeBytes);

    /** Fills {@code target}. Bytes beyond the end of the file read as zero. */
    void read(String name, long position, ByteBuffer target);

    /** Like {@link #read}, but from the device and not from the page cache, where the file system allows that. */
    void readUncached(String name, long position, ByteBuffer target);

    /**
     * Fills {@code target}, whose position is then unspecified, unless that might wait for the disk. It may return false
     * for any reason, and does so in place of every failure.
     */
    boolean readIfCached(String name, long position, ByteBuffer target);

    /** Returns a buffer with unspecified content, of up to {@link BlockBuffer#MAX_POOLED_BYTES}, that suits a long read. */
    default BlockBuffer allocateBuffer(int byteCount) {
        return BlockBuffer.wrapUnpooled(ByteBuffer.allocate(byteCount));
    }

    /** Blocks before a start repeats a failed read. Returns false, at once, when the start has waited long enough. */
    default boolean waitForReadRetry() {
        return false;
    }

    /** Announces a read, without waiting for it. */
    void prefetch(String name, long position, long length);

    /**
     * Writes all of {@code source}.
     *
     * @throws UnreadableSectorException if it covers only a part of an unreadable page, which Linux must read first
     */
    void write(String name, long position, ByteBuffer source);

    /**
     * Writes {@code sources} consecutively and syncs the file, bypassing the page cache where it can. {@code position}, each
     * length and the address of each native source are multiples of {@link #UNCACHED_ALIGNMENT_BYTES}.
     */
    default void writeDurably(String name, long position, List<ByteBuffer> sources) {
        for (ByteBuffer source : sources) {
            write(name, position, source.duplicate());
            position += source.remaining();
        }
        syncFiles(List.of(name));
        releaseFiles(List.of(name));
    }

    /** Makes a range read as zero and frees its space, without changing the file's size. */
    void punchHole(String name, long position, long length);

    /** Returns the lowest position from {@code position} on that may hold a nonzero byte, or {@link #NO_DATA}. */
    long findData(String name, long position);

    void syncFiles(Collection<String> names);

    /**
     * Closes synced files until their next use. ext4 preallocates up to 8 MiB around each write into a hole, and keeps
     * that while the file is open. Without a journal, a sync fails with ENOSPC once no other space is left.
     */
    void releaseFiles(Collection<String> names);

    void syncDirectory();

    long getFreeBytes();

    long getCapacityBytes();

    default ByteBuffer readBytes(String name, long position, int length) {
        ByteBuffer target = ByteBuffer.allocate(length);
        read(name, position, target);
        return target.clear();
    }

    /** Like {@link #read}, but fills what it cannot read with zeroes. A reused buffer's content could pass a checksum. */
    default void readIfPresent(String name, long position, ByteBuffer target) {
        try {
            read(name, position, target);
        } catch (CorruptDataException _) {
            target.put(new byte[target.remaining()]);
        }
    }

    /** Throws {@link UnreadableSectorException} if a {@link #write} of this range would need an unreadable page. */
    default void checkPartialPages(String name, long position, int length) {
        for (long edgePosition : new long[] {position, position + length}) {
            int offset = (int) (edgePosition % UNCACHED_ALIGNMENT_BYTES);
            if (offset > 0) {
                readBytes(name, edgePosition - offset, UNCACHED_ALIGNMENT_BYTES);
            }
        }
    }

    default ByteBuffer readFile(String name) {
        return readBytes(name, 0, Math.toIntExact(getFileSize(name)));
    }
}
