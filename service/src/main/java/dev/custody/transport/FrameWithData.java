package dev.custody.transport;

import dev.custody.model.BlockBuffer;
import dev.custody.runtime.ShardLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.util.List;

/** An outgoing frame, or the body of a received one, that holds references to its detached data until it is released. */
final class FrameWithData extends CompositeByteBuf {
    private final List<BlockBuffer> detachedData;

    /** Takes ownership of {@code detachedData} and {@code parts}. */
    FrameWithData(List<BlockBuffer> detachedData, ByteBuf... parts) {
        super(ShardLoops.ALLOCATOR, true, Integer.MAX_VALUE, parts);
        this.detachedData = detachedData;
    }

    /** A received frame has all its data in one buffer. */
    BlockBuffer getReceivedData() {
        return detachedData.getFirst();
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        detachedData.forEach(BlockBuffer::close);
    }
}
