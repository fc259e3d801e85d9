package dev.custody.storage.file;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.CacheMissException;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StorageOptions;
import java.nio.ByteBuffer;

/**
 * What the parts of one shard's store share.
 *
 * @param mayBlock false for a read that must throw {@link CacheMissException} instead of waiting for the disk
 * @param usesPageCache false for a read that must verify what the disk holds
 * @param skipsDamage true for a scan that reports the range of a damaged index instead of throwing
 */
public record StorageContext(
        EventLoop loop,
        Volume volume,
        StorageOptions options,
        SpaceMonitor space,
        BackgroundReads reads,
        FileRegistry files,
        IndexCache indexCache,
        boolean mayBlock,
        boolean usesPageCache,
        boolean skipsDamage) {
    private static final long UNCACHED_INDEX_BYTES = 4 << 20;

    public static StorageContext create(EventLoop loop, Volume volume, StorageOptions options, SpaceLedger ledger) {
        var space = new SpaceMonitor(loop, volume, options, ledger);
        BackgroundReads reads = new BackgroundReads(loop);
        return new StorageContext(
                loop,
                volume,
                options,
                space,
                reads,
                new FileRegistry(volume, reads, new GarbageFiles(loop, volume, space)),
                new IndexCache(options.computeIndexCacheBytes()),
                true,
                true,
                false);
    }

    public StorageContext withoutBlocking() {
        return new StorageContext(
                loop, volume, options, space, reads, files, indexCache, false, usesPageCache, skipsDamage);
    }

    /** Returns a context that bypasses the page cache, and has a small, empty cache of indexes of its own. */
    public StorageContext withoutCaches() {
        return new StorageContext(
                loop,
                volume,
                options,
                space,
                reads,
                files,
                new IndexCache(UNCACHED_INDEX_BYTES),
                true,
                false,
                skipsDamage);
    }

    public StorageContext withSkippedDamage() {
        return new StorageContext(
                loop, volume, options, space, reads, files, indexCache, mayBlock, usesPageCache, true);
    }

    public void checkMayBlock() {
        if (!mayBlock) {
            throw new CacheMissException();
        }
    }

    public ByteBuffer readBytes(String fileName, long position, int length) {
        ByteBuffer content = ByteBuffer.allocate(length);
        if (!usesPageCache) {
            volume.readUncached(fileName, position, content);
        } else if (mayBlock) {
            volume.read(fileName, position, content);
        } else if (!volume.readIfCached(fileName, position, content)) {
            throw new CacheMissException();
        }
        return content.clear();
    }

    /** Call it on the event loop. */
    public long getReservedBytes() {
        return space.getReservedBytes();
    }
}
