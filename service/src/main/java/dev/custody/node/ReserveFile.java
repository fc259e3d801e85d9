package dev.custody.node;

import dev.custody.storage.file.FileVolume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A preallocated file, and a directory of empty ones, that are deleted when the file system runs out of space or inodes. They
 * let the node keep logging metadata, and therefore restart, serve reads and export backups.
 */
final class ReserveFile {
    static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(ReserveFile.class);
    private static final String FILE_NAME = "reserve";
    private static final String INODE_DIRECTORY_NAME = "reserve-inodes";
    private static final int INODE_COUNT = 256;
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
        deleteFiles();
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
            long inodeCount = volume.countFreeInodes();
            deleteFiles();
            LOG.error(
                    "data_directory={} has {} bytes free, with free_inodes={}; deleted its reserve file",
                    directory,
                    freeBytes,
                    inodeCount);
        } else if (!allocated
                && freeBytes > CREATION_FACTOR * sizeBytes
                && volume.countFreeInodes() > CREATION_FACTOR * INODE_COUNT) {
            createFiles();
        }
    }

    /** The volume can fill between its measurement and this call. */
    private void createFiles() {
        try {
            Path inodeDirectory = Files.createDirectory(directory.resolve(INODE_DIRECTORY_NAME));
            for (int index = 0; index < INODE_COUNT; index++) {
                Files.createFile(inodeDirectory.resolve(Integer.toString(index)));
            }
            Files.createFile(directory.resolve(FILE_NAME));
            volume.allocateSpace(FILE_NAME, sizeBytes);
            allocated = true;
        } catch (IOException | UncheckedIOException exception) {
            LOG.warn("cannot create the reserve file of data_directory={}", directory, exception);
            deleteFiles();
        }
    }

    private void deleteFiles() {
        volume.deleteFile(FILE_NAME);
        for (int index = 0; index < INODE_COUNT; index++) {
            volume.deleteFile(INODE_DIRECTORY_NAME + "/" + index);
        }
        volume.deleteFile(INODE_DIRECTORY_NAME);
        allocated = false;
    }
}
