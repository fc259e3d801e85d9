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

    private void checkOnlyFirstIsEvicted() {
        assertThat(cache.claimPayload(new UUID(0, 0))).isNull();
        assertThat(cache.claimPayload(new UUID(0, 1))).isSameAs(blocks);
    }
}
