package dev.custody.lab.link;

import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One direction of the link, on its own thread. The rate cap applies to reading from the senders, so excess data waits
 * in each connection's own socket buffers and never in a shared queue. What was read then spends the one-way delay in a
 * FIFO queue. A cut freezes both steps and discards nothing, like a TCP path that retransmits after an outage.
 */
final class LinkDirection implements Closeable {
    private static final int MIN_PACKET_BYTES = 1500;
    private static final int MAX_PACKET_BYTES = 256 << 10;

    /** How much link time a thread that was scheduled late may still use. */
    private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** When the thread cannot keep up with the rate, this bounds how long it ignores newly readable sockets. */
    private static final int MAX_BYTES_PER_PASS = 1 << 20;

    private record DelayedPacket(RelayedStream stream, ByteBuf data, long arrivalNanos) {}

    private final Selector selector = Selector.open();
    private final FairQueue<RelayedStream> senders = new FairQueue<>();
    private final Queue<DelayedPacket> delayedPackets = new ArrayDeque<>();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final AtomicLong deliveredBytes = new AtomicLong();
    private LinkSettings settings;
    private boolean cut;
    private long busyUntilNanos = System.nanoTime();

    LinkDirection(LinkSettings settings) throws IOException {
        this.settings = settings;
    }

    void startThread(String name) {
        Thread.ofPlatform().name(name).start(this::runLoop);
    }

    synchronized void addStream(RelayedConnection connection, SocketChannel source, SocketChannel destination)
            throws IOException {
        var _ = new RelayedStream(connection, source, destination, selector, bufferedBytes);
        selector.wakeup();
    }

    synchronized void updateSettings(LinkSettings newSettings) {
        settings = newSettings;
    }

    /** After this returns with {@code newCut} true, no byte and no close is delivered. */
    synchronized void setCut(boolean newCut) {
        if (cut && !newCut) {
            busyUntilNanos = System.nanoTime();
        }
        cut = newCut;
        notifyAll();
    }

    long getDeliveredBytes() {
        return deliveredBytes.get();
    }

    @Override
    public synchronized void close() throws IOException {
        for (SelectionKey key : selector.keys()) {
            key.channel().close();
        }
        selector.close();
        setCut(false);
    }

    private void runLoop() {
        try {
            while (true) {
                long waitNanos = transferPackets();
                if (waitNanos <= 0) {
                    selector.selectNow();
                } else {
                    selector.select(Math.ceilDiv(waitNanos, TimeUnit.MILLISECONDS.toNanos(1)));
                }
            }
        } catch (ClosedSelectorException | InterruptedException _) {
            // close() ends the thread.
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the time until more work is due if no socket becomes ready. */
    private synchronized long transferPackets() throws InterruptedException {
        while (cut) {
            wait();
        }
        long nowNanos = System.nanoTime();
        // An idle link earns no credit, so a transfer never beats the configured rate.
        long earliestStartNanos = senders.isEmpty() ? nowNanos : nowNanos - MAX_CATCH_UP_NANOS;
        busyUntilNanos = Math.max(busyUntilNanos, earliestStartNanos);
        handleReadySockets();
        sendPackets(nowNanos);
        deliverDuePackets();

        long waitNanos = senders.isEmpty() ? Long.MAX_VALUE : busyUntilNanos - System.nanoTime();
        DelayedPacket next = delayedPackets.peek();
        return next == null ? waitNanos : Math.min(waitNanos, next.arrivalNanos() - System.nanoTime());
    }

    private void handleReadySockets() {
        for (SelectionKey key : selector.selectedKeys()) {
            if (!key.isValid()) {
                continue;
            }
            RelayedStream stream = (RelayedStream) key.attachment();
            boolean readable = key.isReadable();
            key.interestOps(0);
            if (readable) {
                senders.addIdleFlow(stream, computePacketBytes());
            } else {
                stream.writeArrivedPackets();
            }
        }
        selector.selectedKeys().clear();
    }

    private void sendPackets(long nowNanos) {
        int sentBytes = 0;
        while (busyUntilNanos <= nowNanos && !senders.isEmpty() && sentBytes < MAX_BYTES_PER_PASS) {
            RelayedStream stream = senders.removeNextFlow();
            ByteBuf packet = stream.readPacket(computePacketBytes());
            if (packet == null) {
                continue;
            }
            sentBytes += packet.readableBytes();
            busyUntilNanos += Math.round(settings.computeTransferSeconds(packet.readableBytes()) * 1e9);
            long departureNanos = Math.max(busyUntilNanos, System.nanoTime());
            delayedPackets.add(new DelayedPacket(stream, packet, departureNanos + settings.computeOneWayDelayNanos()));
            if (packet.isReadable()) {
                senders.requeueFlow(stream, packet.readableBytes());
            }
        }
    }

    private void deliverDuePackets() {
        long nowNanos = System.nanoTime();
        while (!delayedPackets.isEmpty() && delayedPackets.element().arrivalNanos() <= nowNanos) {
            DelayedPacket packet = delayedPackets.remove();
            deliveredBytes.addAndGet(packet.data().readableBytes());
            packet.stream().deliverPacket(packet.data());
        }
    }

    /** A packet occupies the link for about 1 ms, which is the longest that a heartbeat waits. */
    private int computePacketBytes() {
        return Math.clamp(settings.rateBitsPerSecond() / Byte.SIZE / 1000, MIN_PACKET_BYTES, MAX_PACKET_BYTES);
    }
}
