package dev.custody.runtime;

import static dev.custody.model.BlockBuffer.MAX_POOLED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.BlockBuffer;
import org.junit.jupiter.api.Test;

class BlockBufferPoolTest {
    private final BlockBufferPool pool = new BlockBufferPool(MAX_POOLED_BYTES);

    @Test
    void usesTheHeapUntilTheLastReferenceToItsOnlyBufferIsClosed() {
        BlockBuffer first = pool.acquireBuffer(MAX_POOLED_BYTES);
        BlockBuffer second = first.createReference();
        first.getContent().putLong(42);

        first.close();
        first.close();
        assertThat(acquiresNativeBuffer()).isFalse();
        second.close();

        assertThat(pool.acquireBuffer(MAX_POOLED_BYTES).getContent().getLong()).isEqualTo(42);
    }

    @Test
    void replacesABufferThatWasNeverClosed() {
        assertThat(acquiresNativeBuffer()).isTrue();

        await().until(() -> {
            System.gc();
            return acquiresNativeBuffer();
        });
    }

    private boolean acquiresNativeBuffer() {
        return pool.acquireBuffer(MAX_POOLED_BYTES).getContent().isDirect();
    }
}
