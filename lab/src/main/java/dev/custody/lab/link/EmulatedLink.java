package dev.custody.lab.link;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A full-duplex link: accepts connections on each route and relays them through its two directions. */
final class EmulatedLink implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(EmulatedLink.class);

    /** During a cut new connections wait here, unanswered. Once it is full, the kernel drops their SYNs. */
    private static final int LISTEN_BACKLOG = 256;

    /** Autotuning would let one socket absorb tens of seconds of a slow link's traffic. */
    private static final int RECEIVE_BUFFER_BYTES = 512 << 10;

    private static final int DEREGISTRATION_POLL_MILLIS = 5;

    private final LinkDirection northToSouth;
    private final LinkDirection southToNorth;
    private final List<ServerSocketChannel> listeners = new ArrayList<>();
    private final ExecutorService connectors = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore connectionPermits;
    private LinkSettings settings;
    private boolean cut;

    /** Connections beyond {@code maxConnectionCount} wait, unanswered, until others have closed. */
    EmulatedLink(LinkSettings settings, int maxConnectionCount) throws IOException {
        connectionPermits = new Semaphore(maxConnectionCount, true);
        this.settings = settings;
        northToSouth = new LinkDirection(settings);
        southToNorth = new LinkDirection(settings);
        northToSouth.startThreads("to-south");
        southToNorth.startThreads("to-north");
    }

    void openRoute(LinkConfiguration.Route route) throws IOException {
        ServerSocketChannel listener = ServerSocketChannel.open();
        listeners.add(listener);
        listener.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
        try {
            listener.bind(toLoopbackAddress(route.listenPort()), LISTEN_BACKLOG);
        } catch (BindException exception) {
            throw new IOException("cannot listen on port=" + route.listenPort(), exception);
        }
        connectors.execute(() -> acceptConnections(listener, route));
    }

    synchronized void setCut(boolean newCut) {
        LOG.info("cut={}", newCut);
        cut = newCut;
        northToSouth.setCut(newCut);
        southToNorth.setCut(newCut);
        notifyAll();
    }

    synchronized void updateSettings(LinkSettings newSettings) {
        LOG.info("settings={}", newSettings);
        settings = newSettings;
        northToSouth.updateSettings(newSettings);
        southToNorth.updateSettings(newSettings);
    }

    synchronized LinkStatus getStatus() {
        return new LinkStatus(
                northToSouth.getDeliveredBytes(),
                southToNorth.getDeliveredBytes(),
                cut,
                settings.rttMillis(),
                settings.rateBitsPerSecond());
    }

    @Override
    public void close() throws IOException {
        northToSouth.close();
        southToNorth.close();
        connectors.shutdownNow();
        connectors.close();
        for (ServerSocketChannel listener : listeners) {
            listener.close();
        }
    }

    static InetSocketAddress toLoopbackAddress(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    private void acceptConnections(ServerSocketChannel listener, LinkConfiguration.Route route) {
        try {
            while (true) {
                waitUntilHealed();
                connectionPermits.acquire();
                SocketChannel client = listener.accept();
                connectors.execute(() -> relayConnection(client, route));
            }
        } catch (ClosedChannelException | InterruptedException _) {
            // close() ends the thread.
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot accept on port=" + route.listenPort(), exception);
        }
    }

    /** Owns both sockets. They stay open until both streams have ended, so a half-close is relayed as one. */
    private void relayConnection(SocketChannel client, LinkConfiguration.Route route) {
        try (client;
                SocketChannel target = SocketChannel.open()) {
            // The TCP handshake that a real link would need.
            Thread.sleep(getStatus().rttMillis());
            waitUntilHealed();
            target.connect(toLoopbackAddress(route.targetPort()));
            target.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
            for (SocketChannel socket : List.of(client, target)) {
                socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            }
            var openStreams = new CountDownLatch(2);
            (route.targetInNorth() ? southToNorth : northToSouth).addStream(openStreams, client, target);
            (route.targetInNorth() ? northToSouth : southToNorth).addStream(openStreams, target, client);
            openStreams.await();
            // Closing a registered socket would not free its descriptor before the permit is released.
            while (client.isRegistered() || target.isRegistered()) {
                Thread.sleep(DEREGISTRATION_POLL_MILLIS);
            }
        } catch (IOException | InterruptedException | ClosedSelectorException exception) {
            LOG.debug("cannot relay to targetPort={}", route.targetPort(), exception);
        } finally {
            connectionPermits.release();
        }
    }

    private synchronized void waitUntilHealed() throws InterruptedException {
        while (cut) {
            wait();
        }
    }
}
