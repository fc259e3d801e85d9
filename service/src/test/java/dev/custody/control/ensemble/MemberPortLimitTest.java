package dev.custody.control.ensemble;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.runtime.DescriptorBudget;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections that never identify themselves must not keep a member out. */
final class MemberPortLimitTest extends EnsembleFixture {
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeEach
    void startEnsemble(@TempDir Path directory) throws IOException {
        ensemble = new TestEnsemble(directory, "a", "b", "c");
        ensemble.startMembers("a", "b", "c");
        ensemble.awaitServing();
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void keepsTheNewestConnectionAndTheFollowersAtTheQuorumPortsLimit() throws Exception {
        int port = findLeaderPort();
        for (int index = 0; index < DescriptorBudget.MAX_HANDSHAKE_COUNT + 32; index++) {
            openSocket(port);
        }
        Socket newest = sockets.getLast();
        newest.setSoTimeout(1000);

        assertThatThrownBy(() -> newest.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        createZnode("a", "written");
        assertAllMembersHold("written");
    }

    /** A member closes a connection whose first message has an unknown version, as soon as it reads that. */
    @Test
    void readsAnElectionConnectionBehindIdleOnes() throws IOException {
        int port = ensemble.getEnsemble().findMember("a").electionPort();
        for (int index = 0; index < 20; index++) {
            openSocket(port);
        }
        Socket newest = sockets.getLast();
        newest.setSoTimeout(10_000);

        new DataOutputStream(newest.getOutputStream()).writeLong(-1);

        assertThatNoException().isThrownBy(() -> newest.getInputStream().read());
    }

    /** A member answers a connection that it adopts with its last vote. */
    @Test
    void olderElectionConnectionDoesNotReplaceNewerOne() throws Exception {
        ensemble.stopMembers("c");
        createZnode("a", "written");
        int port = ensemble.getEnsemble().findMember("a").electionPort();
        openSocket(port);
        openSocket(port);

        assertThat(identifyAsMemberC(sockets.getLast())).isNotNegative();
        assertThat(identifyAsMemberC(sockets.getFirst())).isEqualTo(-1);
    }

    /** Returns the first byte of the response, or -1 if the connection is closed. */
    private int identifyAsMemberC(Socket socket) throws IOException {
        ZooKeeperMember member = ensemble.getEnsemble().findMember("c");
        byte[] address = (member.host() + ":" + member.electionPort()).getBytes(UTF_8);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES + address.length)
                        .putLong(QuorumCnxManager.PROTOCOL_VERSION_V1)
                        .putLong(ensemble.getEnsemble().getServerId(member))
                        .putInt(address.length)
                        .put(address)
                        .array());
        socket.setSoTimeout((int) TestEnsemble.TIMEOUT.toMillis());
        return socket.getInputStream().read();
    }

    /** Only the leader listens on its quorum port. */
    private int findLeaderPort() throws IOException {
        for (ZooKeeperMember member : ensemble.getEnsemble().members()) {
            try {
                openSocket(member.quorumPort());
                return member.quorumPort();
            } catch (ConnectException _) {
                // A follower.
            }
        }
        throw new IOException("no member listens on its quorum port");
    }

    private void openSocket(int port) throws IOException {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    }
}
