package dev.custody.node;

import dev.custody.storage.file.FileVolume;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A preallocated file that is deleted when another program fills the file system. Its space lets the node keep logging
 * metadata, and therefore restart, serve reads and export backups.
 */
final class ReserveFile {
    static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(ReserveFile.class);
    private static final String FILE_NAME = "reserve";
    private static final long MAX_BYTES = 32 << 20;
    private static final int CAPACITY_DIVISOR = 32;

    /** The file returns only above this multiple of its size, so that creating it never causes its deletion. */
    private static final int CREATION_FACTOR = 4;

    /** A node that started with less than this fraction of the file's size would soon halt again. */
    private static final int START_DIVISOR = 4;

    private final Path directory;
    private final FileVolume volume;
    private final long sizeBytes;

    private boolean allocated;

    ReserveFile(Path directory) {
        this.directory = directory;
        volume = new FileVolume(directory);
        sizeBytes = Math.min(MAX_BYTES, volume.getCapacityBytes() / CAPACITY_DIVISOR);
        // A crash may have left the file without its space.
        volume.deleteFile(FILE_NAME);
    }

    /** Blocks until the file system has room for a start. */
    void waitForSpace() throws InterruptedException {
        long requiredBytes = sizeBytes / START_DIVISOR;
        if (volume.getFreeBytes() < requiredBytes) {
            LOG.error("data_directory={} is full; waiting until {} bytes are free", directory, requiredBytes);
        }
        while (volume.getFreeBytes() < requiredBytes) {
            Thread.sleep(UPDATE_INTERVAL);
        }
    }

    void updateAllocation() {
        long freeBytes = volume.getFreeBytes();
        if (allocated && freeBytes < sizeBytes) {
            volume.deleteFile(FILE_NAME);
            allocated = false;
            LOG.error("data_directory={} has {} bytes free; deleted its reserve file", directory, freeBytes);
        } else if (!allocated && freeBytes > CREATION_FACTOR * sizeBytes) {
            volume.createFile(FILE_NAME);
            volume.allocateSpace(FILE_NAME, sizeBytes);
            allocated = true;
        }
    }
}
