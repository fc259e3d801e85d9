package dev.custody.storage.log;

import static dev.custody.storage.file.Volume.UNCACHED_ALIGNMENT_BYTES;

import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes and syncs the records that {@link BulkFiles} has placed. Nothing reads them soon, so they bypass the page cache,
 * whose allocation would cost more than all the rest of a transfer. One background job at a time uses it.
 */
final class BulkWriter {
    private static final int MAX_BUFFER_BYTES = 8 << 20;

    record PlacedRecord(LogRecord record, EntryLocation location) {}

    private final StorageContext context;
    private @Nullable ByteBuffer sharedBuffer;

    BulkWriter(StorageContext context) {
        this.context = context;
    }

    /** Returns where the next record starts, if the previous one ends at {@code endPosition}. */
    static int alignPosition(int endPosition) {
        return Math.ceilDiv(endPosition, UNCACHED_ALIGNMENT_BYTES) * UNCACHED_ALIGNMENT_BYTES;
    }

    void writeDurably(List<PlacedRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        OutputFiles output = new OutputFiles(context);
        records.stream()
                .collect(Collectors.groupingBy(
                        placed -> placed.location().fileName(), LinkedHashMap::new, Collectors.toList()))
                .forEach((name, fileRecords) -> new Appender(output, name, getBuffer()).writeRecords(fileRecords));
        OutputFiles.syncAll(context.volume(), List.of(output));
    }

    /** Most shards never need the buffer. */
    private ByteBuffer getBuffer() {
        if (sharedBuffer == null) {
            int capacity = Math.min(context.options().segmentBytes(), MAX_BUFFER_BYTES);
            sharedBuffer = ByteBuffer.allocateDirect(capacity + UNCACHED_ALIGNMENT_BYTES)
                    .alignedSlice(UNCACHED_ALIGNMENT_BYTES);
        }
        return sharedBuffer;
    }

    /** Appends consecutive records to one file. */
    private static final class Appender {
        private final OutputFiles output;
        private final String fileName;
        private final ByteBuffer buffer;
        private int bufferPosition;

        Appender(OutputFiles output, String fileName, ByteBuffer buffer) {
            this.output = output;
            this.fileName = fileName;
            this.buffer = buffer;
        }

        void writeRecords(List<PlacedRecord> records) {
            int firstPosition = records.getFirst().location().position();
            if (firstPosition == FileKind.HEADER_BYTES) {
                output.createFile(fileName);
                appendBytes(FileKind.BULK.encodeHeader());
            } else {
                bufferPosition = firstPosition;
            }
            for (PlacedRecord placed : records) {
                // Only recovery needs a stamp and a synced length, and it never scans this file.
                appendBytes(placed.record().createHeader(0, 0).encode());
                appendBytes(ByteBuffer.wrap(placed.record().payload()));
                appendBytes(ByteBuffer.wrap(placed.record().blocks()));
                appendBytes(ByteBuffer.allocate(alignPosition(buffer.position()) - buffer.position()));
            }
            flushBuffer();
        }

        private void appendBytes(ByteBuffer source) {
            while (source.hasRemaining()) {
                if (!buffer.hasRemaining()) {
                    flushBuffer();
                }
                int length = Math.min(source.remaining(), buffer.remaining());
                buffer.put(source.slice(source.position(), length));
                source.position(source.position() + length);
            }
        }

        private void flushBuffer() {
            int length = buffer.position();
            output.writeUncached(fileName, bufferPosition, buffer.flip());
            bufferPosition += length;
            buffer.clear();
        }
    }
}
