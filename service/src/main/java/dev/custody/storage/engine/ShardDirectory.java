package dev.custody.storage.engine;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileVolume;
import dev.custody.storage.log.WriteActivity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the store in a shard's directory, and replaces one that is too damaged to open with an empty one. */
public final class ShardDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(ShardDirectory.class);

    private ShardDirectory() {}

    /**
     * Blocks until the store has recovered. Replication treats an empty store like a wiped disk: its replicas count for
     * nothing until they have caught up. The damaged directory is kept, because it may hold the last copy of some data.
     */
    public static ShardStore openStore(
            EventLoop loop, Path directory, long heapBytes, Duration scrubInterval, WriteActivity activity) {
        FileVolume volume = new FileVolume(directory);
        StorageOptions options = StorageOptions.createForVolume(volume.getCapacityBytes(), heapBytes, scrubInterval);
        try {
            return DiskShardStore.open(loop, volume, options, activity);
        } catch (CorruptDataException damage) {
            volume.close();
            String newName = renameDamagedDirectory(directory.toAbsolutePath(), loop.getWallClockMillis());
            LOG.error(
                    "directory={} is damaged: {}. It is now {}; delete that once its groups have been rebuilt",
                    directory,
                    damage.getMessage(),
                    newName);
            return DiskShardStore.open(loop, new FileVolume(directory), options, activity);
        }
    }

    private static String renameDamagedDirectory(Path directory, long nowMillis) {
        String name = directory.getFileName().toString();
        String newName = name + ".damaged-" + nowMillis;
        try (FileVolume parent = new FileVolume(Objects.requireNonNull(directory.getParent()))) {
            parent.renameFile(name, newName);
            parent.syncDirectory();
        }
        return newName;
    }
}
