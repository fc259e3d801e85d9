package dev.custody.transport;

import static java.util.Objects.requireNonNull;

import dev.custody.runtime.ShardLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.util.HashMap;
import java.util.Map;

/** The frames of one connection whose fragments are arriving. */
final class FragmentAssembler {
    /** Well above the unsent bytes at which the sender closes the connection. */
    static final long MAX_BYTES = 2L * Connection.MAX_QUEUED_BYTES;

    private final Map<Integer, CompositeByteBuf> framesById = new HashMap<>();
    private long byteCount;

    /** Copies {@code fragment}, which would otherwise retain a whole receive buffer. Returns false above the limit. */
    boolean addFragment(int frameId, ByteBuf fragment) {
        byteCount += fragment.readableBytes();
        framesById
                .computeIfAbsent(frameId, _ -> ShardLoops.ALLOCATOR.compositeDirectBuffer(Integer.MAX_VALUE))
                .addComponent(
                        true,
                        ShardLoops.ALLOCATOR.ioBuffer(fragment.readableBytes()).writeBytes(fragment));
        return byteCount <= MAX_BYTES;
    }

    /** The caller must release the result. */
    ByteBuf removeFrame(int frameId) {
        ByteBuf frame = requireNonNull(framesById.remove(frameId));
        byteCount -= frame.readableBytes();
        return frame;
    }

    void discardFragments() {
        framesById.values().forEach(ByteBuf::release);
        framesById.clear();
        byteCount = 0;
    }
}
