package dev.custody.runtime;

import static dev.custody.model.BlockBuffer.MAX_POOLED_BYTES;
import static dev.custody.model.BlockBuffer.MIN_POOLED_BYTES;
import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBuffer;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Native buffers for blocks, aligned for {@code O_DIRECT}. At its limit it allocates on the heap. That causes
 * garbage collections, which free the buffers that were never closed and so make room again. It is thread-safe.
 */
public final class BlockBufferPool {
    /** Less data would waste most of a full-sized buffer. */
    private static final int MIN_FULL_SIZED_BYTES = MAX_POOLED_BYTES / 8;

    /** The smaller buffers have the powers of two from {@link BlockBuffer#MIN_POOLED_BYTES} to this size. */
    private static final int MAX_SMALL_BYTES = MAX_POOLED_BYTES / 4;

    /** The limit of each smaller size. They have their own, so that idle ones cannot displace full-sized buffers. */
    private static final long MAX_BYTES_PER_SMALL_SIZE = 8 << 20;

    private static final int HEAP_TO_POOL_RATIO = 4;
    private static final Cleaner CLEANER = Cleaner.create();

    public static final BlockBufferPool SHARED =
            new BlockBufferPool(Runtime.getRuntime().maxMemory() / HEAP_TO_POOL_RATIO);

    private final List<SizeClass> smallClasses = new ArrayList<>();
    private final SizeClass fullSizedClass;

    /** {@code maxBytes} limits the full-sized buffers. */
    BlockBufferPool(long maxBytes) {
        fullSizedClass = new SizeClass(MAX_POOLED_BYTES, maxBytes);
        for (int bufferBytes = MIN_POOLED_BYTES; bufferBytes <= MAX_SMALL_BYTES; bufferBytes *= 2) {
            smallClasses.add(new SizeClass(bufferBytes, Math.min(MAX_BYTES_PER_SMALL_SIZE, maxBytes / 16)));
        }
    }

    /** The content is unspecified. {@code byteCount} is at most {@link BlockBuffer#MAX_POOLED_BYTES}. */
    public BlockBuffer acquireBuffer(int byteCount) {
        BlockBuffer buffer = null;
        if (byteCount >= MIN_POOLED_BYTES && byteCount <= MAX_SMALL_BYTES) {
            int classIndex = Integer.SIZE - Integer.numberOfLeadingZeros((byteCount - 1) / MIN_POOLED_BYTES);
            buffer = smallClasses.get(classIndex).tryAcquireBuffer(byteCount);
        }
        if (buffer == null && byteCount >= MIN_FULL_SIZED_BYTES) {
            buffer = fullSizedClass.tryAcquireBuffer(byteCount);
        }
        return buffer == null ? BlockBuffer.wrapUnpooled(ByteBuffer.allocate(byteCount)) : buffer;
    }

    private static final class SizeClass {
        private final int bufferBytes;

        /** A stack, because the last buffer used is the most likely to be in the processor's cache. */
        private final Deque<ByteBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

        private final Semaphore allocationPermits;

        SizeClass(int bufferBytes, long maxBytes) {
            this.bufferBytes = bufferBytes;
            allocationPermits = new Semaphore(Math.toIntExact(maxBytes / bufferBytes));
        }

        @Nullable
        BlockBuffer tryAcquireBuffer(int byteCount) {
            ByteBuffer idleBuffer = idleBuffers.poll();
            if (idleBuffer == null && !allocationPermits.tryAcquire()) {
                return null;
            }
            ByteBuffer buffer = idleBuffer == null ? allocateBuffer() : idleBuffer;
            return new BlockBuffer(buffer.slice(0, byteCount), () -> idleBuffers.push(buffer));
        }

        private ByteBuffer allocateBuffer() {
            ByteBuffer buffer =
                    ByteBuffer.allocateDirect(bufferBytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
            CLEANER.register(buffer, allocationPermits::release);
            return buffer;
        }
    }
}
