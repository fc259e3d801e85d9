package dev.custody.runtime;

import static dev.custody.model.BlockBuffer.MAX_POOLED_BYTES;
import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBuffer;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * Native buffers for chunks, aligned for {@code O_DIRECT}. At its limit it allocates on the heap. That causes
 * garbage collections, which free the buffers of dropped chunks and so make room again. It is thread-safe.
 */
public final class BlockBufferPool {
    /** Less data would waste most of a buffer. */
    private static final int MIN_POOLED_BYTES = MAX_POOLED_BYTES / 8;

    private static final int HEAP_TO_POOL_RATIO = 4;
    private static final Cleaner CLEANER = Cleaner.create();

    public static final BlockBufferPool SHARED =
            new BlockBufferPool(Runtime.getRuntime().maxMemory() / HEAP_TO_POOL_RATIO);

    /** A stack, because the last buffer used is the most likely to be in the processor's cache. */
    private final Deque<ByteBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

    private final Semaphore allocationPermits;

    BlockBufferPool(long maxBytes) {
        allocationPermits = new Semaphore(Math.toIntExact(maxBytes / MAX_POOLED_BYTES));
    }

    /** The content is unspecified. {@code byteCount} is at most {@link BlockBuffer#MAX_POOLED_BYTES}. */
    public BlockBuffer acquireBuffer(int byteCount) {
        if (byteCount >= MIN_POOLED_BYTES) {
            ByteBuffer idleBuffer = idleBuffers.poll();
            if (idleBuffer != null || allocationPermits.tryAcquire()) {
                ByteBuffer buffer = idleBuffer == null ? allocateBuffer() : idleBuffer;
                return new BlockBuffer(buffer.slice(0, byteCount), () -> idleBuffers.push(buffer));
            }
        }
        return BlockBuffer.wrapUnpooled(ByteBuffer.allocate(byteCount));
    }

    private ByteBuffer allocateBuffer() {
        ByteBuffer buffer =
                ByteBuffer.allocateDirect(MAX_POOLED_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
        CLEANER.register(buffer, allocationPermits::release);
        return buffer;
    }
}
