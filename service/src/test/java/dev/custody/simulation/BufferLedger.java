package dev.custody.simulation;

import dev.custody.model.BlockBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stands for the buffer pool in a simulation. It counts the buffers that were never closed, and overwrites each recycled
 * one, so that a view that outlives its reference fails a checksum.
 */
public final class BufferLedger {
    private static final byte RECYCLED_BYTE = (byte) 0xdb;

    private long allocatedCount;
    private long openCount;

    public BlockBuffer allocateBuffer(int byteCount) {
        byte[] content = new byte[byteCount];
        allocatedCount++;
        openCount++;
        return new BlockBuffer(ByteBuffer.wrap(content), () -> {
            Arrays.fill(content, RECYCLED_BYTE);
            openCount--;
        });
    }

    public long countAllocatedBuffers() {
        return allocatedCount;
    }

    public long countOpenBuffers() {
        return openCount;
    }
}
