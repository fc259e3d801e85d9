package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Streams the allocated ranges of one disk, or its changes since an earlier backup. The next batches are read while the current one is sent. */
final class DiskStreamer {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(25);
    private static final int READ_AHEAD_COUNT = 8;

    /** The batches that are read ahead and the one being sent, of about 1 MiB each. */
    private static final long READ_AHEAD_MEMORY_BYTES = (READ_AHEAD_COUNT + 1L) << 20;

    private final GroupCalls calls;
    private final String groupName;
    private final Attachment attachment;
    private final @Nullable String sinceBackupId;
    private final boolean skipsLostBlocks;
    private final Map<Long, CompletableFuture<GroupReply.AllocatedData>> reads = new HashMap<>();

    /** Unless {@code skipsLostBlocks}, the stream ends with an error at the first lost block. */
    DiskStreamer(
            GroupCalls calls,
            String groupName,
            Attachment attachment,
            @Nullable String sinceBackupId,
            boolean skipsLostBlocks) {
        RequestMemory.reserveOutput(READ_AHEAD_MEMORY_BYTES);
        this.calls = calls;
        this.groupName = groupName;
        this.attachment = attachment;
        this.sinceBackupId = sinceBackupId;
        this.skipsLostBlocks = skipsLostBlocks;
    }

    /** Repeats {@code claim} while it runs. Returns false if the stream has ended with an error frame. */
    boolean writeContent(long startOffset, OutputStream output, GroupRequest.ListAllocation claim) throws IOException {
        SparseStreamWriter writer = new SparseStreamWriter(output, attachment.sizeBytes());
        Runnable endRetention = calls.repeatCall(groupName, claim, Attachment.BACKUP_RENEWAL_INTERVAL);
        try {
            long offset = startOffset == attachment.sizeBytes()
                    ? startOffset
                    : startOffset - startOffset % Blocks.BLOCK_BYTES;
            startRead(offset);
            while (offset < attachment.sizeBytes()) {
                GroupReply.AllocatedData batch = GroupCalls.awaitReply(groupName, requireNonNull(reads.remove(offset)));
                checkBatch(batch);
                readAhead(offset, batch);
                writeBatch(batch, Math.max(offset, startOffset), writer);
                offset = batch.endOffset();
            }
            writer.writeEnd();
            return true;
        } catch (ApiException exception) {
            // The HTTP status has already been sent.
            writer.writeError(String.valueOf(exception.getMessage()));
            return false;
        } finally {
            endRetention.run();
        }
    }

    /** A batch without holes predicts where the next ones start. The reads of a wrong prediction are discarded. */
    private void readAhead(long offset, GroupReply.AllocatedData batch) {
        long batchBytes = batch.endOffset() - offset;
        boolean dense = (long) batch.blocks().getDataBlockCount() * Blocks.BLOCK_BYTES == batchBytes;
        List<Long> nextOffsets = LongStream.range(0, dense ? READ_AHEAD_COUNT : 1)
                .mapToObj(batchIndex -> batch.endOffset() + batchIndex * batchBytes)
                .toList();
        reads.keySet().retainAll(nextOffsets);
        nextOffsets.forEach(this::startRead);
    }

    private void startRead(long offset) {
        if (offset < attachment.sizeBytes() && !reads.containsKey(offset)) {
            reads.put(
                    offset,
                    calls.startCall(
                            groupName,
                            new GroupRequest.ReadAllocated(attachment, offset, false, sinceBackupId),
                            READ_TIMEOUT));
        }
    }

    private void checkBatch(GroupReply.AllocatedData batch) {
        if (batch.error() != null || !batch.blocks().hasValidChecksums()) {
            throw new ApiException(
                    ApiError.Code.INTERNAL_ERROR,
                    "backup \"%s\" cannot be read: %s"
                            .formatted(
                                    attachment.backupId(), requireNonNullElse(batch.error(), DiskError.CORRUPT_DATA)));
        }
    }

    private void writeBatch(GroupReply.AllocatedData batch, long startOffset, SparseStreamWriter writer)
            throws IOException {
        BlockBatch blocks = batch.blocks();
        int dataBlockIndex = 0;
        long gapOffset = startOffset;
        for (Extent extent : blocks.listExtents()) {
            long extentOffset = Math.max(startOffset, Blocks.toOffset(attachment.diskNumber(), extent.startAddress()));
            if (!batch.isIncremental()) {
                writeZeroes(gapOffset, extentOffset, writer);
            }
            gapOffset = Math.min(batch.endOffset(), Blocks.toOffset(attachment.diskNumber(), extent.endAddress()));
            if (extent.zero()) {
                writeZeroes(extentOffset, gapOffset, writer);
            }
            for (long address = extent.startAddress(); !extent.zero() && address < extent.endAddress(); ) {
                int intactCount = countIntactBlocks(blocks, dataBlockIndex, (int) (extent.endAddress() - address));
                long blockOffset = Blocks.toOffset(attachment.diskNumber(), address);
                if (intactCount == 0) {
                    writeLostBlock(blockOffset, writer);
                } else {
                    long fromOffset = Math.max(blockOffset, startOffset);
                    long toOffset =
                            Math.min(blockOffset + (long) intactCount * Blocks.BLOCK_BYTES, attachment.sizeBytes());
                    writer.writeData(
                            fromOffset,
                            blocks.getBytes(),
                            blocks.getDataOffset(dataBlockIndex) + (int) (fromOffset - blockOffset),
                            (int) (toOffset - fromOffset));
                }
                address += Math.max(1, intactCount);
                dataBlockIndex += Math.max(1, intactCount);
            }
        }
        if (!batch.isIncremental()) {
            writeZeroes(gapOffset, batch.endOffset(), writer);
        }
    }

    /** Only an increment states its zeroes. */
    private void writeZeroes(long offset, long endOffset, SparseStreamWriter writer) throws IOException {
        if (sinceBackupId != null && offset < endOffset) {
            writer.writeZeroes(offset, endOffset - offset);
        }
    }

    private static int countIntactBlocks(BlockBatch blocks, int firstIndex, int maxCount) {
        return (int) IntStream.range(firstIndex, firstIndex + maxCount)
                .takeWhile(index -> !blocks.isLostBlock(index))
                .count();
    }

    private void writeLostBlock(long offset, SparseStreamWriter writer) throws IOException {
        if (!skipsLostBlocks) {
            throw new ApiException(
                    ApiError.Code.INTERNAL_ERROR,
                    "backup \"%s\" has lost the block at offset=%d; skip_lost=true continues past it"
                            .formatted(attachment.backupId(), offset));
        }
        writer.writeLostBlock(offset);
    }
}
