package dev.custody.lab.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: the socket I/O on both ends of the link. Confined to its {@link LinkDirection}. */
final class RelayedStream extends FairQueue.Flow {
    /** Five times the bytes in flight at 10 Gb/s with an 80 ms round trip. */
    private static final long MAX_DIRECTION_BUFFER_BYTES = 256L << 20;

    private final RelayedConnection connection;
    private final SocketChannel source;
    private final SocketChannel destination;
    private final SelectionKey sourceKey;
    private final SelectionKey destinationKey;
    private final AtomicLong directionBufferedBytes;
    private final Queue<ByteBuf> arrivedPackets = new ArrayDeque<>();
    private long bufferedBytes;
    private boolean readingSuspended;
    private boolean closed;

    RelayedStream(
            RelayedConnection connection,
            SocketChannel source,
            SocketChannel destination,
            Selector selector,
            AtomicLong directionBufferedBytes)
            throws IOException {
        this.connection = connection;
        this.source = source;
        this.destination = destination;
        this.directionBufferedBytes = directionBufferedBytes;
        this.sourceKey = source.register(selector, SelectionKey.OP_READ, this);
        this.destinationKey = destination.register(selector, 0, this);
    }

    /**
     * Returns up to {@code maxBytes} from the source, or an empty packet at its end or reset. Returns null if there is
     * nothing to send now; the selector then reports the stream when there is.
     */
    @Nullable
    ByteBuf readPacket(int maxBytes) {
        if (closed) {
            return null;
        }
        if (isBufferFull()) {
            readingSuspended = true;
            return null;
        }
        ByteBuf packet = PooledByteBufAllocator.DEFAULT.directBuffer(maxBytes);
        int byteCount = readSource(packet, maxBytes);
        if (byteCount > 0) {
            addBufferedBytes(byteCount);
            return byteCount < maxBytes / 2 ? packet.capacity(byteCount) : packet;
        }
        packet.release();
        if (byteCount < 0) {
            return Unpooled.EMPTY_BUFFER;
        }
        sourceKey.interestOps(SelectionKey.OP_READ);
        return null;
    }

    /** Takes ownership of a packet that has crossed the link. */
    void deliverPacket(ByteBuf packet) {
        arrivedPackets.add(packet);
        if (closed) {
            discardArrivedPackets();
        } else if (arrivedPackets.size() == 1) {
            writeArrivedPackets();
        }
    }

    void writeArrivedPackets() {
        try {
            for (ByteBuf packet = arrivedPackets.peek(); packet != null; packet = arrivedPackets.peek()) {
                if (!packet.isReadable()) {
                    destination.shutdownOutput();
                    closeStream();
                    return;
                }
                addBufferedBytes(-packet.readBytes(destination, packet.readableBytes()));
                if (packet.isReadable()) {
                    destinationKey.interestOps(SelectionKey.OP_WRITE);
                    return;
                }
                arrivedPackets.remove().release();
            }
        } catch (IOException _) {
            // The destination has closed. The opposite stream reads that from the same socket and tells the source.
            closeStream();
            return;
        }
        if (readingSuspended && !isBufferFull()) {
            readingSuspended = false;
            sourceKey.interestOps(SelectionKey.OP_READ);
        }
    }

    /** A stream with nothing buffered may always send, so that stalled streams never block a heartbeat. */
    private boolean isBufferFull() {
        return !arrivedPackets.isEmpty()
                || (bufferedBytes > 0 && directionBufferedBytes.get() >= MAX_DIRECTION_BUFFER_BYTES);
    }

    private int readSource(ByteBuf packet, int maxBytes) {
        try {
            return packet.writeBytes(source, maxBytes);
        } catch (IOException _) {
            return -1;
        }
    }

    private void closeStream() {
        closed = true;
        sourceKey.cancel();
        destinationKey.cancel();
        discardArrivedPackets();
        connection.releaseStream();
    }

    private void discardArrivedPackets() {
        for (ByteBuf packet : arrivedPackets) {
            addBufferedBytes(-packet.readableBytes());
            packet.release();
        }
        arrivedPackets.clear();
    }

    private void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
        directionBufferedBytes.addAndGet(byteCount);
    }
}
