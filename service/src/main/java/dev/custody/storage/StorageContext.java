package dev.custody.storage;

import dev.custody.runtime.EventLoop;

/** What the parts of one shard's store share. */
record StorageContext(
        EventLoop loop, Volume volume, StorageOptions options, FileRegistry files, IndexCache indexCache) {
    static StorageContext create(EventLoop loop, Volume volume, StorageOptions options) {
        return new StorageContext(
                loop,
                volume,
                options,
                new FileRegistry(loop, volume),
                new IndexCache(volume, options.cacheBytes() / 4));
    }

    long getReservedBytes() {
        return options.computeReservedBytes(volume.getCapacityBytes());
    }

    /** Returns the space that a fold or compaction may use. The other half of the reserve stays free for checkpoints. */
    long measureMaintenanceBytes() {
        return Math.max(0, volume.getFreeBytes() - getReservedBytes() / 2);
    }
}
