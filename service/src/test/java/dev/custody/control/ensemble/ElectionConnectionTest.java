package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ElectionConnectionTest {
    @Test
    void dialsAgainWhileAnElectionConnectionStaysSilent(@TempDir Path directory) throws IOException {
        try (var ensemble = new TestEnsemble(directory, "a", "b", "c")) {
            ensemble.startMembers("a", "b", "c");
            ensemble.awaitServing();
            ensemble.stopMembers("a", "b");
            int port = ensemble.getEnsemble().findMember("a").electionPort();

            // ZooKeeper keeps the connection that the member with the higher server ID has dialed.
            try (var listener = new ServerSocket(port, 10, InetAddress.getLoopbackAddress())) {
                listener.setSoTimeout((int) TestEnsemble.TIMEOUT.toMillis());
                try (Socket _ = listener.accept()) {
                    assertThatNoException().isThrownBy(() -> listener.accept().close());
                }
            }
        }
    }
}
