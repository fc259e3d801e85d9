package dev.custody.group.io;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.model.BlockBatch;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.ShardStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The writes that a primary has logged and not yet applied, oldest first. */
public final class UncommittedWrites {
    private static final class LoggedWrite {
        final int byteCount;
        final WriteCredits.@Nullable Grant grant;

        /** Null once the log has the only copy. */
        @Nullable
        BlockBatch blocks;

        LoggedWrite(BlockBatch blocks, WriteCredits.@Nullable Grant grant) {
            this.byteCount = blocks.getBytes().length;
            this.grant = grant;
            this.blocks = blocks;
        }
    }

    private final PrimaryContext context;
    private final ShardStore store;
    private final WaitMeter meter;
    private final Queue<LoggedWrite> writes = new ArrayDeque<>();
    private int evictedWriteCount;

    public UncommittedWrites(PrimaryContext context, ShardStore store) {
        this.context = context;
        this.store = store;
        meter = context.createWriteMeter();
    }

    /** Takes ownership of {@code grant}. */
    void addWrite(BlockBatch blocks, WriteCredits.@Nullable Grant grant) {
        var write = new LoggedWrite(blocks, grant);
        writes.add(write);
        meter.recordState(WaitReason.COMMIT, writes.size());
        context.getLogLimits().addUncommittedBytes(write.byteCount);
        if (grant != null) {
            // The store keeps an entry in memory until it is durable.
            grant.setReclaimer(() -> store.sync(context.getGroupId(), () -> {
                evictBlocks(write);
                grant.releaseMemory();
            }));
        }
    }

    public void handleCommit() {
        LoggedWrite write = writes.remove();
        evictBlocks(write);
        evictedWriteCount--;
        if (write.grant != null) {
            write.grant.endGrant();
        }
        context.getLogLimits().addUncommittedBytes(-write.byteCount);
        context.getWriteQueue().scheduleRetry(WaitReason.UNCOMMITTED_BYTES);
        meter.recordState(WaitReason.COMMIT, writes.size());
    }

    /** While this is true, {@link #listBlocks} cannot be used. */
    boolean hasEvictedWrite() {
        return evictedWriteCount > 0;
    }

    /** Lists each write's blocks, oldest first. */
    List<BlockBatch> listBlocks() {
        return writes.stream()
                .map(write -> requireNonNull(write.blocks, "a write was evicted"))
                .toList();
    }

    private void evictBlocks(LoggedWrite write) {
        if (write.blocks != null) {
            write.blocks = null;
            evictedWriteCount++;
        }
    }
}
