package dev.custody.model;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One reference to memory that holds data blocks. The memory is recycled when its last reference is closed. Each owner has
 * its own instance, so a second {@link #close} cannot release another owner's reference, and a use after it throws. The
 * garbage collector frees the memory of a reference that is never closed. It is thread-safe.
 */
public final class BlockBuffer implements AutoCloseable {
    /** The data of a full chunk. */
    public static final int MAX_POOLED_BYTES = 1 << 20;

    /** For less data, a copy on the heap costs no more than counting its references. */
    public static final int MIN_POOLED_BYTES = 16 << 10;

    private record Memory(ByteBuffer content, AtomicInteger referenceCount, Runnable recycler) {}

    private @Nullable Memory memory;

    private BlockBuffer(Memory memory) {
        this.memory = memory;
    }

    /** Takes ownership of the remaining bytes of {@code content}, until {@code recycler} runs. */
    public BlockBuffer(ByteBuffer content, Runnable recycler) {
        this(new Memory(content.slice(), new AtomicInteger(1), recycler));
    }

    public static BlockBuffer wrapUnpooled(ByteBuffer content) {
        return new BlockBuffer(content, () -> {});
    }

    /** Returns a view with its own position, which the caller must not use after it closes this reference. */
    public synchronized ByteBuffer getContent() {
        return getMemory().content().duplicate();
    }

    public synchronized BlockBuffer createReference() {
        Memory shared = getMemory();
        shared.referenceCount().incrementAndGet();
        return new BlockBuffer(shared);
    }

    /** Like {@link #createReference}, for a part of the content. */
    public synchronized BlockBuffer createSlice(int offset, int length) {
        Memory shared = getMemory();
        ByteBuffer part = shared.content().slice(offset, length);
        shared.referenceCount().incrementAndGet();
        return new BlockBuffer(new Memory(part, shared.referenceCount(), shared.recycler()));
    }

    @Override
    public synchronized void close() {
        if (memory != null && memory.referenceCount().decrementAndGet() == 0) {
            memory.recycler().run();
        }
        memory = null;
    }

    private Memory getMemory() {
        if (memory == null) {
            throw new IllegalStateException("a block buffer is used after its release");
        }
        return memory;
    }
}
