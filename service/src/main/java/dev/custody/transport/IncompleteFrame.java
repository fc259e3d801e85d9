package dev.custody.transport;

import dev.custody.model.BlockBuffer;
import dev.custody.runtime.BlockBufferPool;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;

/** A verified body whose detached data is arriving in a pooled buffer. */
final class IncompleteFrame {
    private final FrameWithData frame;
    private final ByteBuffer data;

    /** Takes ownership of {@code body}. */
    IncompleteFrame(ByteBuf body, int detachedBytes) {
        BlockBuffer buffer = BlockBufferPool.SHARED.acquireBuffer(detachedBytes);
        frame = new FrameWithData(List.of(buffer), body);
        data = buffer.getContent();
    }

    /** The caller must release the result, also if it is not complete. */
    ByteBuf getFrame() {
        return frame;
    }

    int getDetachedBytes() {
        return data.capacity();
    }

    /** Consumes as much of {@code input} as is missing, and returns whether the frame is complete. */
    boolean readData(ByteBuf input) {
        input.readBytes(data.limit(Math.min(data.capacity(), data.position() + input.readableBytes())));
        return data.position() == data.capacity();
    }
}
