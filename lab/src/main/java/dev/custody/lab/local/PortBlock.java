package dev.custody.lab.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An aligned block of loopback ports for one cluster, outside the host's ephemeral range so that no outgoing connection
 * takes the port of a node that is down.
 *
 * <p>A block is only chosen if all its ports are free. This object binds the first one, which excludes a concurrent
 * allocation. Keep it open for as long as the cluster may start again. Once it is closed, only the running link
 * emulator, which binds the first allocated port, keeps a later search from probing or taking the others.
 */
public final class PortBlock implements Closeable {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int FIRST_PORT = 5_120;
    private static final int END_PORT = 32_768;
    private static final int PORT_COUNT = 256;
    private static final int BLOCK_COUNT = (END_PORT - FIRST_PORT) / PORT_COUNT;

    private final ServerSocket reservation;
    private int allocatedCount = 1;

    private PortBlock(ServerSocket reservation) {
        this.reservation = reservation;
    }

    public static PortBlock reserveBlock() throws IOException {
        for (int basePort : listBasePorts()) {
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

    /** Random order makes it unlikely that a stopped cluster finds its block taken. Ephemeral blocks come last. */
    private static List<Integer> listBasePorts() throws IOException {
        String[] range = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", 2);
        int firstEphemeralPort = Integer.parseInt(range[0]);
        int lastEphemeralPort = Integer.parseInt(range[1]);
        List<Integer> basePorts = new ArrayList<>(IntStream.range(0, BLOCK_COUNT)
                .mapToObj(index -> FIRST_PORT + index * PORT_COUNT)
                .toList());
        Collections.shuffle(basePorts);
        basePorts.sort(
                Comparator.comparing(port -> port + PORT_COUNT > firstEphemeralPort && port <= lastEphemeralPort));
        return basePorts;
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
