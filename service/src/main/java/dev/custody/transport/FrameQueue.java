package dev.custody.transport;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A channel's unsent frames. Those that refer to heap arrays reach native memory one slice at a time, when the socket can
 * take it. The slice is then still in the processor's cache, and a backlog does not make Netty's pool grow and shrink.
 */
final class FrameQueue {
    private static final int SLICE_BYTES = 256 << 10;

    private final Channel channel;
    private final CoalescedTask flushTask;
    private final Queue<ByteBuf> frames = new ArrayDeque<>();
    private long byteCount;

    FrameQueue(EventLoop loop, Channel channel) {
        this.channel = channel;
        flushTask = new CoalescedTask(loop, this::flushSlice);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(SLICE_BYTES / 2, SLICE_BYTES));
    }

    long getByteCount() {
        return byteCount;
    }

    /** Takes ownership of {@code frame}. The small frames of one loop turn share a system call. */
    void addFrame(ByteBuf frame) {
        frames.add(frame);
        byteCount += frame.readableBytes();
        scheduleFlush();
    }

    /** Must be called when the channel becomes writable. */
    void scheduleFlush() {
        if (!frames.isEmpty() && channel.isWritable()) {
            flushTask.scheduleRun();
        }
    }

    void discardFrames() {
        frames.forEach(ByteBuf::release);
        frames.clear();
        byteCount = 0;
    }

    private void flushSlice() {
        while (!frames.isEmpty() && channel.isWritable()) {
            ByteBuf slice = frames.element().isDirect() ? frames.remove() : copySlice();
            byteCount -= slice.readableBytes();
            channel.write(slice, channel.voidPromise());
        }
        channel.flush();
        scheduleFlush();
    }

    private ByteBuf copySlice() {
        ByteBuf frame = frames.element();
        int length = Math.min(frame.readableBytes(), SLICE_BYTES);
        ByteBuf slice = channel.alloc().ioBuffer(length).writeBytes(frame, length);
        if (!frame.isReadable()) {
            frames.remove().release();
        }
        return slice;
    }
}
