package dev.custody.api;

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
import java.util.concurrent.CompletableFuture;

/** Streams the allocated ranges of one disk. The next batch is read while the current one is sent. */
final class DiskDownload {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(25);

    private final GroupCalls calls;
    private final String groupName;
    private final Attachment attachment;

    DiskDownload(GroupCalls calls, String groupName, Attachment attachment) {
        this.calls = calls;
        this.groupName = groupName;
        this.attachment = attachment;
    }

    void writeContent(long startOffset, OutputStream output) throws IOException {
        SparseStreamWriter writer = new SparseStreamWriter(output, attachment.sizeBytes());
        try {
            CompletableFuture<GroupReply.AllocatedData> read = startOffset < attachment.sizeBytes()
                    ? startRead(startOffset - startOffset % Blocks.BLOCK_BYTES)
                    : null;
            while (read != null) {
                GroupReply.AllocatedData batch = GroupCalls.awaitReply(groupName, read);
                checkBatch(batch);
                read = batch.endOffset() < attachment.sizeBytes() ? startRead(batch.endOffset()) : null;
                writeBlocks(batch.blocks(), startOffset, writer);
            }
            writer.writeEnd();
        } catch (ApiException exception) {
            // The HTTP status has already been sent.
            writer.writeError(String.valueOf(exception.getMessage()));
        }
    }

    private CompletableFuture<GroupReply.AllocatedData> startRead(long offset) {
        return calls.startCall(groupName, new GroupRequest.ReadAllocated(attachment, offset), READ_TIMEOUT);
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
