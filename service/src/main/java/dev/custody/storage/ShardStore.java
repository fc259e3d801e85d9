package dev.custody.storage;

import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;

/** The replicas of one shard, which share a write-ahead log. All calls and callbacks run on the shard's event loop. */
public interface ShardStore {
    List<UUID> listGroups();

    /** Returns the group's replica, creating an empty one if there is none. */
    GroupStore openGroup(UUID groupId);

    /**
     * Runs {@code callback}, never inside this call, once every log change made so far is durable. Callbacks run in the
     * order of their calls, and all those pending share one sync.
     */
    void sync(Runnable callback);

    /**
     * Like {@link #sync(Runnable)}, for the changes of {@code groupId}, and in order with that group's callbacks only. It
     * waits for no bulk data unless the group has some pending.
     */
    void sync(UUID groupId, Runnable callback);

    /** Like {@link #sync(Runnable)}, but while reads are pending, it also waits for a small one from the device. */
    default void probeDisk(Runnable callback) {
        sync(callback);
    }

    /** Returns the duration of the log's last write and sync, or the age of the running one if that is longer. */
    long measureSyncMillis();

    /** Appends an empty record, so that {@link #measureSyncMillis} is renewed although no group writes. */
    void requestSyncSample();

    /** Pauses the bulk and background work of all the node's shards for a second, so that syncs measure the disk alone. */
    void pauseBackgroundWork();

    boolean isBackgroundPaused();

    Backlog describeBacklog();

    /** See {@link Backlog#level}. */
    default double measureBacklog() {
        return describeBacklog().level();
    }

    /** Returns whether new block data must wait. */
    default boolean isBacklogged() {
        return measureBacklog() >= 1;
    }

    /** Returns the recently measured free space that block data may use, less a reserve and the next checkpoint's needs. */
    long getAvailableBytes();

    /** Like {@link #getAvailableBytes}, plus a part of the reserve, for block data that frees more than it takes. */
    long getExtendedBytes();

    /** Returns the size of the reserve. */
    long getReservedBytes();

    /** Removes the group's replica, if any, whose {@link GroupStore} is then unusable. Durable through {@link #sync}. */
    void deleteGroup(UUID groupId);

    /** Sets who is told, in a task of its own, about damage that a read, background work or the scrub finds. */
    void setDamageListener(BiConsumer<UUID, CorruptDataException> listener);

    StateBudget getStateBudget();

    SpaceLedger getSpaceLedger();

    /** Makes the node's background work yield to a bulk delta that it sends, as it does to one that it receives. */
    void recordBulkTransfer();

    /** Returns whether any shard of the node has sent or received bulk data in the last few seconds. */
    boolean hasBulkTransfer();
}
