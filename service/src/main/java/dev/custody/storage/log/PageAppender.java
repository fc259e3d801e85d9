package dev.custody.storage.log;

import static dev.custody.storage.file.Volume.UNCACHED_ALIGNMENT_BYTES;

import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;

/**
 * Appends to a log segment, which may be a reused file with unreadable sectors. Only a write of a whole page replaces such a
 * sector, so this keeps the bytes that precede the next write in its page.
 */
final class PageAppender {
    private final Volume volume;
    private final byte[] lastPage = new byte[UNCACHED_ALIGNMENT_BYTES];

    /** {@link #lastPage} is valid from the start of this position's page up to this position. */
    private int knownEndPosition;

    PageAppender(Volume volume) {
        this.volume = volume;
    }

    /** Writes all of {@code source}. The bytes of the file that follow it may be replaced with zeroes. */
    void appendBytes(String fileName, int position, ByteBuffer source) {
        ByteBuffer content = source.slice();
        writeBytes(fileName, position, source);
        int endPosition = position + content.limit();
        int endOffset = endPosition % UNCACHED_ALIGNMENT_BYTES;
        int copiedLength = Math.min(endOffset, content.limit());
        content.get(content.limit() - copiedLength, lastPage, endOffset - copiedLength, copiedLength);
        knownEndPosition = isPrefixKnown(position) || copiedLength == endOffset ? endPosition : 0;
    }

    /** Writes zeroes, which the next {@link #appendBytes} overwrites. */
    void writePadding(String fileName, int position, int length) {
        writeBytes(fileName, position, ByteBuffer.allocate(length));
    }

    private void writeBytes(String fileName, int position, ByteBuffer source) {
        ByteBuffer content = source.slice();
        try {
            volume.write(fileName, position, source);
        } catch (UnreadableSectorException exception) {
            if (!isPrefixKnown(position)) {
                throw exception;
            }
            int prefixLength = position % UNCACHED_ALIGNMENT_BYTES;
            ByteBuffer pages = ByteBuffer.allocate(BulkJob.alignLength(prefixLength + content.limit()));
            pages.put(lastPage, 0, prefixLength).put(content);
            volume.write(fileName, position - prefixLength, pages.clear());
        }
    }

    private boolean isPrefixKnown(int position) {
        return position % UNCACHED_ALIGNMENT_BYTES == 0 || position == knownEndPosition;
    }
}
