package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PayloadCacheTest {
    private static final UUID GROUP_ID = new UUID(1, 1);

    private final BlockBatch blocks = CheckedStateMachine.createBlocks(1);
    private long tick;
    private final PayloadCache cache = new PayloadCache(() -> tick);

    @Test
    void evictsTheOldestPayloadAboveItsLimit() {
        for (long index = 0; index <= PayloadCache.MAX_BYTES / blocks.getByteCount(); index++) {
            cache.addPayload(GROUP_ID, new UUID(0, index), blocks);
        }

        checkOnlyFirstIsEvicted();
    }

    @Test
    void evictsAnExpiredPayload() {
        cache.addPayload(GROUP_ID, new UUID(0, 0), blocks);
        tick++;
        cache.addPayload(GROUP_ID, new UUID(0, 1), blocks);

        tick += PayloadCache.EXPIRY_TICKS;
        cache.evictPayloads();

        checkOnlyFirstIsEvicted();
    }

    private void checkOnlyFirstIsEvicted() {
        assertThat(cache.removePayload(GROUP_ID, new UUID(0, 0))).isNull();
        assertThat(cache.removePayload(GROUP_ID, new UUID(0, 1))).isSameAs(blocks);
    }
}
