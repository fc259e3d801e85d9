package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.NodeId;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sends corrupted handshakes, frames and messages. The node must stay up, and must deliver no corrupt frame. */
@Tag("fuzz")
final class TransportFuzzTest {
    private static final byte[] HANDSHAKE = RawPeer.encodeHandshake("south", "a");
    private static final byte[] MESSAGE = RawPeer.encodePayload(1);

    @AutoClose
    private final TestNode node = new TestNode(new NodeId("a", 1), Transport.Scope.LINK, 0);

    @BeforeEach
    void pairNode() {
        node.transport.setRegionIds("north", "south");
    }

    @AfterEach
    void checkNode() throws IOException {
        node.deliveries.clear();
        sendAfterHandshake(RawPeer.encodeFrame(RawPeer.encodePayload(2)));
        await().until(() -> node.listReceivedNumbers().contains(2));
        assertThat(node.fatalFailures).isEmpty();
    }

    @Test
    void survivesCorruptedHandshakes() throws IOException {
        for (int seed = 0; seed < ByteMutator.CASE_COUNT; seed++) {
            try (RawPeer peer = RawPeer.connectTo(node.address)) {
                sendAndDrain(peer, RawPeer.encodeFrame(ByteMutator.mutateBytes(HANDSHAKE, new SplittableRandom(seed))));
            }
        }
    }

    @Test
    void deliversNoCorruptedFrame() throws IOException {
        byte[] frame = RawPeer.encodeFrame(MESSAGE);
        for (int seed = 0; seed < ByteMutator.CASE_COUNT; seed++) {
            byte[] mutated = ByteMutator.mutateBytes(frame, new SplittableRandom(seed));
            sendAfterHandshake(mutated);
            assertThat(node.deliveries).as("seed=%d", seed).hasSize(Arrays.equals(frame, mutated) ? 1 : 0);
            node.deliveries.clear();
        }
    }

    @Test
    void survivesMalformedMessagesWithValidChecksums() throws IOException {
        for (int seed = 0; seed < ByteMutator.CASE_COUNT; seed++) {
            sendAfterHandshake(RawPeer.encodeFrame(ByteMutator.mutateBytes(MESSAGE, new SplittableRandom(seed))));
            node.deliveries.clear();
        }
    }

    @Test
    void allocatesNothingForAClaimedLength() throws IOException {
        byte[] header = ByteBuffer.allocate(Frames.HEADER_BYTES)
                .putInt(Frames.MAX_BODY_BYTES)
                .array();
        List<RawPeer> peers = new ArrayList<>();
        while (peers.size() < 200) {
            peers.add(RawPeer.connectTo(node.address));
            assertThat(peers.getLast().exchangeHandshake(HANDSHAKE)).isTrue();
            peers.getLast().sendBytes(header);
        }
        for (RawPeer peer : peers) {
            peer.close();
        }
    }

    private void sendAfterHandshake(byte[] bytes) throws IOException {
        try (RawPeer peer = RawPeer.connectTo(node.address)) {
            assertThat(peer.exchangeHandshake(HANDSHAKE)).isTrue();
            sendAndDrain(peer, bytes);
        }
    }

    private static void sendAndDrain(RawPeer peer, byte[] bytes) throws IOException {
        try {
            peer.sendBytes(bytes);
            peer.socket.shutdownOutput();
            peer.waitUntilClosed();
        } catch (SocketException _) {
            // A node that closes with unread input resets the connection.
        }
    }
}
