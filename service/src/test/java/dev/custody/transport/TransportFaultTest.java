package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.custody.model.NodeId;
import dev.custody.model.Wire;
import dev.custody.transport.TestNode.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a node against a peer that is misconfigured, corrupt, silent or stalled. */
final class TransportFaultTest {
    private static final Duration SILENCE_TIMEOUT = Ticks.DURATION.multipliedBy(Ticks.TIMEOUT + 2);

    private static final int JUMBO_FRAME_BYTES = 9000;

    @AutoClose
    private final TestNode node = new TestNode(new NodeId("a", 1), Transport.Scope.LINK, 0);

    private final List<AutoCloseable> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws Exception {
        for (AutoCloseable socket : sockets) {
            socket.close();
        }
        assertThat(node.fatalFailures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # paired, regionId, receiverName, expectedAccepted
        true,     south,    a,            true
        true,     north,    a,            false
        true,     south,    b,            false
        false,    south,    a,            false
        """)
    void acceptsOnlyThePairedRegionAndItsOwnName(
            boolean paired, String regionId, String receiverName, boolean expectedAccepted) throws IOException {
        if (paired) {
            pairNode();
        }

        assertThat(connectPeer().exchangeHandshake(RawPeer.encodeHandshake(regionId, receiverName)))
                .isEqualTo(expectedAccepted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # peerVersion | peerOldestCompatible | expectedMessage
        4 | 4 | it has protocol version 4, and this node has version 5; upgrade that node to version 5
        7 | 6 | it has protocol version 7, and this node has version 5; upgrade this node to version 6
        """)
    void refusesIncompatibleProtocolVersion(int peerVersion, int peerOldestCompatible, String expectedMessage)
            throws IOException {
        pairNode();
        byte[] handshake = encodeHandshake(peerVersion, peerOldestCompatible);

        assertThat(connectPeer().exchangeHandshake(handshake)).isFalse();
        assertThatThrownBy(() -> Handshake.decodeBody(handshake)).hasMessageContaining(expectedMessage);
    }

    @Test
    void acceptsLaterCompatibleReleaseAndDropsOnlyItsUnknownMessage() throws IOException {
        @Wire(99)
        record LaterMessage() implements Message {}
        pairNode();
        RawPeer peer = connectPeer();

        assertThat(peer.exchangeHandshake(encodeHandshake(ProtocolVersion.CURRENT + 1, ProtocolVersion.CURRENT)))
                .isTrue();
        peer.sendBytes(
                RawPeer.encodeFrame(new WireCodec(List.of(LaterMessage.class)).encodeMessage(new LaterMessage())));
        peer.sendBytes(RawPeer.encodeFrame(RawPeer.encodePayload(1)));

        await().untilAsserted(() -> assertThat(node.listReceivedNumbers()).containsExactly(1));
    }

    private static byte[] encodeHandshake(int version, int oldestCompatible) {
        return ByteBuffer.wrap(RawPeer.encodeHandshake("south", "a"))
                .position(Long.BYTES)
                .putInt(version)
                .putInt(oldestCompatible)
                .array();
    }

    @Test
    void deliversNothingAfterACorruptFrame() throws IOException {
        RawPeer peer = connectPairedPeer();
        byte[] valid = RawPeer.encodeFrame(RawPeer.encodePayload(1));
        byte[] corrupt = valid.clone();
        corrupt[corrupt.length - 1] ^= 1;

        peer.sendBytes(ByteBuffer.allocate(3 * valid.length)
                .put(valid)
                .put(corrupt)
                .put(valid)
                .array());
        peer.waitUntilClosed();

        assertThat(node.listReceivedNumbers()).containsExactly(1);
    }

    @Test
    void keepsAConnectionWhoseFrameArrivesSlowerThanTheTimeout() throws Exception {
        RawPeer peer = connectPairedPeer();
        byte[] frame = RawPeer.encodeFrame(RawPeer.encodePayload(1));

        for (byte value : frame) {
            peer.sendBytes(new byte[] {value});
            Thread.sleep(SILENCE_TIMEOUT.dividedBy(frame.length));
        }

        await().until(() -> node.listReceivedNumbers().equals(List.of(1)));
    }

    @Test
    void doesNotCountItsOwnStallAsSilence() throws Exception {
        RawPeer peer = connectPairedPeer();
        peer.sendBytes(RawPeer.encodeFrame(new byte[0]));
        await().until(() -> node.isReachable("raw"));

        boolean reachableAfterStall = node.queryNetwork(network -> {
            new CompletableFuture<>()
                    .completeOnTimeout(null, SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            return network.isReachable("raw");
        });
        peer.sendBytes(RawPeer.encodeFrame(RawPeer.encodePayload(1)));

        assertThat(reachableAfterStall).isTrue();
        await().until(() -> node.listReceivedNumbers().equals(List.of(1)));
    }

    @Test
    void closesASilentConnectionAndDialsUntilAnAttemptIsAnswered() throws IOException {
        ServerSocket listener = openListener();
        establishDial(listener, false).waitUntilClosed();
        await().until(() -> !node.isReachable("raw"));

        acceptDial(listener, false);
        RawPeer healed = establishDial(listener, false);
        node.sendMessage("raw", new Payload(1, false, new byte[100]));

        assertThat(readMessageBody(healed)).isEqualTo(RawPeer.encodePayload(1));
    }

    @Test
    void dialsAgainWithTlsOnlyAfterTheUnansweredHandshakeHasEnded() throws IOException {
        try (var dialingNode = new TestNode(node.id, Transport.Scope.LINK, 0, new FakeChannelSecurity())) {
            ServerSocket listener = openListener(dialingNode);
            RawPeer first = acceptDial(listener, false);

            acceptDial(listener, false);

            assertThat(first.exchangeHandshake(encodeReply(false))).isFalse();
        }
    }

    @Test
    void closesAConnectionWhoseQueueExceedsTheLimit() throws IOException {
        ServerSocket listener = openListener();
        RawPeer control = establishDial(listener, false);
        establishDial(listener, true);
        await().until(() -> node.getGeneration("raw") == 2);
        byte[] data = new byte[8 << 20];

        for (int number = 0; number < Connection.MAX_QUEUED_BYTES / data.length + 8; number++) {
            control.sendBytes(RawPeer.encodeFrame(new byte[0]));
            node.sendMessage("raw", new Payload(number, true, data));
        }

        // The node dials a new bulk connection, while the control connection stays open.
        establishDial(listener, true);
        await().until(() -> node.getGeneration("raw") == 3);
    }

    private void pairNode() {
        pairNode(node);
    }

    private static void pairNode(TestNode testNode) {
        testNode.transport.setRegionIds("north", "south");
    }

    @Test
    void closesTheConnectionAfterAMessageWithAMissingField() throws IOException {
        RawPeer peer = connectPairedPeer();
        peer.sendBytes(RawPeer.encodeFrame(RawPeer.encodeMessage(new TestNode.Payload(1, false, null))));
        peer.waitUntilClosed();

        connectPairedPeer().sendBytes(RawPeer.encodeFrame(RawPeer.encodePayload(2)));
        await().until(() -> node.listReceivedNumbers().contains(2));
        assertThat(node.listReceivedNumbers()).containsExactly(2);
        assertThat(node.fatalFailures).isEmpty();
    }

    private RawPeer connectPeer() throws IOException {
        RawPeer peer = RawPeer.connectTo(node.address);
        sockets.add(peer);
        return peer;
    }

    private RawPeer connectPairedPeer() throws IOException {
        pairNode();
        RawPeer peer = connectPeer();
        assertThat(peer.exchangeHandshake(RawPeer.encodeHandshake("south", "a")))
                .isTrue();
        return peer;
    }

    @Test
    void redialsWithLargeHandshakeWhenOnlyDataIsLostInsideARegion() throws Exception {
        var regionNode = new TestNode(new NodeId("a", 1), Transport.Scope.REGION, 0);
        sockets.add(regionNode);
        ServerSocket listener = openListener(regionNode);
        RawPeer control = establishDial(listener, false);
        startHeartbeats(control);
        establishDial(listener, true);

        regionNode.sendMessage("raw", new Payload(1, true, new byte[16 << 10]));

        await().atMost(Ticks.DURATION.multipliedBy(Ticks.BULK_TIMEOUT))
                .until(() -> !regionNode.<Boolean>queryNetwork(network -> network.isConnected("raw")));
        assertThat(readControlHandshake(listener)).hasSizeGreaterThan(JUMBO_FRAME_BYTES);
        assertThat(regionNode.<Boolean>queryNetwork(network -> network.isConnected("raw")))
                .isFalse();
    }

    /** Log entries use the control connection. If a small handshake restored it, the next entry would stall it again. */
    @Test
    void redialsWithLargeHandshakeAfterAControlConnectionStallsInsideARegion() throws Exception {
        var regionNode = new TestNode(new NodeId("a", 1), Transport.Scope.REGION, 0);
        sockets.add(regionNode);
        ServerSocket listener = openListener(regionNode);
        RawPeer control = establishDial(listener, false);
        regionNode.sendMessage("raw", new Payload(1, false, new byte[16 << 10]));
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(1))
                .until(() -> control.readFrame() == null);

        assertThat(readControlHandshake(listener)).hasSizeGreaterThan(JUMBO_FRAME_BYTES);
    }

    private static byte[] readControlHandshake(ServerSocket listener) throws IOException {
        while (true) {
            try (var peer = new RawPeer(listener.accept())) {
                byte[] body = peer.readFrame();
                if (body != null
                        && Handshake.decodeBody(body).shardIndex() == TestNode.SHARD_INDEX
                        && !Handshake.decodeBody(body).bulk()) {
                    return body;
                }
            }
        }
    }

    private ServerSocket openListener() throws IOException {
        return openListener(node);
    }

    @Test
    void redialsOnlyTheBulkConnectionThatDiedSilentlyOnTheLink() throws Exception {
        ServerSocket listener = openListener();
        startHeartbeats(establishDial(listener, false));
        RawPeer deadConnection = establishDial(listener, true);
        node.sendMessage("raw", new Payload(1, true, new byte[100]));

        // The node sends heartbeats at an interval of its own ticks, so their count measures its timeout.
        int frameCount = 0;
        while (deadConnection.readFrame() != null) {
            frameCount++;
        }

        assertThat(frameCount).isLessThan(Ticks.BULK_TIMEOUT / Ticks.BULK_HEARTBEAT_INTERVAL / 2);
        assertThat(node.<Boolean>queryNetwork(network -> network.isConnected("raw")))
                .isTrue();
        await().until(() -> node.queryNetwork(network -> network.isBulkPathStalled("raw")));
        await().pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> acceptsLargeHandshake(listener));
        RawPeer replacement = establishDial(listener, true);
        assertThat(node.<Boolean>queryNetwork(network -> network.isBulkPathStalled("raw")))
                .isFalse();
        node.sendMessage("raw", new Payload(2, true, new byte[100]));
        assertThat(readMessageBody(replacement)).isNotEmpty();
    }

    private static boolean acceptsLargeHandshake(ServerSocket listener) throws IOException {
        try (var peer = new RawPeer(listener.accept())) {
            byte[] handshake = peer.readFrame();
            return handshake != null && handshake.length > JUMBO_FRAME_BYTES;
        }
    }

    private void startHeartbeats(RawPeer peer) {
        var heartbeats = Executors.newSingleThreadScheduledExecutor();
        sockets.addFirst(heartbeats);
        Callable<?> sendHeartbeat = () -> {
            peer.sendBytes(RawPeer.encodeFrame(new byte[0]));
            return null;
        };
        var _ = heartbeats.scheduleAtFixedRate(
                () -> new FutureTask<>(sendHeartbeat).run(), 0, 100, TimeUnit.MILLISECONDS);
    }

    private ServerSocket openListener(TestNode dialingNode) throws IOException {
        var listener = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        listener.setSoTimeout(30_000);
        sockets.add(listener);
        pairNode(dialingNode);
        dialingNode.addRoute("raw", (InetSocketAddress) listener.getLocalSocketAddress());
        return listener;
    }

    /** Returns the next dial of the given kind from the shard under test. */
    private RawPeer acceptDial(ServerSocket listener, boolean bulk) throws IOException {
        while (true) {
            var peer = new RawPeer(listener.accept());
            sockets.add(peer);
            byte[] body = peer.readFrame();
            Handshake request = body == null ? null : Handshake.decodeBody(body);
            if (request != null && request.shardIndex() == TestNode.SHARD_INDEX && request.bulk() == bulk) {
                return peer;
            }
        }
    }

    /** Answers dials until the node confirms one with a heartbeat. It may have abandoned the earlier ones. */
    private RawPeer establishDial(ServerSocket listener, boolean bulk) throws IOException {
        byte[] reply = encodeReply(bulk);
        RawPeer peer;
        do {
            peer = acceptDial(listener, bulk);
        } while (!peer.exchangeHandshake(reply));
        return peer;
    }

    private static byte[] encodeReply(boolean bulk) {
        return new Handshake("south", RawPeer.ID, "a", TestNode.SHARD_INDEX, bulk, bulk).encodeBody();
    }

    private static byte[] readMessageBody(RawPeer peer) throws IOException {
        byte[] body;
        do {
            body = peer.readFrame();
        } while (body.length == 0);
        return body;
    }
}
