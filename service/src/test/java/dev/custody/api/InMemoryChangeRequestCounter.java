package dev.custody.api;

import dev.custody.control.ChangeRequestCounter;
import dev.custody.control.ChangeScope;
import dev.custody.control.ChangeTable;
import dev.custody.control.RegionException;
import dev.custody.control.RequestBucket;
import java.util.HashMap;
import java.util.Map;

final class InMemoryChangeRequestCounter implements ChangeRequestCounter {
    private volatile ChangeTable table = new ChangeTable(0, new byte[0]);

    private final Map<Integer, RequestBucket> buckets = new HashMap<>();

    /** Leaves the outcome of each request unknown, as a crash of the node does. */
    volatile boolean failsToStoreResponses;

    /** Unless null, a change of this scope begins directly after each other one, as during a pause of the node. */
    volatile ChangeScope overtakingScope;

    @Override
    public ChangeTable readTable() {
        return table;
    }

    @Override
    public int readCount() {
        return table.getCount();
    }

    @Override
    public int readLatestCount() {
        return table.getCount();
    }

    @Override
    public synchronized boolean tryStoreTable(ChangeTable newTable) {
        if (!hasCount(newTable.getCount() - 1)) {
            return false;
        }
        table = overtakingScope == null ? newTable : newTable.recordChange(overtakingScope);
        return true;
    }

    @Override
    public synchronized boolean tryStoreTable(ChangeTable newTable, RequestBucket bucket) {
        return hasCount(newTable.getCount() - 1) && tryStoreBucket(bucket) && tryStoreTable(newTable);
    }

    @Override
    public synchronized RequestBucket readBucket(int index) {
        return buckets.getOrDefault(index, RequestBucket.createEmpty(index));
    }

    @Override
    public synchronized boolean tryStoreBucket(RequestBucket bucket) {
        if (failsToStoreResponses
                && bucket.content().records().stream().anyMatch(record -> record.response() != null)) {
            throw new RegionException(RegionException.Kind.UNAVAILABLE, "no quorum", null);
        }
        if (readBucket(bucket.index()).version() != bucket.version()) {
            return false;
        }
        buckets.put(bucket.index(), new RequestBucket(bucket.index(), bucket.version() + 1, bucket.content()));
        return true;
    }

    @Override
    public boolean hasCount(int expectedCount) {
        return table.getCount() == expectedCount;
    }
}
