package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.ZooKeeperJobStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The node's own ZooKeeper client, and the counter of change requests on it. */
@Timeout(300)
class StoreClientTest {
    @AutoClose
    private TestRegion region;

    private Region node;
    private CuratorFramework curator;
    private ZooKeeperChangeRequestCounter counter;

    @BeforeEach
    @Timeout(300)
    void startRegion(@TempDir Path directory) throws IOException, InterruptedException {
        region = new TestRegion(directory);
        node = region.startNode("n1");
        curator = node.getCurator();
        counter = new ZooKeeperChangeRequestCounter(curator);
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
    void pairsWithNoRegionAfterLaterRequestHasBegun() {
        int count = counter.readCount();
        counter.tryIncrement(count);

        assertThatThrownBy(() -> node.pairWith(TestRegion.PEER, true, count)).isInstanceOf(RegionException.class);
        assertThat(node.findPeerIdentity()).isNull();
        node.pairWith(TestRegion.PEER, true, count + 1);
        assertThat(node.findPeerIdentity()).isEqualTo(TestRegion.PEER);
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
