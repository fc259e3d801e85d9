package dev.custody.transport;

import dev.custody.model.BlockBuffer;
import dev.custody.runtime.ShardLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;

/** An outgoing frame, or the body of a received one, that holds a reference to its detached data until it is released. */
final class FrameWithData extends CompositeByteBuf {
    private final BlockBuffer detachedData;

    /** Takes ownership of {@code detachedData} and {@code parts}. */
    FrameWithData(BlockBuffer detachedData, ByteBuf... parts) {
        super(ShardLoops.ALLOCATOR, true, Integer.MAX_VALUE, parts);
        this.detachedData = detachedData;
    }

    BlockBuffer getDetachedData() {
        return detachedData;
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        detachedData.close();
    }
}
