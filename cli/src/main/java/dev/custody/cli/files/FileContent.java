package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import dev.custody.cli.files.FileLister.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** The bytes that extents select from an image. Holes, and offsets beyond the image's end, read as zeroes. */
final class FileContent {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long HOLE = -1;

    private final FileChannel image;
    private final NavigableMap<Long, Extent> extentsByOffset = new TreeMap<>();

    FileContent(FileChannel image, List<Extent> extents) {
        this.image = image;
        extents.forEach(extent -> extentsByOffset.put(extent.fileOffset(), extent));
    }

    /**
     * Compares the first {@code sizeBytes}. Data at the same offset of both images is read only within {@code changes}.
     *
     * @param imageOffset the offset of both images on the disk that {@code changes} describes
     */
    boolean differsFrom(FileContent other, long sizeBytes, ChangedRanges changes, long imageOffset) throws IOException {
        var boundaries = new TreeSet<>(List.of(sizeBytes));
        for (FileContent content : List.of(this, other)) {
            content.extentsByOffset.forEach(
                    (offset, extent) -> boundaries.addAll(List.of(offset, offset + extent.lengthBytes())));
        }
        long startOffset = 0;
        for (long endOffset : boundaries.subSet(0L, false, sizeBytes, true)) {
            long position = findPosition(startOffset);
            long length = endOffset - startOffset;
            if (position != other.findPosition(startOffset)) {
                if (differsWithin(other, startOffset, length)) {
                    return true;
                }
            } else if (position != HOLE) {
                for (Range range : changes.listWithin(imageOffset + position, length)) {
                    long fileOffset = startOffset + range.offsetBytes() - imageOffset - position;
                    if (differsWithin(other, fileOffset, range.lengthBytes())) {
                        return true;
                    }
                }
            }
            startOffset = endOffset;
        }
        return false;
    }

    /** The range must not cross the boundary of an extent of either file. */
    boolean differsWithin(FileContent other, long offset, long length) throws IOException {
        for (long doneBytes = 0; doneBytes < length; doneBytes += CHUNK_BYTES) {
            int chunkBytes = (int) Math.min(CHUNK_BYTES, length - doneBytes);
            if (!Arrays.equals(
                    readChunk(offset + doneBytes, chunkBytes), other.readChunk(offset + doneBytes, chunkBytes))) {
                return true;
            }
        }
        return false;
    }

    /** The range must not cross the boundary of an extent. */
    byte[] readChunk(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        long position = findPosition(offset);
        for (boolean hasData = position != HOLE; hasData && buffer.hasRemaining(); ) {
            hasData = image.read(buffer, position + buffer.position()) >= 0;
        }
        return bytes;
    }

    private long findPosition(long offset) {
        var entry = extentsByOffset.floorEntry(offset);
        return entry == null || offset - entry.getKey() >= entry.getValue().lengthBytes()
                ? HOLE
                : entry.getValue().volumeOffset() + offset - entry.getKey();
    }
}
