package dev.custody.lab.link;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the two sockets of a connection, which its two streams share from different threads. */
final class RelayedConnection {
    private static final Logger LOG = LoggerFactory.getLogger(RelayedConnection.class);

    private final SocketChannel client;
    private final SocketChannel target;
    private final Runnable closeListener;
    private final AtomicInteger openStreamCount = new AtomicInteger(2);

    RelayedConnection(SocketChannel client, SocketChannel target, Runnable closeListener) {
        this.closeListener = closeListener;
        this.client = client;
        this.target = target;
    }

    /** Each stream calls this once. The sockets stay open until both have, so a half-close is relayed as one. */
    void releaseStream() {
        if (openStreamCount.decrementAndGet() == 0) {
            closeSocket(client);
            closeSocket(target);
            closeListener.run();
        }
    }

    static void closeSocket(SocketChannel socket) {
        try {
            socket.close();
        } catch (IOException exception) {
            LOG.warn("cannot close socket={}", socket, exception);
        }
    }
}
