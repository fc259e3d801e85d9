package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StoredPayload;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One replica's copy of a {@link Payload}, which other replicas can fetch until it is logged or discarded. */
final class LocalPayload {
    private final ReplicationContext context;
    private final GroupLog log;
    private final UUID payloadId;
    private final BlockBatch blocks;
    private @Nullable StoredPayload storedPayload;
    private boolean isReady;
    private boolean isDiscarded;

    LocalPayload(ReplicationContext context, GroupLog log, UUID payloadId, BlockBatch blocks) {
        this.context = context;
        this.log = log;
        this.payloadId = payloadId;
        this.blocks = blocks;
        context.payloadServer().pinPayload(payloadId, blocks);
    }

    /** Runs {@code onReady}, possibly inside this call, once an entry may refer to the blocks. */
    void storeBlocks(boolean isBulk, Runnable onReady) {
        if (!isBulk) {
            isReady = true;
            onReady.run();
            return;
        }
        if (context.store().isBackgroundPaused()) {
            context.loop().schedule(FailureDetector.TICK_INTERVAL, () -> {
                if (!isDiscarded) {
                    storeBlocks(true, onReady);
                }
            });
            return;
        }
        log.storePayload(blocks, result -> {
            if (isDiscarded) {
                result.discardBlocks();
            } else {
                storedPayload = result;
                isReady = true;
                onReady.run();
            }
        });
    }

    boolean isReady() {
        return isReady;
    }

    LogEntry appendEntry(long term, long index, byte[] command) {
        if (!isReady || isDiscarded) {
            throw new IllegalStateException(
                    "index=%d refers to payloadId=%s, which is not stored".formatted(index, payloadId));
        }
        context.payloadServer().unpinPayload(payloadId);
        var entry = new LogEntry(term, index, command, blocks, storedPayload != null);
        if (storedPayload == null) {
            log.append(entry);
        } else {
            storedPayload.appendEntry(entry);
        }
        return entry;
    }

    void discardBlocks() {
        isDiscarded = true;
        context.payloadServer().unpinPayload(payloadId);
        if (storedPayload != null) {
            storedPayload.discardBlocks();
        }
    }
}
