package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PayloadServerTest {

    private final BlockBatch blocks = CheckedStateMachine.createBlocks(1);
    private long tick;
    private final PayloadServer cache = new PayloadServer(null, () -> tick);

    @Test
    void evictsTheOldestPayloadAboveItsLimit() {
        for (long index = 0; index <= PayloadServer.MAX_CACHED_BYTES / blocks.getByteCount(); index++) {
            cache.cachePayload(new UUID(0, index), blocks);
        }

        checkOnlyFirstIsEvicted();
    }

    @Test
    void evictsAnExpiredPayload() {
        cache.cachePayload(new UUID(0, 0), blocks);
        tick++;
        cache.cachePayload(new UUID(0, 1), blocks);

        tick += PayloadServer.EXPIRY_TICKS;
        cache.evictPayloads();

        checkOnlyFirstIsEvicted();
    }

    /** An entry node that has become the primary has cached the blocks, which applying their entry then releases. */
    @Test
    void dropsACachedPayloadOnceItsReplicaHoldsIt() {
        var payloadId = new UUID(0, 0);
        cache.cachePayload(payloadId, blocks);

        cache.pinPayload(payloadId, blocks);
        cache.unpinPayload(payloadId);

        assertThat(cache.getCachedBytes()).isZero();
        assertThat(cache.claimPayload(payloadId)).isNull();
    }

    private void checkOnlyFirstIsEvicted() {
        assertThat(cache.claimPayload(new UUID(0, 0))).isNull();
        assertThat(cache.claimPayload(new UUID(0, 1))).isSameAs(blocks);
    }
}
