package dev.custody.replication;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StateBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Delegates to a store, and records how much of each log a completed sync has covered. */
final class SyncTrackingStore implements ShardStore {
    private final ShardStore delegate;
    private final Map<UUID, Long> syncedIndexes = new HashMap<>();
    private boolean isBacklogForced;

    SyncTrackingStore(ShardStore delegate) {
        this.delegate = delegate;
    }

    void setBacklogged(boolean isBacklogged) {
        isBacklogForced = isBacklogged;
    }

    long getSyncedIndex(UUID groupId) {
        return syncedIndexes.getOrDefault(groupId, 0L);
    }

    @Override
    public void sync(Runnable callback) {
        Map<UUID, Long> lastIndexes = new HashMap<>();
        for (UUID groupId : listGroups()) {
            lastIndexes.put(groupId, openGroup(groupId).getLog().getLastIndex());
        }
        delegate.sync(() -> {
            syncedIndexes.putAll(lastIndexes);
            callback.run();
        });
    }

    @Override
    public void sync(UUID groupId, Runnable callback) {
        long lastIndex = openGroup(groupId).getLog().getLastIndex();
        delegate.sync(groupId, () -> {
            syncedIndexes.put(groupId, lastIndex);
            callback.run();
        });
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
    public double measureBacklog() {
        return isBacklogForced ? 1 : delegate.measureBacklog();
    }

    @Override
    public long getAvailableBytes() {
        return delegate.getAvailableBytes();
    }

    @Override
    public StateBudget getStateBudget() {
        return delegate.getStateBudget();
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
    public ReplicaImport startImport(UUID groupId, ReplicaHeader header) {
        return delegate.startImport(groupId, header);
    }

    @Override
    public void setDamageListener(BiConsumer<UUID, CorruptDataException> listener) {
        delegate.setDamageListener(listener);
    }
}
