package dev.custody.replication;

import dev.custody.model.BlockBatch;
import java.util.LinkedHashMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's shared payloads that no log entry has referred to yet. Evicting one is safe: it counts as lost, and the
 * primary resends its entry with the blocks.
 */
final class PayloadCache {
    /** What a primary holds for one transfer at most. */
    static final long MAX_BYTES = 320 << 20;

    /** A primary drops a chunk that it has not logged after this time. */
    static final int EXPIRY_TICKS = 40;

    private record Key(UUID groupId, UUID payloadId) {}

    private record CachedPayload(BlockBatch blocks, long arrivalTick) {}

    private final LongSupplier tickCounter;
    private final LinkedHashMap<Key, CachedPayload> payloads = new LinkedHashMap<>();
    private long byteCount;

    PayloadCache(LongSupplier tickCounter) {
        this.tickCounter = tickCounter;
    }

    void addPayload(UUID groupId, UUID payloadId, BlockBatch blocks) {
        var payload = new CachedPayload(blocks, tickCounter.getAsLong());
        if (payloads.putIfAbsent(new Key(groupId, payloadId), payload) == null) {
            byteCount += blocks.getByteCount();
            evictPayloads();
        }
    }

    @Nullable
    BlockBatch removePayload(UUID groupId, UUID payloadId) {
        CachedPayload payload = payloads.remove(new Key(groupId, payloadId));
        if (payload == null) {
            return null;
        }
        byteCount -= payload.blocks().getByteCount();
        return payload.blocks();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Evicts the oldest payloads while they have expired or exceed {@link #MAX_BYTES}. */
    void evictPayloads() {
        while (!payloads.isEmpty()
                && (byteCount > MAX_BYTES
                        || tickCounter.getAsLong()
                                        - payloads.firstEntry().getValue().arrivalTick()
                                > EXPIRY_TICKS)) {
            byteCount -= payloads.pollFirstEntry().getValue().blocks().getByteCount();
        }
    }
}
