package dev.custody.control.ensemble;

import dev.custody.runtime.ConnectionLimit;
import dev.custody.runtime.DescriptorBudget;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the first message of each connection to the election port on its own thread. ZooKeeper reads it on the accepting
 * thread, where each idle connection would delay the members' by its timeout.
 */
final class ElectionConnections extends QuorumCnxManager {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionConnections.class);

    /** ZooKeeper's default. */
    private static final int MAX_DIALING_THREAD_COUNT = 20;

    /** ZooKeeper's limit. */
    private static final int MAX_ADDRESS_BYTES = 2048;

    private final Set<Long> serverIds;
    private final ConnectionLimit<Thread> handshakes =
            new ConnectionLimit<>("election_port", DescriptorBudget.MAX_HANDSHAKE_COUNT, RecoveryPort::stopSender);
    private final AtomicLong acceptedCount = new AtomicLong();
    private final Map<Long, Long> lastSequenceNumbersByServerId = new HashMap<>();

    ElectionConnections(QuorumPeer peer) {
        super(
                peer,
                peer.getMyId(),
                peer.getView(),
                new NullQuorumAuthServer(),
                new NullQuorumAuthLearner(),
                peer.getTickTime() * peer.getSyncLimit(),
                peer.getQuorumListenOnAllIPs(),
                MAX_DIALING_THREAD_COUNT,
                /* quorumSaslAuthEnabled= */ false);
        serverIds = Set.copyOf(peer.getView().keySet());
    }

    @Override
    public void receiveConnection(Socket socket) {
        long sequenceNumber = acceptedCount.incrementAndGet();
        Thread reader =
                Thread.ofVirtual().name(socket.toString()).unstarted(() -> identifyConnection(socket, sequenceNumber));
        handshakes.tryAddConnection(reader);
        reader.start();
    }

    private void identifyConnection(Socket socket, long sequenceNumber) {
        try {
            var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            long serverId = peekServerId(input);
            handshakes.removeConnection(Thread.currentThread());
            adoptConnection(new BufferedSocket(socket, input), serverId, sequenceNumber);
        } catch (IOException | RuntimeException failure) {
            LOG.debug("closing the election connection from {}", socket.getRemoteSocketAddress(), failure);
            IOUtils.closeStream(socket);
            handshakes.removeConnection(Thread.currentThread());
        }
    }

    /** Buffers the whole first message, so that ZooKeeper reads it without blocking. */
    private long peekServerId(DataInputStream input) throws IOException {
        input.mark(2 * Long.BYTES + Integer.BYTES + MAX_ADDRESS_BYTES);
        long version = input.readLong();
        if (version != PROTOCOL_VERSION_V1) {
            throw new ProtocolException("version=%d, expected %d".formatted(version, PROTOCOL_VERSION_V1));
        }
        long serverId = input.readLong();
        int addressBytes = input.readInt();
        if (!serverIds.contains(serverId) || addressBytes < 0 || addressBytes > MAX_ADDRESS_BYTES) {
            throw new ProtocolException(
                    "serverId=%d or addressBytes=%d is out of range".formatted(serverId, addressBytes));
        }
        input.readFully(new byte[addressBytes]);
        input.reset();
        return serverId;
    }

    /** A connection replaces the member's previous one, so one that the member has abandoned must not overtake its successor. */
    private void adoptConnection(Socket socket, long serverId, long sequenceNumber) throws IOException {
        synchronized (lastSequenceNumbersByServerId) {
            if (lastSequenceNumbersByServerId.merge(serverId, sequenceNumber, Math::max) != sequenceNumber) {
                throw new SocketException("serverId=%d has a newer connection".formatted(serverId));
            }
            super.receiveConnection(socket);
        }
    }

    /** Delegates the methods that {@link QuorumCnxManager} calls on an accepted socket. */
    private static final class BufferedSocket extends Socket {
        private final Socket socket;
        private final InputStream input;

        BufferedSocket(Socket socket, InputStream input) {
            this.socket = socket;
            this.input = input;
        }

        @Override
        public InputStream getInputStream() {
            return input;
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return socket.getOutputStream();
        }

        @Override
        public void setSoTimeout(int timeoutMillis) throws SocketException {
            socket.setSoTimeout(timeoutMillis);
        }

        @Override
        public InetAddress getInetAddress() {
            return socket.getInetAddress();
        }

        @Override
        public SocketAddress getRemoteSocketAddress() {
            return socket.getRemoteSocketAddress();
        }

        @Override
        public boolean isClosed() {
            return socket.isClosed();
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
