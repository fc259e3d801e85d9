package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.EncodedPayload;
import dev.custody.replication.ReplicationMessage.PayloadEnd;
import dev.custody.replication.ReplicationMessage.PayloadRequest;
import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends the payloads that one shard holds to the replicas that request them, once for each grant. */
final class PayloadServer {
    /** What a primary holds for one transfer at most. */
    static final long MAX_CACHED_BYTES = 320 << 20;

    /** A primary drops a chunk that it has not accepted after this time. */
    static final int EXPIRY_TICKS = 40;

    private record CachedPayload(BlockBatch blocks, long arrivalTick) {}

    private record UsedGrant(int stripeIndex, long requestTick) {}

    private final Network network;
    private final LongSupplier tickCounter;
    private final Map<UUID, BlockBatch> pinnedPayloads = new HashMap<>();
    private final Map<UUID, PayloadEncoding> pinnedEncodings = new HashMap<>();
    private final LinkedHashMap<Long, UsedGrant> usedGrantsById = new LinkedHashMap<>();

    /** Chunks that have entered the region here, and that no primary has offered yet. Evicting one only costs a fetch. */
    private final LinkedHashMap<UUID, CachedPayload> cachedPayloads = new LinkedHashMap<>();

    private long cachedBytes;

    PayloadServer(Network network, LongSupplier tickCounter) {
        this.network = network;
        this.tickCounter = tickCounter;
    }

    void cachePayload(UUID payloadId, BlockBatch blocks) {
        if (cachedPayloads.putIfAbsent(payloadId, new CachedPayload(blocks, tickCounter.getAsLong())) == null) {
            cachedBytes += blocks.getByteCount();
            evictPayloads();
        }
    }

    /** Removes a cached payload, and returns its blocks; or returns null. */
    @Nullable
    BlockBatch claimPayload(UUID payloadId) {
        CachedPayload payload = cachedPayloads.remove(payloadId);
        if (payload == null) {
            return null;
        }
        cachedBytes -= payload.blocks().getByteCount();

        return payload.blocks();
    }

    /** A primary may have cached the same blocks as an entry node, and releases them once their entry is applied. */
    void pinPayload(UUID payloadId, BlockBatch blocks) {
        claimPayload(payloadId);
        pinnedPayloads.put(payloadId, blocks);
    }

    void pinEncoding(UUID payloadId, PayloadEncoding encoding) {
        pinnedEncodings.put(payloadId, encoding);
    }

    void unpinPayload(UUID payloadId) {
        pinnedEncodings.remove(payloadId);
        pinnedPayloads.remove(payloadId);
    }

    long getCachedBytes() {
        return cachedBytes;
    }

    /** Evicts the oldest cached payloads while they have expired or exceed {@link #MAX_CACHED_BYTES}. */
    void evictPayloads() {
        while (!usedGrantsById.isEmpty()
                && tickCounter.getAsLong()
                                - usedGrantsById.firstEntry().getValue().requestTick()
                        > EXPIRY_TICKS) {
            usedGrantsById.pollFirstEntry();
        }
        while (!cachedPayloads.isEmpty()
                && (cachedBytes > MAX_CACHED_BYTES
                        || tickCounter.getAsLong()
                                        - cachedPayloads.firstEntry().getValue().arrivalTick()
                                > EXPIRY_TICKS)) {
            cachedBytes -= cachedPayloads.pollFirstEntry().getValue().blocks().getByteCount();
        }
    }

    void sendRequest(String nodeName, PayloadRequest request) {
        network.send(nodeName, request);
    }

    void answerRequest(String nodeName, PayloadRequest request) {
        CachedPayload cached = cachedPayloads.get(request.payloadId());
        BlockBatch blocks = cached == null ? pinnedPayloads.get(request.payloadId()) : cached.blocks();
        UsedGrant used = usedGrantsById.remove(request.grantId());
        int stripeIndex =
                used == null ? network.openStripes(nodeName, request.stripeIndex() + 1) - 1 : used.stripeIndex();
        usedGrantsById.put(request.grantId(), new UsedGrant(stripeIndex, tickCounter.getAsLong()));
        PayloadEncoding encoding = pinnedEncodings.get(request.payloadId());
        if (used == null && request.isEncoded() && encoding != null) {
            network.send(nodeName, new EncodedPayload(request, stripeIndex, encoding));
        } else if (used == null && !request.isEncoded() && blocks != null) {
            network.send(nodeName, new BulkPayload(request, stripeIndex, blocks));
        } else {
            network.send(nodeName, new PayloadEnd(request, stripeIndex));
        }
    }
}
