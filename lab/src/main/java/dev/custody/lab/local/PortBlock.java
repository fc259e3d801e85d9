package dev.custody.lab.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * An aligned block of loopback ports for one cluster, below Linux's ephemeral range so that no outgoing connection
 * takes the port of a node that is down.
 *
 * <p>A block is only chosen if all its ports are free. This object binds the first one, which excludes a concurrent
 * allocation. Keep it open until a long-lived process, the link emulator, has bound the first allocated port: a later
 * search stops there, and never probes the port of a node that is about to restart.
 */
public final class PortBlock implements Closeable {
    private static final int FIRST_PORT = 10_240;
    private static final int END_PORT = 32_768;
    private static final int PORT_COUNT = 256;
    private static final int BLOCK_COUNT = (END_PORT - FIRST_PORT) / PORT_COUNT;

    private final ServerSocket reservation;
    private int allocatedCount = 1;

    private PortBlock(ServerSocket reservation) {
        this.reservation = reservation;
    }

    public static PortBlock reserveBlock() throws IOException {
        // A random start makes it unlikely that a stopped cluster finds its block taken.
        int firstBlockIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int attempt = 0; attempt < BLOCK_COUNT; attempt++) {
            int basePort = FIRST_PORT + (firstBlockIndex + attempt) % BLOCK_COUNT * PORT_COUNT;
            ServerSocket reservation;
            try {
                reservation = bindPort(basePort);
            } catch (BindException _) {
                continue;
            }
            if (IntStream.range(basePort + 1, basePort + PORT_COUNT).allMatch(PortBlock::isPortFree)) {
                return new PortBlock(reservation);
            }
            reservation.close();
        }
        throw new IOException("no %d consecutive loopback ports are free between %d and %d"
                .formatted(PORT_COUNT, FIRST_PORT, END_PORT - 1));
    }

    public int allocatePort() {
        if (allocatedCount == PORT_COUNT) {
            throw new IllegalStateException("all %d ports of the block are allocated".formatted(PORT_COUNT));
        }
        return reservation.getLocalPort() + allocatedCount++;
    }

    @Override
    public void close() throws IOException {
        reservation.close();
    }

    private static boolean isPortFree(int port) {
        try {
            bindPort(port).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
