package dev.custody.runtime;

import static dev.custody.model.BlockBuffer.MAX_POOLED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.BlockBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {16 << 10, (16 << 10) + 1, 32 << 10, 100 << 10, 256 << 10, (256 << 10) + 1})
    void recyclesABufferOfAnySizeOnceItsLastSliceIsClosed(int byteCount) {
        var largePool = new BlockBufferPool(64 << 20);
        BlockBuffer whole = largePool.acquireBuffer(byteCount);
        BlockBuffer slice = whole.createSlice(byteCount - 1, 1);
        slice.getContent().put((byte) 42);

        whole.close();
        assertThat(largePool.acquireBuffer(byteCount).getContent().get(byteCount - 1))
                .isZero();
        slice.close();

        assertThat(largePool.acquireBuffer(byteCount).getContent().get(byteCount - 1))
                .isEqualTo((byte) 42);
    }

    private boolean acquiresNativeBuffer() {
        return pool.acquireBuffer(MAX_POOLED_BYTES).getContent().isDirect();
    }
}
