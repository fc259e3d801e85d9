package dev.custody.nbd;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Collects a write's data. A large aligned write goes to the pooled buffer from which it is later logged and sent. */
final class IncomingPayload {
    private final @Nullable BlockBuffer pooledBuffer;

    /** Empty for an oversized request, whose data is skipped. */
    private final ByteBuffer content;

    private int missingBytes;

    IncomingPayload(Request request, EventLoop loop) {
        missingBytes = (int) request.length();
        pooledBuffer = GroupRequest.Write.allowsBlocks(request.offset(), missingBytes)
                ? loop.allocateBuffer(missingBytes)
                : null;
        content = pooledBuffer != null
                ? pooledBuffer.getContent()
                : ByteBuffer.allocate(request.isOversized() ? 0 : missingBytes);
    }

    int getMissingBytes() {
        return missingBytes;
    }

    void readBytes(ByteBuf input) {
        int byteCount = Math.min(input.readableBytes(), missingBytes);
        if (content.capacity() == 0) {
            input.skipBytes(byteCount);
        } else {
            input.readBytes(content.limit(content.position() + byteCount));
        }
        missingBytes -= byteCount;
    }

    /** Call either this, once no byte is missing, or {@link #discardData}. */
    SpillablePayload finishPayload(ShardMemory.Reservation reservation, SpillDirectory directory) {
        return pooledBuffer == null
                ? new SpillablePayload(content.array(), reservation, directory)
                : new SpillablePayload(BlockBatch.indexBlocks(pooledBuffer), reservation, directory);
    }

    void discardData() {
        if (pooledBuffer != null) {
            pooledBuffer.close();
        }
    }
}
