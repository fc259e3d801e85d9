package dev.custody.lab.link;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One direction of the link. The rate cap applies to reading from the senders, so excess data waits
 * in each connection's own socket buffers and never in a shared queue. What was read then spends the one-way delay in a
 * {@link DelayLine}. A cut freezes both steps and discards nothing, like a TCP path that retransmits after an outage.
 */
final class LinkDirection extends SelectorLoop {
    private static final int MIN_PACKET_BYTES = 1500;
    private static final int MAX_PACKET_BYTES = 256 << 10;

    /** How much link time a thread that was scheduled late may still use. */
    private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** When the thread cannot keep up with the rate, this bounds how long it ignores newly readable sockets. */
    private static final int MAX_BYTES_PER_PASS = 1 << 20;

    /** A loopback write costs over twice as much as a read, so one thread reads and several write. */
    private static final int DELAY_LINE_COUNT = 3;

    private final FairQueue<RelayedStream> senders = new FairQueue<>();
    private final List<DelayLine> delayLines = new ArrayList<>();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private LinkSettings settings;
    private int nextLineIndex;
    private long busyUntilNanos = System.nanoTime();

    LinkDirection(LinkSettings settings) throws IOException {
        this.settings = settings;
    }

    void startThreads(String name) throws IOException {
        for (int lineIndex = 0; lineIndex < DELAY_LINE_COUNT; lineIndex++) {
            delayLines.add(new DelayLine());
            delayLines.getLast().startThread(name + "-write-" + lineIndex);
        }
        startThread(name + "-read");
    }

    synchronized void addStream(CountDownLatch openStreams, SocketChannel source, SocketChannel destination)
            throws IOException {
        nextLineIndex = (nextLineIndex + 1) % DELAY_LINE_COUNT;
        new RelayedStream(openStreams, source, destination, this, delayLines.get(nextLineIndex), bufferedBytes)
                .setReadInterest(true);
        wakeThread();
    }

    synchronized void updateSettings(LinkSettings newSettings) {
        settings = newSettings;
    }

    /** After this returns with {@code newCut} true, no byte and no close is delivered. */
    @Override
    synchronized void setCut(boolean newCut) {
        if (isCut() && !newCut) {
            busyUntilNanos = System.nanoTime();
        }
        super.setCut(newCut);
        delayLines.forEach(line -> line.setCut(newCut));
    }

    long getDeliveredBytes() {
        return delayLines.stream().mapToLong(DelayLine::getDeliveredBytes).sum();
    }

    @Override
    public synchronized void close() throws IOException {
        super.close();
        for (DelayLine line : delayLines) {
            line.close();
        }
    }

    @Override
    long runPass() {
        long nowNanos = System.nanoTime();
        // An idle link earns no credit, so a transfer never beats the configured rate.
        long earliestStartNanos = senders.isEmpty() ? nowNanos : nowNanos - MAX_CATCH_UP_NANOS;
        busyUntilNanos = Math.max(busyUntilNanos, earliestStartNanos);
        drainReadyStreams(stream -> {
            stream.setReadInterest(false);
            senders.addIdleFlow(stream, computePacketBytes());
        });
        sendPackets(nowNanos);
        return senders.isEmpty() ? Long.MAX_VALUE : busyUntilNanos - System.nanoTime();
    }

    private void sendPackets(long nowNanos) {
        int sentBytes = 0;
        while (busyUntilNanos <= nowNanos && !senders.isEmpty() && sentBytes < MAX_BYTES_PER_PASS) {
            RelayedStream stream = senders.removeNextFlow();
            ByteBuf packet = stream.readPacket(computePacketBytes());
            if (packet == null) {
                continue;
            }
            int packetBytes = packet.readableBytes();
            sentBytes += packetBytes;
            busyUntilNanos += Math.round(settings.computeTransferSeconds(packetBytes) * 1e9);
            long departureNanos = Math.max(busyUntilNanos, System.nanoTime());
            stream.getDelayLine().addPacket(stream, packet, departureNanos + settings.computeOneWayDelayNanos());
            if (packetBytes > 0) {
                senders.requeueFlow(stream, packetBytes);
            }
        }
    }

    /** A packet occupies the link for about 1 ms, which is the longest that a heartbeat waits. */
    private int computePacketBytes() {
        return Math.clamp(settings.rateBitsPerSecond() / Byte.SIZE / 1000, MIN_PACKET_BYTES, MAX_PACKET_BYTES);
    }
}
