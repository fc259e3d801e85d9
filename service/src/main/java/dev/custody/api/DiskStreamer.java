package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.group.Attachment;
import dev.custody.group.DiskError;
import dev.custody.group.GroupReply;
import dev.custody.group.GroupRequest;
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
import java.util.stream.LongStream;

/** Streams the allocated ranges of one disk. The next batches are read while the current one is sent. */
final class DiskStreamer {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(25);
    private static final int READ_AHEAD_COUNT = 8;

    private final GroupCalls calls;
    private final String groupName;
    private final Attachment attachment;
    private final Map<Long, CompletableFuture<GroupReply.AllocatedData>> reads = new HashMap<>();

    DiskStreamer(GroupCalls calls, String groupName, Attachment attachment) {
        this.calls = calls;
        this.groupName = groupName;
        this.attachment = attachment;
    }

    void writeContent(long startOffset, OutputStream output) throws IOException {
        SparseStreamWriter writer = new SparseStreamWriter(output, attachment.sizeBytes());
        try {
            long offset = startOffset == attachment.sizeBytes()
                    ? startOffset
                    : startOffset - startOffset % Blocks.BLOCK_BYTES;
            startRead(offset);
            while (offset < attachment.sizeBytes()) {
                GroupReply.AllocatedData batch = GroupCalls.awaitReply(groupName, requireNonNull(reads.remove(offset)));
                checkBatch(batch);
                readAhead(offset, batch);
                writeBlocks(batch.blocks(), startOffset, writer);
                offset = batch.endOffset();
            }
            writer.writeEnd();
        } catch (ApiException exception) {
            // The HTTP status has already been sent.
            writer.writeError(String.valueOf(exception.getMessage()));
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
                    calls.startCall(groupName, new GroupRequest.ReadAllocated(attachment, offset), READ_TIMEOUT));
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

    private void writeBlocks(BlockBatch blocks, long startOffset, SparseStreamWriter writer) throws IOException {
        int dataBlockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            if (extent.zero()) {
                continue;
            }
            long extentOffset = Blocks.toOffset(attachment.diskNumber(), extent.startAddress());
            long fromOffset = Math.max(extentOffset, startOffset);
            long toOffset =
                    Math.min(Blocks.toOffset(attachment.diskNumber(), extent.endAddress()), attachment.sizeBytes());
            writer.writeData(
                    fromOffset,
                    blocks.getBytes(),
                    blocks.getDataOffset(dataBlockIndex) + (int) (fromOffset - extentOffset),
                    (int) (toOffset - fromOffset));
            dataBlockIndex += (int) extent.countBlocks();
        }
    }
}
