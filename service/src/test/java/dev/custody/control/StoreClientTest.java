package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.control.ensemble.Ensemble;
import dev.custody.control.ensemble.MemberSelector;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.ZooKeeperJobStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node's own ZooKeeper client, and the counter of change requests on it. */
class StoreClientTest {
    private ZooKeeperServer server;
    private ServerCnxnFactory connections;
    private CuratorFramework curator;
    private ZooKeeperChangeRequestCounter counter;

    @BeforeEach
    void startZooKeeper(@TempDir Path directory) throws Exception {
        server = new ZooKeeperServer(directory.toFile(), directory.toFile(), 2_000);
        connections = ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
        connections.startup(server);
        int port = connections.getLocalPort();
        var ensemble =
                new Ensemble("north", List.of(new ZooKeeperMember("north-1", "127.0.0.1", port, port, port, port)));
        curator = StoreClient.createCurator(new MemberSelector(ensemble, "north-1"));
        curator.start();
        curator.blockUntilConnected();
        counter = new ZooKeeperChangeRequestCounter(curator);
    }

    @AfterEach
    void stopZooKeeper() throws IOException {
        curator.close();
        connections.shutdown();
        server.getTxnLogFactory().close();
    }

    @Test
    void admitsOneRequestForEachCount() {
        assertThat(counter.tryIncrement(null)).isTrue();
        int count = counter.readCount();

        assertThat(counter.tryIncrement(count)).isTrue();
        assertThat(counter.tryIncrement(count)).isFalse();
        assertThat(counter.hasCount(count)).isFalse();
        assertThat(counter.hasCount(count + 1)).isTrue();
    }

    @Test
    void writesNothingAfterLaterRequestHasBegun() throws Exception {
        int count = counter.readCount();
        assertThat(counter.tryWrite(
                        count, () -> curator.transactionOp().create().forPath("/node")))
                .isTrue();
        assertThat(counter.tryWrite(
                        count, () -> curator.transactionOp().create().forPath("/node")))
                .isFalse();
        counter.tryIncrement(count);

        assertThatThrownBy(() -> counter.tryWrite(
                        count, () -> curator.transactionOp().delete().forPath("/node")))
                .isInstanceOf(RegionException.class);
        assertThat(curator.checkExists().forPath("/node")).isNotNull();
    }

    @Test
    void listsUnfinishedJobsBeyondOneMebibyte() throws Exception {
        JobStore store = new ZooKeeperJobStore(curator);
        assertThat(store.listUnfinishedJobs()).isEmpty();
        for (int batchIndex = 0; batchIndex < 9; batchIndex++) {
            List<CuratorOp> operations = new ArrayList<>();
            for (int index = 0; index < 1000; index++) {
                operations.add(curator.transactionOp()
                        .create()
                        .forPath("/jobs/unfinished/%064d%064d".formatted(batchIndex, index)));
            }
            curator.transaction().forOperations(operations);
        }

        assertThat(store.listUnfinishedJobs()).hasSize(9000);
    }
}
