package dev.custody.lab.bench.probe;

import dev.custody.lab.local.Polling;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One hop of one stream. The sender writes the stream's index, which the receiver echoes once all later hops are open.
 * Chunks follow until the sender's half-close. The receiver replies with their CRC32C once it and all later hops have
 * synced them.
 */
final class ProbeConnection implements Closeable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(1);

    private final SocketChannel socket;

    ProbeConnection(SocketChannel socket) throws IOException {
        this.socket = socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    /** Retries while {@code address} refuses the connection, so that the processes can start in any order. */
    static ProbeConnection openStream(InetSocketAddress address, int streamIndex) throws IOException {
        List<SocketChannel> sockets = new ArrayList<>();
        if (!Polling.waitUntil(CONNECT_TIMEOUT, () -> {
            try {
                return sockets.add(SocketChannel.open(address));
            } catch (ConnectException _) {
                return false;
            }
        })) {
            throw new IOException("timeout: cannot connect to replica=" + address);
        }
        var connection = new ProbeConnection(sockets.getFirst());
        connection.sendLong(streamIndex);
        connection.expectLong("streamIndex", streamIndex);
        return connection;
    }

    void sendChunk(ByteBuffer chunk) throws IOException {
        sendBuffer(chunk);
    }

    /** Returns false at the end of the stream. */
    boolean receiveChunk(ByteBuffer chunk) throws IOException {
        if (socket.read(chunk.clear()) < 0) {
            return false;
        }
        fillBuffer(chunk);
        return true;
    }

    void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    void sendLong(long value) throws IOException {
        sendBuffer(ByteBuffer.allocate(Long.BYTES).putLong(value));
    }

    long receiveLong() throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
        fillBuffer(buffer);
        return buffer.getLong(0);
    }

    void expectLong(String name, long expectedValue) throws IOException {
        long value = receiveLong();
        if (value != expectedValue) {
            throw new IOException("replica=%s replied with %s=%d, expected %d"
                    .formatted(socket.getRemoteAddress(), name, value, expectedValue));
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void sendBuffer(ByteBuffer buffer) throws IOException {
        buffer.clear();
        while (buffer.hasRemaining()) {
            socket.write(buffer);
        }
    }

    private void fillBuffer(ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (socket.read(buffer) < 0) {
                throw new EOFException("peer=%s closed the connection".formatted(socket.getRemoteAddress()));
            }
        }
    }
}
