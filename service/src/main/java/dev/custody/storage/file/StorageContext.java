package dev.custody.storage.file;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.StorageOptions;
import java.nio.ByteBuffer;

/**
 * What the parts of one shard's store share.
 *
 * @param mayBlock false for a read that must throw {@link CacheMissException} instead of waiting for the disk
 */
public record StorageContext(
        EventLoop loop,
        Volume volume,
        StorageOptions options,
        BackgroundReads reads,
        FileRegistry files,
        IndexCache indexCache,
        boolean mayBlock) {

    public static StorageContext create(EventLoop loop, Volume volume, StorageOptions options) {
        BackgroundReads reads = new BackgroundReads(loop);
        return new StorageContext(
                loop,
                volume,
                options,
                reads,
                new FileRegistry(volume, reads, new GarbageFiles(loop, volume)),
                new IndexCache(options.computeIndexCacheBytes()),
                true);
    }

    public StorageContext withoutBlocking() {
        return new StorageContext(loop, volume, options, reads, files, indexCache, false);
    }

    public void checkMayBlock() {
        if (!mayBlock) {
            throw new CacheMissException();
        }
    }

    public ByteBuffer readBytes(String fileName, long position, int length) {
        if (mayBlock) {
            return volume.readBytes(fileName, position, length);
        }
        ByteBuffer content = ByteBuffer.allocate(length);
        if (!volume.readIfCached(fileName, position, content)) {
            throw new CacheMissException();
        }
        return content.clear();
    }

    public long getReservedBytes() {
        return options.computeReservedBytes(volume.getCapacityBytes());
    }

    /** Returns the space that a fold or compaction may use. The other half of the reserve stays free for checkpoints. */
    public long measureMaintenanceBytes() {
        return Math.max(0, volume.getFreeBytes() - getReservedBytes() / 2);
    }
}
