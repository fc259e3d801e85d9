package dev.custody.storage.log;

import static dev.custody.storage.file.Volume.UNCACHED_ALIGNMENT_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies records, appends them to one bulk file and syncs it, on a background thread. Nothing reads them soon, so they
 * bypass the page cache, whose allocation would cost more than all the rest of a transfer.
 */
final class BulkJob {
    private final StorageContext context;
    private final OutputFiles output;
    private final String fileName;
    private final ByteBuffer buffer;
    private int bufferPosition;

    BulkJob(StorageContext context, BulkFiles.FileEnd fileEnd, ByteBuffer buffer) {
        this.context = context;
        this.buffer = buffer;
        output = new OutputFiles(context);
        fileName = fileEnd.fileName();
        bufferPosition = fileEnd.position();
    }

    /** Returns where the next record starts, if the previous one ends at {@code endPosition}. */
    static int alignPosition(int endPosition) {
        return Math.ceilDiv(endPosition, UNCACHED_ALIGNMENT_BYTES) * UNCACHED_ALIGNMENT_BYTES;
    }

    /** Returns the location of each of {@code records}. */
    List<EntryLocation> writeDurably(List<LogRecord> records) {
        if (bufferPosition == 0) {
            output.createFile(fileName);
            appendBytes(FileKind.BULK.encodeHeader());
        }
        List<EntryLocation> locations = new ArrayList<>();
        for (LogRecord record : records) {
            verifyBlocks(record);
            locations.add(new EntryLocation(
                    record.term(), fileName, bufferPosition + buffer.position(), record.countBytes()));
            // Only recovery needs a stamp and a synced length, and it never scans this file.
            appendBytes(record.createHeader(0, 0).encode());
            appendBytes(ByteBuffer.wrap(record.payload()));
            appendBytes(ByteBuffer.wrap(record.blocks()));
            appendBytes(ByteBuffer.allocate(alignPosition(buffer.position()) - buffer.position()));
        }
        flushBuffer();
        OutputFiles.syncAll(context.volume(), List.of(output));
        return locations;
    }

    /** The source verified the blocks and each frame has a checksum, so a mismatch is a defect or a memory fault. */
    private static void verifyBlocks(LogRecord record) {
        if (record.blocks().length > 0 && !BlockBatch.wrap(record.blocks()).hasValidChecksums()) {
            throw new IllegalStateException("groupId=%s: a block of the bulk entry with index=%d fails its checksum"
                    .formatted(record.groupId(), record.index()));
        }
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
