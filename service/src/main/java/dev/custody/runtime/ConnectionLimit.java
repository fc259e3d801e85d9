package dev.custody.runtime;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the connections of one or more listeners. At the limit, a new connection displaces the oldest one that is
 * still in its handshake, so idle sockets cannot lock out real clients. An established one is never closed. Thread-safe.
 */
public final class ConnectionLimit<C> {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);

    private final String portName;
    private final int maxCount;
    private final Consumer<C> closeConnection;
    private final Set<C> connections = new HashSet<>();
    private final SequencedSet<C> handshakingConnections = new LinkedHashSet<>();

    public ConnectionLimit(String portName, int maxCount, Consumer<C> closeConnection) {
        this.portName = portName;
        this.maxCount = maxCount;
        this.closeConnection = closeConnection;
    }

    /** Returns false, and closes {@code connection}, if established connections fill the limit. */
    public boolean tryAddConnection(C connection) {
        C displaced;
        synchronized (this) {
            connections.add(connection);
            handshakingConnections.add(connection);
            if (connections.size() <= maxCount) {
                return true;
            }
            displaced = handshakingConnections.getFirst();
            removeConnection(displaced);
        }
        LOG.warn("{} is at its limit of {} connections; closing {}", portName, maxCount, displaced);
        closeConnection.accept(displaced);
        return !displaced.equals(connection);
    }

    public synchronized void markEstablished(C connection) {
        handshakingConnections.remove(connection);
    }

    public synchronized void removeConnection(C connection) {
        connections.remove(connection);
        handshakingConnections.remove(connection);
    }
}
