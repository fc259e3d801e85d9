package dev.custody.lab.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection. Its {@link LinkDirection} reads the source, and its {@link DelayLine} writes the
 * destination. The monitor guards the keys and flags that both threads use, and is not held while reading or writing.
 */
final class RelayedStream extends FairQueue.Flow {
    /** Five times the bytes in flight at 10 Gb/s with an 80 ms round trip. */
    private static final long MAX_DIRECTION_BUFFER_BYTES = 256L << 20;

    private final CountDownLatch openStreams;
    private final SocketChannel source;
    private final SocketChannel destination;
    private final SelectionKey sourceKey;
    private final SelectionKey destinationKey;
    private final AtomicLong directionBufferedBytes;
    private final DelayLine delayLine;
    private final AtomicLong bufferedBytes = new AtomicLong();

    /** Confined to the thread of {@link #delayLine}. */
    private final Queue<ByteBuf> arrivedPackets = new ArrayDeque<>();

    private boolean destinationFull;
    private boolean readingSuspended;
    private boolean closed;

    RelayedStream(
            CountDownLatch openStreams,
            SocketChannel source,
            SocketChannel destination,
            LinkDirection direction,
            DelayLine delayLine,
            AtomicLong directionBufferedBytes)
            throws IOException {
        this.openStreams = openStreams;
        this.source = source;
        this.destination = destination;
        this.directionBufferedBytes = directionBufferedBytes;
        this.delayLine = delayLine;
        this.sourceKey = direction.registerSocket(source, this);
        this.destinationKey = delayLine.registerSocket(destination, this);
    }

    DelayLine getDelayLine() {
        return delayLine;
    }

    synchronized void setReadInterest(boolean interested) {
        if (!closed) {
            sourceKey.interestOps(interested ? SelectionKey.OP_READ : 0);
        }
    }

    /**
     * Returns up to {@code maxBytes} from the source, or an empty packet at its end or reset. Returns null if there is
     * nothing to send now; the selector then reports the stream when there is.
     */
    @Nullable
    ByteBuf readPacket(int maxBytes) {
        if (suspendReadingIfFull()) {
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
        setReadInterest(true);
        return null;
    }

    /** Takes ownership of a packet that has crossed the link. */
    void deliverPacket(ByteBuf packet) {
        arrivedPackets.add(packet);
        if (isClosed()) {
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
                    discardArrivedPackets();
                    return;
                }
                addBufferedBytes(-packet.readBytes(destination, packet.readableBytes()));
                if (packet.isReadable()) {
                    setDestinationFull(true);
                    return;
                }
                arrivedPackets.remove().release();
            }
        } catch (IOException _) {
            // The destination has closed. The opposite stream reads that from the same socket and tells the source.
            closeStream();
            discardArrivedPackets();
            return;
        }
        setDestinationFull(false);
    }

    synchronized void closeStream() {
        if (!closed) {
            closed = true;
            sourceKey.cancel();
            destinationKey.cancel();
            // A closed socket keeps its descriptor until each selector has removed the cancelled key.
            sourceKey.selector().wakeup();
            openStreams.countDown();
        }
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    /** Returns whether the source must not be read now. */
    private synchronized boolean suspendReadingIfFull() {
        readingSuspended = closed || isBufferFull();
        return readingSuspended;
    }

    private synchronized void setDestinationFull(boolean full) {
        if (closed) {
            return;
        }
        destinationFull = full;
        destinationKey.interestOps(full ? SelectionKey.OP_WRITE : 0);
        if (readingSuspended && !isBufferFull()) {
            readingSuspended = false;
            setReadInterest(true);
            sourceKey.selector().wakeup();
        }
    }

    /** A stream with nothing buffered may always send, so that stalled streams never block a heartbeat. */
    private boolean isBufferFull() {
        return destinationFull
                || (bufferedBytes.get() > 0 && directionBufferedBytes.get() >= MAX_DIRECTION_BUFFER_BYTES);
    }

    private int readSource(ByteBuf packet, int maxBytes) {
        try {
            return packet.writeBytes(source, maxBytes);
        } catch (IOException _) {
            return -1;
        }
    }

    private void discardArrivedPackets() {
        for (ByteBuf packet : arrivedPackets) {
            addBufferedBytes(-packet.readableBytes());
            packet.release();
        }
        arrivedPackets.clear();
    }

    private void addBufferedBytes(long byteCount) {
        bufferedBytes.addAndGet(byteCount);
        directionBufferedBytes.addAndGet(byteCount);
    }
}
