package dev.custody.lab.orders;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts orders on a loopback port. It greets a client with one line that identifies it. Each line from the client is
 * then an order, answered with {@code OK INDEX} once it is on the disk, or with {@code ERROR MESSAGE}.
 */
final class OrderServer implements Closeable {
    static final String ACKNOWLEDGEMENT_PREFIX = "OK ";
    private static final Logger LOG = LoggerFactory.getLogger(OrderServer.class);

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private final ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor();
    private final OrderLog log;
    private final String greeting;

    OrderServer(OrderLog log, String greeting) throws IOException {
        this.log = log;
        this.greeting = greeting;
    }

    static String formatGreeting(String region, String groupName, String serverName) {
        return "ORDERS %s %s %s".formatted(region, groupName, serverName);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Serves clients until {@link #close}, and returns when the orders in progress have been answered. */
    void serveClients() throws IOException {
        try (log;
                handlers) {
            try {
                acceptClients();
            } finally {
                clients.forEach(OrderServer::endInput);
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptClients() throws IOException {
        try {
            while (true) {
                Socket client = listener.accept();
                clients.add(client);
                handlers.execute(() -> serveClient(client));
            }
        } catch (IOException exception) {
            if (!listener.isClosed()) {
                throw exception;
            }
        }
    }

    private void serveClient(Socket client) {
        try (client) {
            InputStream input = new BufferedInputStream(client.getInputStream());
            writeLine(client, greeting);
            for (byte[] order = readLine(input); order != null; order = readLine(input)) {
                writeLine(client, storeOrder(order));
            }
        } catch (IOException exception) {
            LOG.debug("client connection ended", exception);
        } finally {
            clients.remove(client);
        }
    }

    private String storeOrder(byte[] order) {
        try {
            return ACKNOWLEDGEMENT_PREFIX + log.appendOrder(order);
        } catch (IOException | IllegalArgumentException exception) {
            return "ERROR " + String.valueOf(exception.getMessage()).replace('\n', ' ');
        }
    }

    /** Returns null at the end of the input. Of an oversized line, it keeps only enough for the line to be refused. */
    private static byte @Nullable [] readLine(InputStream input) throws IOException {
        var line = new ByteArrayOutputStream();
        for (int value = input.read(); value != '\n'; value = input.read()) {
            if (value < 0) {
                return null;
            }
            if (value != '\r' && line.size() <= OrderRecords.MAX_TEXT_BYTES) {
                line.write(value);
            }
        }
        return line.toByteArray();
    }

    private static void writeLine(Socket client, String line) throws IOException {
        client.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private static void endInput(Socket client) {
        try {
            client.shutdownInput();
        } catch (IOException exception) {
            LOG.debug("client has already disconnected", exception);
        }
    }
}
