package dev.custody.transport;

import static java.util.Objects.requireNonNull;

import dev.custody.runtime.ShardLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The frames of one connection whose fragments are arriving. */
final class FragmentAssembler {
    /** Well above the unsent bytes at which the sender closes the connection. */
    static final long MAX_BYTES = 2L * Connection.MAX_QUEUED_BYTES;

    private final Map<Integer, CompositeByteBuf> framesById = new HashMap<>();
    private final Map<Integer, IncompleteFrame> framesWithDataById = new HashMap<>();
    private long byteCount;

    boolean isWithinLimit() {
        return byteCount <= MAX_BYTES;
    }

    boolean containsFrame(int frameId) {
        return framesById.containsKey(frameId) || framesWithDataById.containsKey(frameId);
    }

    void addFrameWithData(int frameId, IncompleteFrame frame) {
        framesWithDataById.put(frameId, frame);
        byteCount += frame.getFrame().capacity() + frame.getDetachedBytes();
    }

    @Nullable
    IncompleteFrame findFrameWithData(int frameId) {
        return framesWithDataById.get(frameId);
    }

    /** The caller must release the result. */
    ByteBuf removeFrameWithData(int frameId) {
        IncompleteFrame frame = requireNonNull(framesWithDataById.remove(frameId));
        byteCount -= frame.getFrame().capacity() + frame.getDetachedBytes();
        return frame.getFrame();
    }

    /** Copies {@code fragment}, which would otherwise retain a whole receive buffer. */
    void addFragment(int frameId, ByteBuf fragment) {
        byteCount += fragment.readableBytes();
        framesById
                .computeIfAbsent(frameId, _ -> ShardLoops.ALLOCATOR.compositeDirectBuffer(Integer.MAX_VALUE))
                .addComponent(
                        true,
                        ShardLoops.ALLOCATOR.ioBuffer(fragment.readableBytes()).writeBytes(fragment));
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
        framesWithDataById.values().forEach(frame -> frame.getFrame().release());
        framesWithDataById.clear();
        byteCount = 0;
    }
}
