package dev.custody.control;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Keeps the count as the version of one znode, whose data is the rest of the {@link ChangeTable}, and whose children are the {@link RequestBucket}s. */
public record ZooKeeperChangeRequestCounter(CuratorFramework curator) implements ChangeRequestCounter {
    private static final String PATH = "/changes";

    @Override
    public ChangeTable readTable() {
        if (StoreClient.callStore(() -> curator.checkExists().forPath(PATH)) == null) {
            StoreClient.tryWrite(() -> curator.create().forPath(PATH, new byte[0]));
        }
        Stat stat = new Stat();
        byte[] cells = StoreClient.callStore(
                () -> curator.getData().storingStatIn(stat).forPath(PATH));
        return new ChangeTable(stat.getVersion(), cells);
    }

    @Override
    public int readCount() {
        Stat stat = StoreClient.callStore(() -> curator.checkExists().forPath(PATH));
        return stat == null ? 0 : stat.getVersion();
    }

    @Override
    public int readLatestCount() {
        QuorumBarrier.awaitCommittedWrites(curator);
        return readCount();
    }

    @Override
    public boolean tryStoreTable(ChangeTable table) {
        return StoreClient.tryWrite(
                () -> curator.setData().withVersion(table.getCount() - 1).forPath(PATH, table.encodeCells()));
    }

    @Override
    public boolean tryStoreTable(ChangeTable table, RequestBucket bucket) {
        return StoreClient.tryWrite(() -> curator.transaction()
                .forOperations(
                        curator.transactionOp()
                                .setData()
                                .withVersion(table.getCount() - 1)
                                .forPath(PATH, table.encodeCells()),
                        planBucketWrite(bucket)));
    }

    @Override
    public RequestBucket readBucket(int index) {
        QuorumBarrier.awaitCommittedWrites(curator);
        return StoreClient.callStore(() -> {
            try {
                Stat stat = new Stat();
                byte[] content = curator.getData().storingStatIn(stat).forPath(PATH + "/" + index);
                return new RequestBucket(
                        index, stat.getVersion(), Znodes.CBOR.decode(content, RequestBucket.Content.class));
            } catch (KeeperException.NoNodeException _) {
                return RequestBucket.createEmpty(index);
            }
        });
    }

    @Override
    public boolean tryStoreBucket(RequestBucket bucket) {
        return StoreClient.tryWrite(() -> curator.transaction().forOperations(planBucketWrite(bucket)));
    }

    private CuratorOp planBucketWrite(RequestBucket bucket) throws Exception {
        String path = PATH + "/" + bucket.index();
        byte[] content = Znodes.CBOR.encode(bucket.content());
        return bucket.version() == RequestBucket.ABSENT_VERSION
                ? curator.transactionOp().create().forPath(path, content)
                : curator.transactionOp()
                        .setData()
                        .withVersion(bucket.version())
                        .forPath(path, content);
    }

    /** A transaction passes through the leader, whereas a read could be outdated. */
    @Override
    public boolean hasCount(int expectedCount) {
        return StoreClient.tryWrite(() -> curator.transaction().forOperations(createCheck(expectedCount)));
    }

    /**
     * Like {@link StoreClient#tryWrite}, but writes only while the count is the one that {@code checkChange} has just returned.
     * That throws if the request is superseded, and returns null for a write at any count.
     */
    boolean tryWrite(Supplier<@Nullable Integer> checkChange, Callable<CuratorOp> createOperation) {
        return tryWriteAll(checkChange, () -> List.of(createOperation.call()));
    }

    /** Like {@link #tryWrite}, for several operations in one transaction. */
    boolean tryWriteAll(Supplier<@Nullable Integer> checkChange, Callable<List<CuratorOp>> createOperations) {
        Integer expectedCount = checkChange.get();
        return StoreClient.tryWrite(() -> {
            List<CuratorOp> operations = new ArrayList<>(createOperations.call());
            if (expectedCount != null) {
                operations.addFirst(createCheck(expectedCount));
            }
            return curator.transaction().forOperations(operations);
        });
    }

    /** Returns an operation that fails its transaction with {@code BadVersionException} at any other count. */
    public CuratorOp createCheck(int expectedCount) throws Exception {
        return curator.transactionOp().check().withVersion(expectedCount).forPath(PATH);
    }
}
