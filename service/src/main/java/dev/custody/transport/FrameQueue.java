package dev.custody.transport;

import static java.util.Objects.requireNonNull;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FairQueue;
import dev.custody.runtime.flow.Flow;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import org.jspecify.annotations.Nullable;

/**
 * A channel's unsent frames, which leave in the order of a {@link FairQueue}. Those that refer to heap arrays reach native
 * memory one slice at a time, when the socket can take it. The slice is then still in the processor's cache, and a backlog
 * does not make Netty's pool grow and shrink.
 */
final class FrameQueue {
    private static final int SLICE_BYTES = 256 << 10;

    private record QueuedFrame(ByteBuf content, int frameId, boolean isFragmented) {}

    private final Channel channel;
    private final boolean interleavesFrames;
    private final CoalescedTask flushTask;
    private final FairQueue<QueuedFrame> frames = new FairQueue<>();

    /** The rest of a frame that is not fragmented, which no other may interrupt. */
    private @Nullable ByteBuf startedFrame;

    private long byteCount;
    private int nextFrameId;

    /** With {@code interleavesFrames}, a small frame waits only for a few fragments of other flows' large frames. */
    FrameQueue(EventLoop loop, Channel channel, boolean interleavesFrames) {
        this.channel = channel;
        this.interleavesFrames = interleavesFrames;
        flushTask = new CoalescedTask(loop, this::flushSlice);
        int bufferBytes = interleavesFrames ? Frames.FRAGMENT_BYTES : SLICE_BYTES;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(bufferBytes / 2, bufferBytes));
        if (interleavesFrames) {
            // The kernel would otherwise take megabytes, which no later frame could overtake.
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) bufferBytes);
        }
    }

    long getByteCount() {
        return byteCount;
    }

    /** Takes ownership of {@code frame}. The small frames of one loop turn share a system call. */
    void addFrame(ByteBuf frame, Flow flow) {
        frames.addItem(flow, new QueuedFrame(frame, nextFrameId++, interleavesFrames && Frames.canFragment(frame)));
        byteCount += frame.readableBytes();
        scheduleFlush();
    }

    /** Must be called when the channel becomes writable. */
    void scheduleFlush() {
        if (canWrite()) {
            flushTask.scheduleRun();
        }
    }

    void discardFrames() {
        while (!frames.isEmpty()) {
            frames.removeHead(1).content().release();
        }
        if (startedFrame != null) {
            startedFrame.release();
            startedFrame = null;
        }
        byteCount = 0;
    }

    private boolean canWrite() {
        return byteCount > 0 && channel.isWritable();
    }

    private void flushSlice() {
        for (int writtenBytes = 0; writtenBytes < SLICE_BYTES && canWrite(); ) {
            while (canWrite()) {
                ByteBuf output = takeOutput();
                writtenBytes += output.readableBytes();
                channel.write(output, channel.voidPromise());
            }
            channel.flush();
        }
        scheduleFlush();
    }

    private ByteBuf takeOutput() {
        if (startedFrame != null) {
            return copySlice(startedFrame);
        }
        QueuedFrame head = requireNonNull(frames.peekHead());
        if (head.isFragmented()) {
            return takeFragment(head);
        }
        frames.removeHead(head.content().readableBytes());
        if (!head.content().isDirect()) {
            return copySlice(head.content());
        }
        byteCount -= head.content().readableBytes();
        return head.content();
    }

    private ByteBuf takeFragment(QueuedFrame head) {
        int length = Math.min(head.content().readableBytes(), Frames.FRAGMENT_BYTES);
        ByteBuf fragment = Frames.readFragment(head.content(), head.frameId(), length);
        byteCount -= length;
        if (head.content().isReadable()) {
            frames.chargeHead(length);
        } else {
            frames.removeHead(length).content().release();
        }
        return fragment;
    }

    private ByteBuf copySlice(ByteBuf frame) {
        int length = Math.min(frame.readableBytes(), SLICE_BYTES);
        ByteBuf slice = channel.alloc().ioBuffer(length).writeBytes(frame, length);
        byteCount -= length;
        startedFrame = frame.isReadable() ? frame : null;
        if (startedFrame == null) {
            frame.release();
        }
        return slice;
    }
}
