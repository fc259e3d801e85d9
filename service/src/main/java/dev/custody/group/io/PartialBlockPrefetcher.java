package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Delays an unaligned write until the blocks that it changes in part are in the page cache. Completing them then does not
 * block the shard's other groups on the disk. The group's writes keep their order, and their reads run concurrently.
 */
final class PartialBlockPrefetcher {
    private static final class WaitingWrite {
        final Runnable action;
        /** One more than the reads in progress, until all have been started. */
        int pendingCount = 1;

        WaitingWrite(Runnable action) {
            this.action = action;
        }
    }

    private final PrimaryContext context;
    private final Queue<WaitingWrite> waitingWrites = new ArrayDeque<>();

    PartialBlockPrefetcher(PrimaryContext context) {
        this.context = context;
    }

    void runWhenCached(GroupRequest.Write request, Runnable action) {
        var write = new WaitingWrite(action);
        waitingWrites.add(write);
        long endOffset = request.offset() + request.length();
        boolean startsInBlock = request.offset() % BLOCK_BYTES != 0;
        boolean endsInBlock = endOffset % BLOCK_BYTES != 0;
        if ((startsInBlock || endsInBlock) && isAccessible(request)) {
            long firstAddress = Blocks.toAddress(request.attachment().diskNumber(), request.offset());
            long lastAddress = Blocks.toAddress(request.attachment().diskNumber(), endOffset);
            if (startsInBlock) {
                prefetchBlock(firstAddress, write);
            }
            if (endsInBlock && (!startsInBlock || lastAddress != firstAddress)) {
                prefetchBlock(lastAddress, write);
            }
        }
        finishStep(write);
    }

    private boolean isAccessible(GroupRequest.Write request) {
        return DiskReader.checkAccess(context.getCommitted(), request.attachment(), request.offset(), request.length())
                == null;
    }

    /** Damage is ignored here, because the write reads the block again and reports it. */
    private void prefetchBlock(long address, WaitingWrite write) {
        write.pendingCount++;
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        context.getLayers().readBlocks(headLayerId, address, 1, _ -> finishStep(write), _ -> finishStep(write));
    }

    private void finishStep(WaitingWrite write) {
        write.pendingCount--;
        while (!waitingWrites.isEmpty() && waitingWrites.element().pendingCount == 0) {
            waitingWrites.remove().action.run();
        }
    }
}
