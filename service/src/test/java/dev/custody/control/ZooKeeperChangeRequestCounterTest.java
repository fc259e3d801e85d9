package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryOneTime;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperChangeRequestCounterTest {
    private ZooKeeperServer server;
    private ServerCnxnFactory connections;
    private CuratorFramework curator;
    private ZooKeeperChangeRequestCounter counter;

    @BeforeEach
    void startZooKeeper(@TempDir Path directory) throws Exception {
        server = new ZooKeeperServer(directory.toFile(), directory.toFile(), 2_000);
        connections = ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
        connections.startup(server);
        curator = CuratorFrameworkFactory.newClient("127.0.0.1:" + connections.getLocalPort(), new RetryOneTime(10));
        curator.start();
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
}
