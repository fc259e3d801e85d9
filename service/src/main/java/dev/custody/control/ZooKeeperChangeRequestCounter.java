package dev.custody.control;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Keeps the count as the version of one znode. */
public record ZooKeeperChangeRequestCounter(CuratorFramework curator) implements ChangeRequestCounter {
    private static final String PATH = "/changes";
    private static final int ANY_VERSION = -1;

    @Override
    public int readCount() {
        Stat stat = StoreClient.callStore(() -> curator.checkExists().forPath(PATH));
        if (stat != null) {
            return stat.getVersion();
        }
        StoreClient.tryWrite(() -> curator.create().forPath(PATH));
        return 0;
    }

    @Override
    public boolean tryIncrement(@Nullable Integer expectedCount) {
        if (expectedCount == null) {
            readCount();
        }
        return StoreClient.tryWrite(() -> curator.setData()
                .withVersion(requireNonNullElse(expectedCount, ANY_VERSION))
                .forPath(PATH));
    }

    /** A transaction passes through the leader, whereas a read could be outdated. */
    @Override
    public boolean hasCount(int expectedCount) {
        return StoreClient.tryWrite(() -> curator.transaction().forOperations(createCheck(expectedCount)));
    }

    /**
     * Like {@link StoreClient#tryWrite}, but writes only while the count is {@code expectedCount}, and throws otherwise.
     * With null, it writes at any count.
     */
    boolean tryWrite(@Nullable Integer expectedCount, Callable<CuratorOp> createOperation) {
        return tryWriteAll(expectedCount, () -> List.of(createOperation.call()));
    }

    /** Like {@link #tryWrite}, for several operations in one transaction. */
    boolean tryWriteAll(@Nullable Integer expectedCount, Callable<List<CuratorOp>> createOperations) {
        boolean isWritten = StoreClient.tryWrite(() -> {
            List<CuratorOp> operations = new ArrayList<>(createOperations.call());
            if (expectedCount != null) {
                operations.addFirst(createCheck(expectedCount));
            }
            return curator.transaction().forOperations(operations);
        });
        if (!isWritten && expectedCount != null && !hasCount(expectedCount)) {
            throw new RegionException(
                    RegionException.Kind.UNAVAILABLE,
                    "another change began in the region before this one was complete; send the request again",
                    null);
        }
        return isWritten;
    }

    /** Returns an operation that fails its transaction with {@code BadVersionException} at any other count. */
    public CuratorOp createCheck(int expectedCount) throws Exception {
        return curator.transactionOp().check().withVersion(expectedCount).forPath(PATH);
    }
}
