package dev.custody.nbd;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Sends a connection's replies in order. They wait on the heap, and pass through one small native buffer at a time:
 * small replies share a system call, and the kernel copies large ones from the processor's cache.
 */
final class ReplyWriter {
    private static final int BUFFER_BYTES = 256 << 10;

    private record QueuedReply(ByteBuf header, ByteBuf data, Runnable onFinished) {}

    private final Channel channel;
    private final CoalescedTask sendTask;
    private final Queue<QueuedReply> replies = new ArrayDeque<>();
    private long queuedBytes;
    private boolean waitingForSocket;

    ReplyWriter(EventLoop loop, Channel channel) {
        this.channel = channel;
        sendTask = new CoalescedTask(loop, this::sendBuffers);
    }

    /** {@code onFinished} runs in a later task, once the socket has taken the whole reply or has closed. */
    void sendReply(Reply reply, Runnable onFinished) {
        replies.add(new QueuedReply(reply.header(), Unpooled.wrappedBuffer(reply.data()), onFinished));
        queuedBytes += (long) reply.header().readableBytes() + reply.data().length;
        sendTask.scheduleRun();
    }

    private void sendBuffers() {
        while (!waitingForSocket && !replies.isEmpty()) {
            List<Runnable> callbacks = new ArrayList<>();
            ChannelFuture write = channel.writeAndFlush(fillBuffer(callbacks));
            if (write.isDone()) {
                callbacks.forEach(Runnable::run);
            } else {
                waitingForSocket = true;
                write.addListener(_ -> {
                    waitingForSocket = false;
                    callbacks.forEach(Runnable::run);
                    sendTask.scheduleRun();
                });
            }
        }
    }

    /** Adds to {@code callbacks} those of the replies that end in the returned buffer. */
    private ByteBuf fillBuffer(List<Runnable> callbacks) {
        int capacity = (int) Math.min(queuedBytes, BUFFER_BYTES);
        ByteBuf buffer = channel.alloc().ioBuffer(capacity, capacity);
        while (buffer.isWritable()) {
            QueuedReply reply = replies.element();
            ByteBuf source = reply.header().isReadable() ? reply.header() : reply.data();
            buffer.writeBytes(source, Math.min(source.readableBytes(), buffer.writableBytes()));
            if (!reply.header().isReadable() && !reply.data().isReadable()) {
                callbacks.add(replies.remove().onFinished());
            }
        }
        queuedBytes -= capacity;
        return buffer;
    }
}
