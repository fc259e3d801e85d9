package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.runtime.flow.WaitReason;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks that one unaligned write changes in part into the page cache. Completing them then does not block the
 * shard's other groups on the disk.
 */
final class PartialBlockPrefetch {
    /** The blocks of a write that has waited this long since the reads may have been evicted, and are read again. */
    private static final long MAX_AGE_MILLIS = 1_000;

    private final PrimaryContext context;
    private final GroupRequest.Write request;
    private int pendingReadCount;
    private long completionMillis;

    private PartialBlockPrefetch(PrimaryContext context, GroupRequest.Write request) {
        this.context = context;
        this.request = request;
    }

    /** Returns null if {@code request} is aligned. */
    static @Nullable PartialBlockPrefetch startIfUnaligned(PrimaryContext context, GroupRequest.Write request) {
        if (request.offset() % BLOCK_BYTES == 0 && request.length() % BLOCK_BYTES == 0) {
            return null;
        }
        var prefetch = new PartialBlockPrefetch(context, request);
        prefetch.startReads();
        return prefetch;
    }

    /** Returns whether the blocks are in the page cache. If not, their reads are in progress. */
    boolean ensureCached() {
        if (pendingReadCount == 0 && context.getLoop().getMonotonicMillis() - completionMillis > MAX_AGE_MILLIS) {
            startReads();
        }
        return pendingReadCount == 0;
    }

    private void startReads() {
        if (DiskReader.checkAccess(context.getCommitted(), request.attachment(), request.offset(), request.length())
                != null) {
            return;
        }
        long endOffset = request.offset() + request.length();
        long firstAddress = Blocks.toAddress(request.attachment().diskNumber(), request.offset());
        long lastAddress = Blocks.toAddress(request.attachment().diskNumber(), endOffset);
        boolean startsInBlock = request.offset() % BLOCK_BYTES != 0;
        if (startsInBlock) {
            readBlock(firstAddress);
        }
        if (endOffset % BLOCK_BYTES != 0 && (!startsInBlock || lastAddress != firstAddress)) {
            readBlock(lastAddress);
        }
    }

    /** Corruption is ignored here, because the write reads the block again and reports it. */
    private void readBlock(long address) {
        pendingReadCount++;
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        context.getLayers().readBlocks(headLayerId, address, 1, _ -> finishRead(), _ -> finishRead());
    }

    private void finishRead() {
        if (--pendingReadCount == 0) {
            completionMillis = context.getLoop().getMonotonicMillis();
            context.getWriteQueue().scheduleRetry(WaitReason.PARTIAL_BLOCK_READ);
        }
    }
}
