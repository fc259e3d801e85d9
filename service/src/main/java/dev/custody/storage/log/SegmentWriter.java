package dev.custody.storage.log;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Writes and syncs batches of log records. One background job at a time uses it. */
final class SegmentWriter {
    /** Only a batch this small gains more from {@link #padSegment} than the padding costs. */
    private static final int MAX_PADDED_BATCH_BYTES = 16 << 10;

    /** Under load, small batches alternate with large ones, which would overwrite the padding at once. */
    private static final int MIN_SMALL_BATCH_COUNT = 32;

    /** For less data, a copy into the buffer costs less than a system call. */
    private static final int MIN_UNCOPIED_BYTES = 64 << 10;

    record PlacedRecord(LogRecord record, long segmentNumber, int position) {}

    /** Obsolete segments. Overwriting one needs no block allocation, which makes each sync cheaper. */
    private final Queue<String> spareSegments = new ConcurrentLinkedQueue<>();

    private final Volume volume;
    private final long salt;
    private final ByteBuffer buffer;
    private final PageAppender appender;
    private final int paddingBytes;
    private String fileName = "";
    private long fileLength;
    private long smallBatchCount;
    private int bufferPosition;

    SegmentWriter(Volume volume, long salt, ByteBuffer buffer, int paddingBytes) {
        this.paddingBytes = paddingBytes;
        this.buffer = buffer;
        this.volume = volume;
        this.salt = salt;
        appender = new PageAppender(volume);
    }

    /** A segment is durable before the next one is created, so only the last can have a torn tail. */
    void writeDurably(List<PlacedRecord> records) {
        int firstIndex = 0;
        for (int endIndex = 1; endIndex <= records.size(); endIndex++) {
            if (endIndex == records.size()
                    || records.get(endIndex).segmentNumber()
                            != records.get(firstIndex).segmentNumber()) {
                writeToSegment(records.subList(firstIndex, endIndex));
                firstIndex = endIndex;
            }
        }
    }

    /** Ends a recovered segment at {@code position}, over its torn tail. The bytes before it are durable. */
    void endRecoveredSegment(long segmentNumber, int position) {
        writeAndSync(List.of(
                new PlacedRecord(LogRecord.createMarker(LogRecord.Type.END_OF_SEGMENT), segmentNumber, position)));
    }

    /** Offers obsolete segments for reuse, and returns those above {@code maxCount}. Safe during a job. */
    List<String> addSpareSegments(List<String> names, long maxCount) {
        spareSegments.addAll(names);
        return Stream.generate(spareSegments::poll)
                .limit(Math.max(0, spareSegments.size() - maxCount))
                .filter(Objects::nonNull)
                .toList();
    }

    private void writeToSegment(List<PlacedRecord> records) {
        boolean isNewSegment = records.getFirst().position() == FileKind.HEADER_BYTES;
        if (isNewSegment) {
            createSegment(FileKind.SEGMENT.formatName(records.getFirst().segmentNumber()));
        }
        writeAndSync(records);
        if (isNewSegment) {
            volume.syncDirectory();
        }
    }

    private void createSegment(String name) {
        String spareName = spareSegments.poll();
        if (spareName == null) {
            volume.createFile(name);
        } else {
            volume.renameFile(spareName, name);
        }
        fileLength = volume.getFileSize(name);
    }

    private void writeAndSync(List<PlacedRecord> records) {
        PlacedRecord first = records.getFirst();
        int durableBytes = first.position() == FileKind.HEADER_BYTES ? 0 : first.position();
        fileName = FileKind.SEGMENT.formatName(first.segmentNumber());
        bufferPosition = durableBytes;
        if (durableBytes == 0) {
            appendBytes(FileKind.SEGMENT.encodeHeader());
        }
        for (PlacedRecord placed : records) {
            long stamp = RecordHeader.computeStamp(salt, placed.segmentNumber(), placed.position());
            appendBytes(placed.record().createHeader(stamp, durableBytes).encode());
            appendBytes(ByteBuffer.wrap(placed.record().payload()));
            BlockBatch blocks = placed.record().blocks();
            if (blocks != null) {
                appendBlocks(blocks);
            }
        }
        flushBuffer();
        padSegment(durableBytes);
        volume.syncFiles(List.of(fileName));
    }

    /** Extends the file past a series of small batches, so that the syncs of the next ones need not write its inode too. */
    private void padSegment(int batchPosition) {
        int endPosition = bufferPosition;
        smallBatchCount = endPosition - batchPosition <= MAX_PADDED_BATCH_BYTES ? smallBatchCount + 1 : 0;
        if (endPosition > fileLength && smallBatchCount >= MIN_SMALL_BATCH_COUNT) {
            appender.writePadding(fileName, endPosition, paddingBytes);
            fileLength = (long) endPosition + paddingBytes;
        }
    }

    private void appendBlocks(BlockBatch blocks) {
        appendBytes(ByteBuffer.wrap(blocks.copyIndex()));
        try (BlockBuffer data = blocks.retainData()) {
            ByteBuffer content = data.getContent();
            if (content.isDirect() && content.remaining() >= MIN_UNCOPIED_BYTES) {
                flushBuffer();
                appender.appendBytes(fileName, bufferPosition, content);
                bufferPosition += blocks.getDataByteCount();
            } else {
                appendBytes(content);
            }
        }
    }

    private void appendBytes(ByteBuffer source) {
        while (source.hasRemaining()) {
            int length = Math.min(source.remaining(), buffer.remaining());
            buffer.put(source.slice(source.position(), length));
            source.position(source.position() + length);
            if (!buffer.hasRemaining()) {
                flushBuffer();
            }
        }
    }

    private void flushBuffer() {
        int length = buffer.position();
        appender.appendBytes(fileName, bufferPosition, buffer.flip());
        bufferPosition += length;
        buffer.clear();
    }
}
