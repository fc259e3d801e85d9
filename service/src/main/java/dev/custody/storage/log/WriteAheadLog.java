package dev.custody.storage.log;

import dev.custody.model.BlockBatch;
import dev.custody.storage.Backlog;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The segmented log that all groups of a shard share. Records get their positions on the event loop. One background
 * job at a time writes and syncs all those that have accumulated. Bulk data is written by other jobs.
 */
public final class WriteAheadLog {
    private static final int MAX_BUFFER_BYTES = 256 << 10;

    /** The spare segments suffice for a whole log, because a new file needs new blocks and new pages in the cache. */
    private static final int SPARE_CHECKPOINT_COUNT = 6;

    /** After a long log, the spare segments stay until the whole node has been idle for this many checkpoint intervals. */
    private static final int SPARE_INTERVAL_COUNT = 4;

    private record SyncRequest(long endOffset, Runnable callback) {}

    private final StorageContext context;
    private final WriteActivity activity;
    private final SegmentWriter writer;
    private final BulkFiles bulkFiles;
    private final BulkWriter bulkWriter;
    private final BulkWriter payloadWriter;
    private final FileRegistry.Hold segments;
    private final Queue<SyncRequest> syncRequests = new ArrayDeque<>();
    private List<SegmentWriter.PlacedRecord> pendingRecords = new ArrayList<>();
    private long segmentNumber;
    private String segmentName = "";

    /** The length of the current segment; 0 until it has a record. */
    private int segmentLength;

    private long endOffset;
    private long costOffset;
    private long durableOffset;
    private long checkpointedSegmentNumber;
    private long checkpointedOffset;
    private long lastAppendMillis;
    private long lastWriteMillis;
    private long lastLongIdleOffset;
    private long batchStartMillis;
    private long lastBatchMillis;
    private boolean isBatchRunning;
    private boolean flushInProgress;
    private boolean needsSyncMarker;

    public WriteAheadLog(StorageContext context, WriteActivity activity, long salt, long firstSegmentNumber) {
        this.context = context;
        this.activity = activity;
        // The JDK would copy a heap buffer once more.
        ByteBuffer buffer = ByteBuffer.allocateDirect(Math.min(context.options().segmentBytes(), MAX_BUFFER_BYTES));
        writer = new SegmentWriter(
                context.volume(), salt, buffer, context.options().computePaddingBytes());
        bulkFiles = new BulkFiles(context);
        bulkWriter = new BulkWriter(context, bulkFiles);
        payloadWriter = new BulkWriter(context, bulkFiles);
        segments = context.files().holdFiles(List.of());
        segmentNumber = firstSegmentNumber;
        checkpointedSegmentNumber = firstSegmentNumber;
        lastAppendMillis = context.loop().getMonotonicMillis();
        lastWriteMillis = lastAppendMillis;
    }

    /** Takes over the next existing segment, which recovery has replayed and ended. */
    public void adoptSegment(long byteCount) {
        segments.addFiles(List.of(FileKind.SEGMENT.formatName(segmentNumber++)));
        endOffset += byteCount;
        costOffset += byteCount;
        durableOffset = endOffset;
    }

    /** Takes over a bulk record to which the segment being replayed refers. */
    public void adoptBulkRecord(EntryLocation location) {
        bulkFiles.holdRecord(location, location.length(), segmentNumber);
    }

    /**
     * Makes {@code record} durable in a bulk file, and then passes its location to {@code onWritten}, which logs the
     * reference and returns whether it did. The record counts towards a checkpoint, but not in any offset.
     *
     * @param payloadLocation where {@link #writePayload} has stored the record's blocks, if it has
     */
    public void writeBulkRecord(
            LogRecord record, @Nullable EntryLocation payloadLocation, Predicate<EntryLocation> onWritten) {
        if (payloadLocation != null && record.countBytes() > payloadLocation.length()) {
            // The command exceeds the space reserved for it, so the blocks are written again.
            discardPayload(payloadLocation);
            payloadLocation = null;
        }
        activity.recordBulkTransfer(context.loop().getMonotonicMillis());
        bulkWriter.submitRecord(record, payloadLocation, location -> {
            if (onWritten.test(location)) {
                bulkFiles.holdRecord(location, record.computeWeight(), segmentNumber);
            }
            bulkFiles.completeRecord(location);
        });
    }

    /** Makes {@code blocks} durable in a bulk file, which is held until {@link #writeBulkRecord} or {@link #discardPayload}. */
    public void writePayload(UUID groupId, BlockBatch blocks, Consumer<EntryLocation> onDurable) {
        activity.recordBulkTransfer(context.loop().getMonotonicMillis());
        payloadWriter.submitRecord(LogRecord.createPlaceholder(groupId, blocks), null, onDurable);
    }

    public void discardPayload(EntryLocation location) {
        bulkFiles.completeRecord(location);
    }

    public boolean hasPendingBulkWrites(UUID groupId) {
        return bulkWriter.hasPendingWrites(groupId);
    }

    /** Runs {@code action}, possibly inside this call, in order with the callbacks of the group's bulk records. */
    public void runAfterBulkWrites(UUID groupId, Runnable action) {
        bulkWriter.runAfterWrites(groupId, action);
    }

    public void runAfterAllBulkWrites(Runnable action) {
        bulkWriter.runAfterAllWrites(action);
    }

    public EntryLocation append(LogRecord record) {
        if (segmentLength >= context.options().segmentBytes()) {
            rollSegment();
        }
        if (segmentLength == 0) {
            segmentName = FileKind.SEGMENT.formatName(segmentNumber);
            segments.addFiles(List.of(segmentName));
            segmentLength = FileKind.HEADER_BYTES;
        }
        EntryLocation location = new EntryLocation(record.term(), segmentName, segmentLength, record.countBytes());
        queueRecord(record);
        needsSyncMarker = true;
        lastAppendMillis = context.loop().getMonotonicMillis();
        boolean isWrite = record.blocks() != null || record.type() == LogRecord.Type.STAGE_COPY;
        if (isWrite) {
            lastWriteMillis = lastAppendMillis;
        }
        activity.recordAppend(lastAppendMillis, isWrite);
        return location;
    }

    /** Ends the current segment, and returns the number of the one that receives the next record. */
    public long rollSegment() {
        if (segmentLength > 0) {
            queueRecord(LogRecord.createMarker(LogRecord.Type.END_OF_SEGMENT));
            segmentNumber++;
            segmentLength = 0;
            needsSyncMarker = false;
        }
        return segmentNumber;
    }

    /** Lets recovery tell damage in the newest records from a torn write, even if no other record follows them. */
    public void appendSyncMarkerIfIdle() {
        if (needsSyncMarker && durableOffset == endOffset) {
            queueRecord(LogRecord.createMarker(LogRecord.Type.SYNC_MARKER));
            needsSyncMarker = false;
        }
    }

    public void appendSyncMarker() {
        append(LogRecord.createMarker(LogRecord.Type.SYNC_MARKER));
    }

    /** See {@link dev.custody.storage.ShardStore#measureSyncMillis}. */
    public long measureSyncMillis() {
        return Math.max(lastBatchMillis, isBatchRunning ? context.loop().getMonotonicMillis() - batchStartMillis : 0);
    }

    /** Waits for the records appended so far, and for no bulk write. */
    public void sync(Runnable callback) {
        syncRequests.add(new SyncRequest(endOffset, callback));
        scheduleFlush();
    }

    /** Records that recovery no longer replays the log before {@code firstSegmentNumber}, which starts at {@code offset}. */
    public void recordCheckpoint(long firstSegmentNumber, long offset) {
        checkpointedSegmentNumber = firstSegmentNumber;
        checkpointedOffset = offset;
        bulkFiles.releaseFiles(firstSegmentNumber);
        recycleSegments(1);
    }

    /**
     * Recycles the obsolete segments, and limits the spare ones to what the log is likely to need again.
     *
     * @param headroom see {@link SpaceMonitor#computeHeadroom}; the log itself shrinks in the same proportion
     * @param isIdle whether nothing was appended since the previous call
     */
    public void adjustSpareSegments(double headroom, boolean isIdle) {
        StorageOptions options = context.options();
        long longIdleMillis =
                SPARE_INTERVAL_COUNT * options.checkpointInterval().toMillis();
        if (activity.hasNoWriteSince(context.loop().getMonotonicMillis() - longIdleMillis)) {
            lastLongIdleOffset = endOffset;
        }
        boolean isLogShort = endOffset - lastLongIdleOffset < options.checkpointBytes();
        recycleSegments(isIdle && isLogShort ? 0 : headroom);
    }

    public long countUncheckpointedBytes() {
        return endOffset - checkpointedOffset + bulkFiles.getHeldBytes();
    }

    /** Returns the time since the last record of a group. */
    public long getIdleMillis() {
        return context.loop().getMonotonicMillis() - lastAppendMillis;
    }

    /** See {@link WriteActivity#hasNoWriteSince}. The opening of the store counts as a write. */
    public boolean hasNoWriteSince(long millis) {
        return lastWriteMillis <= millis && activity.hasNoWriteSince(millis);
    }

    /** Returns the weighted bytes recovered and appended since the store was opened. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Like {@link #getEndOffset}, but each record counts as its {@link Backlog#estimateFoldCostBytes cost}. */
    public long getCostOffset() {
        return costOffset;
    }

    long getDurableOffset() {
        return durableOffset;
    }

    /** Offers the checkpointed segments to which nothing refers for reuse, up to {@code spareFraction} of the maximum. */
    private void recycleSegments(double spareFraction) {
        FileRegistry files = context.files();
        List<String> names = segments.takeFiles(
                name -> FileKind.parseNumber(name) < checkpointedSegmentNumber && files.hasSingleHolder(name));
        StorageOptions options = context.options();
        long maxSpareCount = (long) (spareFraction
                * SPARE_CHECKPOINT_COUNT
                * Math.ceilDiv(options.checkpointBytes(), options.segmentBytes()));
        context.reads().runAfterPendingReads(() -> files.discardFiles(writer.addSpareSegments(names, maxSpareCount)));
    }

    private void queueRecord(LogRecord record) {
        pendingRecords.add(new SegmentWriter.PlacedRecord(record, segmentNumber, segmentLength));
        segmentLength = Math.addExact(segmentLength, record.countBytes());
        endOffset += record.computeWeight();
        BlockBatch blocks = record.blocks();
        costOffset +=
                Backlog.estimateFoldCostBytes(record.computeWeight(), blocks == null ? 0 : blocks.getExtentCount());
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!flushInProgress) {
            flushInProgress = true;
            context.loop().execute(this::flush);
        }
    }

    /** Starts the next batch before it runs the callbacks of the previous one, so that the two overlap. */
    private void flush() {
        if (pendingRecords.isEmpty()) {
            flushInProgress = false;
        } else {
            writePendingRecords();
        }
        for (int count = syncRequests.size();
                count > 0 && syncRequests.element().endOffset() <= durableOffset;
                count--) {
            syncRequests.remove().callback().run();
        }
    }

    private void writePendingRecords() {
        List<SegmentWriter.PlacedRecord> batch = pendingRecords;
        long batchEndOffset = endOffset;
        batchStartMillis = context.loop().getMonotonicMillis();
        isBatchRunning = true;
        pendingRecords = new ArrayList<>();
        context.loop()
                .runInBackground(
                        () -> {
                            writer.writeDurably(batch);
                            return batchEndOffset;
                        },
                        offset -> {
                            lastBatchMillis = context.loop().getMonotonicMillis() - batchStartMillis;
                            isBatchRunning = false;
                            durableOffset = offset;
                            flush();
                        });
    }
}
