package dev.custody.storage.log;

import static dev.custody.storage.file.Volume.UNCACHED_ALIGNMENT_BYTES;

import dev.custody.model.BlockBuffer;
import dev.custody.model.Blocks;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies records, appends them to one bulk file and syncs it, on a background thread. Nothing reads them soon, so they
 * bypass the page cache, whose allocation would cost more than all the rest of a transfer. Zeroes precede each record, so
 * that its data blocks are aligned, and are written from the buffer in which they arrived.
 */
final class BulkJob {
    private final Volume volume;
    private final BulkFiles.FileEnd fileEnd;

    BulkJob(Volume volume, BulkFiles.FileEnd fileEnd) {
        this.volume = volume;
        this.fileEnd = fileEnd;
    }

    static int alignLength(int length) {
        return Math.ceilDiv(length, UNCACHED_ALIGNMENT_BYTES) * UNCACHED_ALIGNMENT_BYTES;
    }

    /** Returns the location of each of {@code records}. */
    List<EntryLocation> writeDurably(List<LogRecord> records) {
        boolean isNewFile = fileEnd.position() == 0;
        if (isNewFile) {
            volume.createFile(fileEnd.fileName());
        }
        List<EntryLocation> locations = new ArrayList<>();
        List<ByteBuffer> parts = new ArrayList<>();
        List<BlockBuffer> retainedData = new ArrayList<>();
        int position = fileEnd.position();
        for (LogRecord record : records) {
            verifyBlocks(record);
            int headerBytes = position == 0 ? FileKind.HEADER_BYTES : 0;
            parts.add(encodePrefix(
                    record, position, alignLength(headerBytes + record.countBytes() - countDataBytes(record))));
            position += parts.getLast().remaining();
            if (record.blocks() != null) {
                retainedData.add(record.blocks().retainData());
                parts.add(retainedData.getLast().getContent());
                position += parts.getLast().remaining();
            }
            locations.add(new EntryLocation(
                    record.term(), fileEnd.fileName(), position - record.countBytes(), record.countBytes()));
        }
        volume.writeDurably(fileEnd.fileName(), fileEnd.position(), parts);
        retainedData.forEach(BlockBuffer::close);
        if (isNewFile) {
            volume.syncDirectory();
        }
        return locations;
    }

    /** Turns the placeholder at {@code location} into {@code record}, without writing its data blocks or any other record. */
    static EntryLocation replacePlaceholder(Volume volume, EntryLocation location, LogRecord record) {
        int position = location.position() - location.position() % UNCACHED_ALIGNMENT_BYTES;
        int endPosition = location.position() + location.length();
        ByteBuffer prefix = encodePrefix(record, position, endPosition - countDataBytes(record) - position);
        volume.writeDurably(location.fileName(), position, List.of(prefix));
        return new EntryLocation(
                record.term(), location.fileName(), endPosition - record.countBytes(), record.countBytes());
    }

    private static int countDataBytes(LogRecord record) {
        return record.blocks() == null ? 0 : record.blocks().getDataBlockCount() * Blocks.BLOCK_BYTES;
    }

    /** Returns the {@code prefixBytes} from {@code position} on, which end where the record's data blocks start. */
    private static ByteBuffer encodePrefix(LogRecord record, int position, int prefixBytes) {
        byte[] index = record.blocks() == null ? new byte[0] : record.blocks().copyIndex();
        int length = RecordHeader.BYTES + record.payload().length + index.length;
        ByteBuffer prefix = ByteBuffer.allocate(prefixBytes);
        if (position == 0) {
            prefix.put(FileKind.BULK.encodeHeader());
        }
        // Only recovery needs a stamp and a synced length, and it never scans this file.
        return prefix.position(prefix.capacity() - length)
                .put(record.createHeader(0, 0).encode())
                .put(record.payload())
                .put(index)
                .flip();
    }

    /** It reads only blocks that were not verified on receipt. A mismatch is a defect or a memory fault. */
    private static void verifyBlocks(LogRecord record) {
        if (record.blocks() != null && !record.blocks().hasValidChecksums()) {
            throw new IllegalStateException("groupId=%s: a block of the bulk entry with index=%d fails its checksum"
                    .formatted(record.groupId(), record.index()));
        }
    }
}
