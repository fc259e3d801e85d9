package dev.custody.lab.bench.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.local.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProbeTest {
    private static final List<Topology> TOPOLOGIES = List.of(Topology.values());

    @Test
    void deliversEveryStreamToEveryReplicaAndLeavesNoFile(@TempDir Path directory) throws IOException {
        try (PortBlock ports = PortBlock.reserveBlock()) {
            List<InetSocketAddress> addresses = new ArrayList<>();
            while (addresses.size() < 3) {
                addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.allocatePort()));
            }
            var parameters = new ProbeParameters(addresses, 4, directory);
            Future<?> replicas = ParallelTasks.startTask(() -> ParallelTasks.runOnPlatformThreads(
                    List.of(0, 1, 2), index -> new ProbeReplica(parameters, index).serveTransfers(TOPOLOGIES)));

            List<ProbeSource.Transfer> transfers = new ProbeSource(parameters, 9).timeTransfers(TOPOLOGIES);

            // A replica returns only after it has received all the streams of all the transfers.
            ParallelTasks.awaitTask(replicas);
            assertThat(transfers)
                    .extracting(ProbeSource.Transfer::topology, ProbeSource.Transfer::payloadBytes)
                    .containsExactly(tuple("fan_out", 9L << 20), tuple("chain", 9L << 20), tuple("scatter", 9L << 20));
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void failsIfAReplicaReportsAnotherChecksum() throws IOException {
        try (var listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            var parameters = new ProbeParameters(List.of((InetSocketAddress) listener.getLocalAddress()), 1, null);
            Future<?> replica = ParallelTasks.startTask(() -> {
                try (var connection = new ProbeConnection(listener.accept())) {
                    connection.sendLong(connection.receiveLong());
                    assertThat(connection.receiveChunk(DirectFile.allocateChunk()))
                            .isTrue();
                    connection.sendLong(-1);
                }
            });

            assertThatIOException()
                    .isThrownBy(() -> new ProbeSource(parameters, 1).timeTransfers(TOPOLOGIES))
                    .withMessageContaining("checksum=-1");
            ParallelTasks.awaitTask(replica);
        }
    }
}
