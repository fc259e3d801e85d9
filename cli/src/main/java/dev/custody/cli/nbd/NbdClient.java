package dev.custody.cli.nbd;

import dev.custody.security.NbdUrls;
import dev.custody.security.SslContexts;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;

/**
 * A thread-safe, pipelined connection to one NBD export. It costs one socket and one virtual thread, and never
 * reconnects. A refusal is an {@link NbdException}; after any other {@link IOException} the request's effect is unknown.
 *
 * <p>It shares no constant or parser with the server, so that a mistake in one cannot hide the same mistake in the other.
 *
 * <p>Asynchronous methods block only while the socket's send buffer is full. Their futures complete on the connection's
 * reader thread, so callbacks must not block.
 */
public final class NbdClient implements Closeable {
    private static final int KEEPALIVE_SECONDS = 5;
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
    private static final int REQUEST_MAGIC = 0x25609513;
    private static final int SIMPLE_REPLY_MAGIC = 0x67446698;
    private static final int STRUCTURED_REPLY_MAGIC = 0x668e33ef;
    private static final int REQUEST_HEADER_BYTES = 28;
    private static final int REPLY_FLAG_DONE = 1;
    private static final short CMD_READ = 0;
    private static final short CMD_WRITE = 1;
    private static final short CMD_DISC = 2;
    private static final short CMD_FLUSH = 3;
    private static final short CMD_WRITE_ZEROES = 6;
    private static final short CMD_BLOCK_STATUS = 7;
    private static final long MAX_BLOCK_STATUS_BYTES = (1L << 32) - (1 << 20);
    private static final int BLOCK_STATUS_QUEUE_DEPTH = 32;
    private static final byte[] NO_PAYLOAD = new byte[0];

    /** A range of the export. If {@code zero} is false, its content is unknown and may still be zero. */
    public record Extent(long offset, long length, boolean zero) {}

    private record StatusRequest(long offset, long endOffset, CompletableFuture<PendingRequest.Reply> reply) {}

    private final Socket socket;
    private final DataInputStream input;
    private final OutputStream output;
    private final String exportName;
    private final Duration timeout;
    private final NbdHandshake.Export export;
    private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
    private final AtomicLong replyCount = new AtomicLong();
    private long nextCookie;

    /** {@code stream} is {@code socket} or its TLS layer. Closing that layer could wait for a blocked writer. */
    private NbdClient(Socket socket, Socket stream, String exportName, Duration timeout) throws IOException {
        this.socket = socket;
        this.input = new DataInputStream(new BufferedInputStream(stream.getInputStream(), 2048));
        this.output = stream.getOutputStream();
        this.exportName = exportName;
        this.timeout = timeout;
        this.export = new NbdHandshake(input, output, exportName).openExport();
    }

    /** Connects to {@code exportName} on {@code server}, which is {@code nbd://HOST:PORT} or as in {@link NbdUrls}. */
    public static NbdClient connect(URI server, String exportName) throws IOException {
        return connect(server, exportName, DEFAULT_TIMEOUT);
    }

    /** {@code timeout} bounds each step of the handshake, and each blocking method's wait for a reply. */
    public static NbdClient connect(URI server, String exportName, Duration timeout) throws IOException {
        Socket socket = new Socket();
        try {
            int timeoutMillis = Math.toIntExact(timeout.toMillis());
            socket.setTcpNoDelay(true);
            // A server that loses power closes nothing. Once it is back, it answers a keepalive probe with a reset.
            socket.setKeepAlive(true);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
            socket.setSoTimeout(timeoutMillis);
            socket.connect(new InetSocketAddress(server.getHost(), server.getPort()), timeoutMillis);
            NbdClient client = new NbdClient(socket, openStream(socket, server, exportName), exportName, timeout);
            socket.setSoTimeout(0);
            Thread.ofVirtual().name("nbd-client-" + exportName).start(client::readReplies);
            return client;
        } catch (IOException | RuntimeException exception) {
            socket.close();
            throw exception;
        }
    }

    /** Exchanges the greeting, and returns the socket that carries the rest: with TLS if {@code server} asks for it. */
    private static Socket openStream(Socket socket, URI server, String exportName) throws IOException {
        var handshake =
                new NbdHandshake(new DataInputStream(socket.getInputStream()), socket.getOutputStream(), exportName);
        handshake.exchangeGreeting();
        Path tlsDirectory = NbdUrls.findTlsDirectory(server);
        if (tlsDirectory == null) {
            return socket;
        }
        handshake.requestTls();
        var stream = (SSLSocket) SslContexts.createForNbdClient(tlsDirectory)
                .getSocketFactory()
                .createSocket(socket, server.getHost(), server.getPort(), true);
        SSLParameters parameters = stream.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        stream.setSSLParameters(parameters);
        return stream;
    }

    public long getSizeBytes() {
        return export.sizeBytes();
    }

    public long getReplyCount() {
        return replyCount.get();
    }

    public boolean isReadOnly() {
        return export.readOnly();
    }

    public CompletableFuture<byte[]> readAsync(long offset, int length) {
        return sendRequest(CMD_READ, offset, length, NO_PAYLOAD).thenApply(PendingRequest.Reply::data);
    }

    public CompletableFuture<Void> writeAsync(long offset, byte[] data) {
        return sendRequest(CMD_WRITE, offset, data.length, data).thenAccept(_ -> {});
    }

    public CompletableFuture<Void> writeZeroesAsync(long offset, int length) {
        return sendRequest(CMD_WRITE_ZEROES, offset, length, NO_PAYLOAD).thenAccept(_ -> {});
    }

    public CompletableFuture<Void> flushAsync() {
        return sendRequest(CMD_FLUSH, 0, 0, NO_PAYLOAD).thenAccept(_ -> {});
    }

    public byte[] read(long offset, int length) throws IOException {
        return awaitReply(readAsync(offset, length));
    }

    public void write(long offset, byte[] data) throws IOException {
        awaitReply(writeAsync(offset, data));
    }

    public void writeZeroes(long offset, int length) throws IOException {
        awaitReply(writeZeroesAsync(offset, length));
    }

    public void flush() throws IOException {
        awaitReply(flushAsync());
    }

    /** Returns, in order, all the extents of the export that block status does not report as zero. */
    public List<Extent> listDataExtents() throws IOException {
        List<Extent> dataExtents = new ArrayList<>();
        Queue<StatusRequest> requests = new ArrayDeque<>();
        long nextOffset = 0;
        while (nextOffset < getSizeBytes() || !requests.isEmpty()) {
            if (nextOffset < getSizeBytes() && requests.size() < BLOCK_STATUS_QUEUE_DEPTH) {
                long endOffset = Math.min(nextOffset + MAX_BLOCK_STATUS_BYTES, getSizeBytes());
                requests.add(requestStatus(nextOffset, endOffset));
                nextOffset = endOffset;
            } else {
                collectDataExtents(requests.remove(), dataExtents);
            }
        }
        return dataExtents;
    }

    /** Waits for a future of this client, and throws its failure as the blocking methods do. */
    public <T> T awaitReply(CompletableFuture<T> future) throws IOException {
        try {
            return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception.getCause());
        } catch (TimeoutException _) {
            throw new SocketTimeoutException(
                    "export=%s sent no reply within timeout=%s".formatted(exportName, timeout));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for export=" + exportName);
        }
    }

    /** Closes the connection and fails the requests that are still unanswered. Without any, it sends DISC first. */
    @Override
    public void close() throws IOException {
        if (pendingRequests.isEmpty()) {
            var _ = sendRequest(CMD_DISC, 0, 0, NO_PAYLOAD);
        }
        socket.close();
    }

    private StatusRequest requestStatus(long offset, long endOffset) {
        return new StatusRequest(
                offset, endOffset, sendRequest(CMD_BLOCK_STATUS, offset, endOffset - offset, NO_PAYLOAD));
    }

    /** A reply may describe only the start of the requested range, so this asks again for the rest. */
    private void collectDataExtents(StatusRequest firstRequest, List<Extent> dataExtents) throws IOException {
        StatusRequest request = firstRequest;
        while (true) {
            List<Extent> extents = awaitReply(request.reply()).extents();
            if (extents.isEmpty()) {
                throw new ProtocolException("block status at offset=" + request.offset() + " has no extent");
            }
            extents.stream().filter(extent -> !extent.zero()).forEach(dataExtents::add);
            long offset = extents.getLast().offset() + extents.getLast().length();
            if (offset >= request.endOffset()) {
                return;
            }
            request = requestStatus(offset, request.endOffset());
        }
    }

    private CompletableFuture<PendingRequest.Reply> sendRequest(
            short command, long offset, long length, byte[] payload) {
        PendingRequest request = new PendingRequest(exportName, offset, length, command == CMD_READ ? (int) length : 0);
        try {
            writeRequest(request, command, offset, length, payload);
        } catch (IOException exception) {
            failConnection(exception);
        }
        return request.future;
    }

    private synchronized void writeRequest(
            PendingRequest request, short command, long offset, long length, byte[] payload) throws IOException {
        long cookie = nextCookie++;
        pendingRequests.put(cookie, request);
        output.write(ByteBuffer.allocate(REQUEST_HEADER_BYTES + payload.length)
                .putInt(REQUEST_MAGIC)
                .putShort((short) 0)
                .putShort(command)
                .putLong(cookie)
                .putLong(offset)
                .putInt((int) length)
                .put(payload)
                .array());
    }

    private void readReplies() {
        try {
            while (true) {
                readReply();
            }
        } catch (IOException | RuntimeException exception) {
            failConnection(exception);
        }
    }

    private void readReply() throws IOException {
        int magic = input.readInt();
        if (magic != SIMPLE_REPLY_MAGIC && magic != STRUCTURED_REPLY_MAGIC) {
            throw new ProtocolException("unknown reply magic=0x" + Integer.toHexString(magic));
        }
        // A simple reply has its error code here; a structured one has its flags and its chunk type.
        int status = input.readInt();
        long cookie = input.readLong();
        PendingRequest request = pendingRequests.get(cookie);
        if (request == null) {
            throw new ProtocolException("reply with unknown cookie=" + cookie);
        }
        if (magic == STRUCTURED_REPLY_MAGIC) {
            request.readChunk(input, status & 0xffff, input.readInt());
            if (((status >>> 16) & REPLY_FLAG_DONE) == 0) {
                return;
            }
        } else if (status != 0) {
            request.recordError(status, "");
        }
        pendingRequests.remove(cookie);
        replyCount.incrementAndGet();
        request.completeFuture();
    }

    private void failConnection(Exception cause) {
        IOException failure = new IOException("connection to export=%s ended: %s".formatted(exportName, cause), cause);
        // Close first: a request that is registered after the loop below then fails in its own write.
        try {
            socket.close();
        } catch (IOException exception) {
            failure.addSuppressed(exception);
        }
        for (Long cookie : List.copyOf(pendingRequests.keySet())) {
            PendingRequest request = pendingRequests.remove(cookie);
            if (request != null) {
                request.future.completeExceptionally(failure);
            }
        }
    }
}
