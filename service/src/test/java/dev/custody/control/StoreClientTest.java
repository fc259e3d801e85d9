package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.ZooKeeperJobStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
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
        ChangeTable table = counter.readTable();
        int count = table.getCount();

        assertThat(counter.tryStoreTable(table.recordChange(ChangeScope.REGION)))
                .isTrue();
        assertThat(counter.tryStoreTable(table.recordChange(ChangeScope.REGION)))
                .isFalse();
        assertThat(counter.hasCount(count)).isFalse();
        assertThat(counter.hasCount(count + 1)).isTrue();
        assertThat(counter.readTable().supersedesRequest(ChangeScope.REGION, count))
                .isTrue();
        assertThat(counter.readTable().supersedesRequest(ChangeScope.REGION, count + 1))
                .isFalse();
    }

    @Test
    void storesCountAndRequestRecordTogetherOrNeither() {
        var record = new RequestRecord(5, 6, 1, 7L, "{}");
        RequestBucket bucket = counter.readBucket(5).putRecord(record);
        ChangeTable table = counter.readTable().recordChange(ChangeScope.REGION);
        assertThat(counter.tryStoreTable(table, bucket)).isTrue();
        assertThat(counter.readBucket(5).findRecord(5)).isEqualTo(record);

        assertThat(counter.tryStoreTable(table.recordChange(ChangeScope.REGION), bucket.removeRecord(5)))
                .isFalse();
        assertThat(counter.tryStoreTable(table, counter.readBucket(5).removeRecord(5)))
                .isFalse();
        assertThat(counter.hasCount(table.getCount())).isTrue();
        assertThat(counter.readBucket(5).findRecord(5)).isEqualTo(record);

        assertThat(counter.tryStoreBucket(counter.readBucket(5).removeRecord(5)))
                .isTrue();
        assertThat(counter.readBucket(5).findRecord(5)).isNull();
    }

    @Test
    void writesNothingAfterLaterRequestHasBegun() throws Exception {
        int count = counter.readTable().getCount();
        assertThat(counter.tryWrite(
                        () -> count, () -> curator.transactionOp().create().forPath("/node")))
                .isTrue();
        assertThat(counter.tryWrite(
                        () -> count, () -> curator.transactionOp().create().forPath("/node")))
                .isFalse();
        counter.tryStoreTable(counter.readTable().recordChange(ChangeScope.REGION));

        assertThat(counter.tryWrite(
                        () -> count, () -> curator.transactionOp().delete().forPath("/node")))
                .isFalse();
        assertThat(curator.checkExists().forPath("/node")).isNotNull();
    }

    /** The second check of the request throws, as that of a superseded one does. */
    @Test
    void pairsWithNoRegionAfterLaterRequestHasBegun() {
        int count = counter.readTable().getCount();
        counter.tryStoreTable(counter.readTable().recordChange(ChangeScope.REGION));

        assertThatThrownBy(() ->
                        node.pairWith(TestRegion.PEER, true, List.of(count).iterator()::next))
                .isInstanceOf(NoSuchElementException.class);
        assertThat(node.findPeerIdentity()).isNull();
        node.pairWith(TestRegion.PEER, true, List.of(count, count + 1).iterator()::next);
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
