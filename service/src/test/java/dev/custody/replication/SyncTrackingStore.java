package dev.custody.replication;

import dev.custody.simulation.BackloggedStore;
import dev.custody.storage.ShardStore;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Delegates to a store, and records how much of each log a completed sync has covered. */
final class SyncTrackingStore extends BackloggedStore {
    private record CompletedSync(long requestNumber, long lastIndex) {}

    private final Map<UUID, CompletedSync> latestSyncs = new HashMap<>();
    private long requestCount;

    SyncTrackingStore(ShardStore delegate) {
        super(delegate);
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
        super.sync(() -> {
            lastIndexes.forEach(
                    (groupId, lastIndex) -> recordSync(groupId, new CompletedSync(requestNumber, lastIndex)));
            callback.run();
        });
    }

    @Override
    public void sync(UUID groupId, Runnable callback) {
        long lastIndex = openGroup(groupId).getLog().getLastIndex();
        long requestNumber = ++requestCount;
        super.sync(groupId, () -> {
            recordSync(groupId, new CompletedSync(requestNumber, lastIndex));
            callback.run();
        });
    }

    /** A group's sync can overtake the shard's. The later request counts, even if a truncation has lowered its index. */
    private void recordSync(UUID groupId, CompletedSync sync) {
        latestSyncs.merge(
                groupId, sync, (previous, _) -> previous.requestNumber() > sync.requestNumber() ? previous : sync);
    }

    /** A probe syncs the log too. */
    @Override
    public void probeDisk(Runnable callback) {
        sync(callback);
    }
}
