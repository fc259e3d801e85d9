package dev.custody.storage.file;

import static dev.custody.storage.file.Volume.UNCACHED_ALIGNMENT_BYTES;

import dev.custody.storage.UnreadableSectorException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The content of a file that a start needs, with zeroes in place of the pages that the device cannot read. */
public final class PagedContent {
    private final Volume volume;
    private final String fileName;
    private final ByteBuffer bytes;
    private final BitSet unreadablePages = new BitSet();

    /** Blocks while {@link Volume#waitForReadRetry} does. */
    public PagedContent(Volume volume, String fileName) {
        this.volume = volume;
        this.fileName = fileName;
        bytes = ByteBuffer.allocate(Math.toIntExact(volume.getFileSize(fileName)));
        try {
            volume.read(fileName, 0, bytes.duplicate());
        } catch (UnreadableSectorException _) {
            unreadablePages.set(0, Math.ceilDiv(bytes.limit(), UNCACHED_ALIGNMENT_BYTES));
            do {
                IntStream.of(unreadablePages.stream().toArray()).forEach(this::readPage);
            } while (!unreadablePages.isEmpty() && volume.waitForReadRetry());
        }
    }

    public ByteBuffer getBytes() {
        return bytes;
    }

    public boolean isReadable(int startPosition, int endPosition) {
        int pageIndex = unreadablePages.nextSetBit(startPosition / UNCACHED_ALIGNMENT_BYTES);
        return pageIndex < 0 || (long) pageIndex * UNCACHED_ALIGNMENT_BYTES >= endPosition;
    }

    /** Writes the readable bytes of a range to the file again. */
    public void rewriteRange(int startPosition, int endPosition) {
        for (int position = startPosition; position < endPosition; ) {
            int pageIndex = unreadablePages.nextSetBit(position / UNCACHED_ALIGNMENT_BYTES);
            int limit = pageIndex < 0 ? endPosition : Math.min(endPosition, pageIndex * UNCACHED_ALIGNMENT_BYTES);
            if (position < limit) {
                volume.write(fileName, position, bytes.slice(position, limit - position));
            }
            position = pageIndex < 0 ? endPosition : (pageIndex + 1) * UNCACHED_ALIGNMENT_BYTES;
        }
    }

    private void readPage(int pageIndex) {
        int position = pageIndex * UNCACHED_ALIGNMENT_BYTES;
        int length = Math.min(UNCACHED_ALIGNMENT_BYTES, bytes.limit() - position);
        try {
            // The page cache reads many pages as one unit, which then fails as a whole.
            volume.readUncached(fileName, position, bytes.slice(position, length));
            unreadablePages.clear(pageIndex);
        } catch (UnreadableSectorException _) {
            bytes.put(position, new byte[length]);
        }
    }
}
