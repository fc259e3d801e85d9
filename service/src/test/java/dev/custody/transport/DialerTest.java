package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DialerTest {
    /** Each shard's control connection, and that of the node's heartbeats. */
    private static final int DIALER_COUNT = Shards.COUNT + 1;

    /** Long enough for four overlapping attempts, and for a retransmission of each SYN. */
    private static final Duration PHASE_DURATION = Duration.ofSeconds(2);

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void startsOneTlsHandshakeForEachConnectionAfterASilentCut() throws Exception {
        var security = new FakeChannelSecurity();
        try (var listener = new ServerSocket(0, 4 * DIALER_COUNT, InetAddress.getLoopbackAddress());
                var node = new TestNode(RawPeer.ID, Transport.Scope.LINK, 0, security)) {
            fillBacklog(listener);
            node.transport.setRegionIds("north", "south");
            node.addRoute("silent", (InetSocketAddress) listener.getLocalSocketAddress());
            Thread.sleep(PHASE_DURATION);
            assertThat(security.dialedChannels).isEmpty();

            for (int remainingCount = sockets.size(); remainingCount > 0; remainingCount--) {
                listener.accept().close();
            }
            await().until(() -> security.dialedChannels.size() >= DIALER_COUNT);
            Thread.sleep(PHASE_DURATION);

            assertThat(security.dialedChannels).filteredOn(Channel::isOpen).hasSizeLessThanOrEqualTo(DIALER_COUNT);
        }
    }

    @Test
    void startsNoSecondTlsHandshakeWhenThePeerConnectsFirst() throws Exception {
        var security = new FakeChannelSecurity();
        try (var listener = new ServerSocket(0, 4 * DIALER_COUNT, InetAddress.getLoopbackAddress());
                var node = new TestNode(new NodeId("a", 1), Transport.Scope.LINK, 0, security)) {
            node.transport.setRegionIds("north", "south");
            node.addRoute(RawPeer.ID.name(), (InetSocketAddress) listener.getLocalSocketAddress());
            await().until(() -> security.dialedChannels.size() >= DIALER_COUNT);

            try (var peer = RawPeer.connectTo(node.address)) {
                assertThat(peer.exchangeHandshake(RawPeer.encodeHandshake("south", "a")))
                        .isTrue();
                peer.sendBytes(RawPeer.encodeFrame(RawPeer.encodePayload(1)));
                await().until(() -> !node.deliveries.isEmpty());
                Thread.sleep(PHASE_DURATION.dividedBy(4));
            }

            assertThat(security.dialedChannels).filteredOn(Channel::isOpen).hasSizeLessThanOrEqualTo(DIALER_COUNT);
        }
    }

    /** The kernel then drops further SYNs, as a silent cut does. */
    private void fillBacklog(ServerSocket listener) throws IOException {
        while (true) {
            var socket = new Socket();
            try {
                socket.connect(listener.getLocalSocketAddress(), 300);
            } catch (SocketTimeoutException _) {
                return;
            }
            sockets.add(socket);
        }
    }
}
