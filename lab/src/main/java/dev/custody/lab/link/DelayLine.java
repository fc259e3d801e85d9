package dev.custody.lab.link;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Holds the packets of some streams until their arrival times, and then writes them to their destinations. */
final class DelayLine extends SelectorLoop {
    private record DelayedPacket(RelayedStream stream, ByteBuf data, long arrivalNanos) {}

    private final Queue<DelayedPacket> packets = new ConcurrentLinkedQueue<>();
    private final AtomicLong deliveredBytes = new AtomicLong();

    /** Set before the thread can find {@link #packets} empty, so a producer that reads false need not wake it. */
    private volatile boolean idle;

    DelayLine() throws IOException {}

    /** Takes ownership of {@code data}, and never blocks. Packets are delivered in the order of the calls. */
    void addPacket(RelayedStream stream, ByteBuf data, long arrivalNanos) {
        packets.add(new DelayedPacket(stream, data, arrivalNanos));
        if (idle) {
            wakeThread();
        }
    }

    long getDeliveredBytes() {
        return deliveredBytes.get();
    }

    @Override
    long runPass() {
        drainReadyStreams(RelayedStream::writeArrivedPackets);
        long nowNanos = System.nanoTime();
        while (!packets.isEmpty() && packets.element().arrivalNanos() <= nowNanos) {
            DelayedPacket packet = packets.remove();
            deliveredBytes.addAndGet(packet.data().readableBytes());
            packet.stream().deliverPacket(packet.data());
        }
        idle = true;
        DelayedPacket next = packets.peek();
        idle = next == null;
        return next == null ? Long.MAX_VALUE : next.arrivalNanos() - System.nanoTime();
    }
}
