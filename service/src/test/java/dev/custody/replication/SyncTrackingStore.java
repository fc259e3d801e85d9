package dev.custody.replication;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StateBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Delegates to a store, and records how much of each log a completed sync has covered. */
final class SyncTrackingStore implements ShardStore {
    private record CompletedSync(long requestNumber, long lastIndex) {}

    private final ShardStore delegate;
    private final Map<UUID, CompletedSync> latestSyncs = new HashMap<>();
    private long requestCount;
    private boolean isBacklogForced;

    SyncTrackingStore(ShardStore delegate) {
        this.delegate = delegate;
    }

    void setBacklogged(boolean isBacklogged) {
        isBacklogForced = isBacklogged;
    }

    long getSyncedIndex(UUID groupId) {
        return latestSyncs.containsKey(groupId) ? latestSyncs.get(groupId).lastIndex() : 0;
    }

    @Override
    public void sync(Runnable callback) {
        Map<UUID, Long> lastIndexes = new HashMap<>();
        for (UUID groupId : listGroups()) {
            lastIndexes.put(groupId, openGroup(groupId).getLog().getLastIndex());
        }
        long requestNumber = ++requestCount;
        delegate.sync(() -> {
            lastIndexes.forEach(
                    (groupId, lastIndex) -> recordSync(groupId, new CompletedSync(requestNumber, lastIndex)));
            callback.run();
        });
    }

    @Override
    public void sync(UUID groupId, Runnable callback) {
        long lastIndex = openGroup(groupId).getLog().getLastIndex();
        long requestNumber = ++requestCount;
        delegate.sync(groupId, () -> {
            recordSync(groupId, new CompletedSync(requestNumber, lastIndex));
            callback.run();
        });
    }

    /** A group's sync can overtake the shard's. The later request counts, even if a truncation has lowered its index. */
    private void recordSync(UUID groupId, CompletedSync sync) {
        latestSyncs.merge(
                groupId, sync, (previous, _) -> previous.requestNumber() > sync.requestNumber() ? previous : sync);
    }

    @Override
    public List<UUID> listGroups() {
        return delegate.listGroups();
    }

    @Override
    public GroupStore openGroup(UUID groupId) {
        return delegate.openGroup(groupId);
    }

    @Override
    public long measureSyncMillis() {
        return delegate.measureSyncMillis();
    }

    @Override
    public void requestSyncSample() {
        delegate.requestSyncSample();
    }

    @Override
    public void pauseBackgroundWork() {
        delegate.pauseBackgroundWork();
    }

    @Override
    public boolean isBackgroundPaused() {
        return delegate.isBackgroundPaused();
    }

    @Override
    public double measureBacklog() {
        return isBacklogForced ? 1 : delegate.measureBacklog();
    }

    @Override
    public long getReservedBytes() {
        return delegate.getReservedBytes();
    }

    @Override
    public long getAvailableBytes() {
        return delegate.getAvailableBytes();
    }

    @Override
    public long getExtendedBytes() {
        return delegate.getExtendedBytes();
    }

    @Override
    public StateBudget getStateBudget() {
        return delegate.getStateBudget();
    }

    @Override
    public SpaceLedger getSpaceLedger() {
        return delegate.getSpaceLedger();
    }

    @Override
    public void recordBulkTransfer() {
        delegate.recordBulkTransfer();
    }

    @Override
    public boolean hasBulkTransfer() {
        return delegate.hasBulkTransfer();
    }

    @Override
    public void deleteGroup(UUID groupId) {
        delegate.deleteGroup(groupId);
    }

    @Override
    public void setDamageListener(BiConsumer<UUID, CorruptDataException> listener) {
        delegate.setDamageListener(listener);
    }
}
