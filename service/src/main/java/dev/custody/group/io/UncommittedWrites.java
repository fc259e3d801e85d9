package dev.custody.group.io;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.ShardStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The entries with clients' writes that a primary has logged and not yet applied, oldest first. */
public final class UncommittedWrites {
    private static final class Entry {
        final int byteCount;
        final int writeCount;
        final List<WriteCredits.Grant> grants = new ArrayList<>(0);

        /** Null once the log has the only copy. */
        @Nullable
        BlockBatch blocks;

        Entry(BlockBatch blocks, int writeCount) {
            this.byteCount = blocks.getByteCount();
            this.writeCount = writeCount;
            this.blocks = blocks;
        }
    }

    private final PrimaryContext context;
    private final ShardStore store;
    private final WaitMeter meter;
    private final Queue<Entry> entries = new ArrayDeque<>();
    private int writeCount;
    private int evictedEntryCount;

    public UncommittedWrites(PrimaryContext context, ShardStore store) {
        this.context = context;
        this.store = store;
        meter = context.createWriteMeter();
    }

    /** Takes ownership of the grants of {@code writes}. */
    void addEntry(BlockBatch blocks, List<QueuedWrite> writes) {
        var entry = new Entry(blocks, writes.size());
        entries.add(entry);
        writeCount += entry.writeCount;
        meter.recordState(WaitReason.COMMIT, writeCount);
        context.getLogLimits().addUncommittedBytes(entry.byteCount);
        for (QueuedWrite write : writes) {
            WriteCredits.Grant grant = write.takeGrant();
            if (grant != null) {
                entry.grants.add(grant);
                // The store keeps an entry in memory until it is durable.
                grant.setReclaimer(() -> store.sync(context.getGroupId(), () -> {
                    evictBlocks(entry);
                    grant.releaseMemory();
                }));
            }
        }
    }

    public void handleCommit() {
        Entry entry = entries.remove();
        evictBlocks(entry);
        evictedEntryCount--;
        entry.grants.forEach(WriteCredits.Grant::endGrant);
        context.getLogLimits().addUncommittedBytes(-entry.byteCount);
        context.getWriteQueue().scheduleRetry(WaitReason.UNCOMMITTED_BYTES);
        writeCount -= entry.writeCount;
        meter.recordState(WaitReason.COMMIT, writeCount);
    }

    /** While this is true, {@link #findBlock} cannot be used. */
    boolean hasEvictedWrite() {
        return evictedEntryCount > 0;
    }

    /** Returns a copy of the newest uncommitted content of the block at {@code address}, or null if there is none. */
    byte @Nullable [] findBlock(long address) {
        byte[] block = null;
        for (Entry entry : entries) {
            BlockBatch blocks = requireNonNull(entry.blocks, "a write was evicted");
            if (blocks.containsAddress(address)) {
                block = new byte[Blocks.BLOCK_BYTES];
                blocks.copyTo(address, 0, block);
            }
        }
        return block;
    }

    private void evictBlocks(Entry entry) {
        if (entry.blocks != null) {
            entry.blocks = null;
            evictedEntryCount++;
        }
    }
}
