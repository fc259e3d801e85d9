package dev.custody.node;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.custody.config.Directories;
import dev.custody.config.InvalidFileException;
import dev.custody.config.YamlFiles;
import dev.custody.storage.file.FileVolume;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes and labelled with the node that owns it. */
final class DataDirectory implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final int FORMAT_VERSION = 1;
    private static final String IDENTITY_FILE = "identity.json";
    private static final String IDENTITY_COPY_FILE = "identity-copy.json";
    private static final String LOCK_FILE = ".lock";

    /** {@code regionId} is null until the node has first reached its region. */
    record Identity(
            @JsonProperty("format_version") int formatVersion,
            @JsonProperty("node") String node,
            @JsonProperty("region") String region,
            @JsonProperty("region_id") @Nullable UUID regionId) {}

    private final Path path;
    private final FileChannel lockChannel;
    private final FileStore fileStore;
    private volatile Identity identity;

    private DataDirectory(Path path, FileChannel lockChannel, Identity identity) throws IOException {
        this.path = path;
        this.lockChannel = lockChannel;
        this.identity = identity;
        fileStore = Files.getFileStore(path);
    }

    /** Throws {@link IllegalArgumentException}, having changed nothing, if the directory is in use or not this node's. */
    static DataDirectory open(Path path, String nodeName, String regionName) throws IOException {
        Directories.createDurably(path);
        Identity expected = new Identity(FORMAT_VERSION, nodeName, regionName, null);
        checkOwner(path, expected);
        FileChannel lockChannel =
                FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw createRefusal(path, "is in use by another process");
            }
            // Checked again under the lock, because another node may have claimed the directory in between.
            if (!checkOwner(path, expected)) {
                YamlFiles.write(path.resolve(IDENTITY_FILE), expected);
            }
            Identity identity = readIdentity(path);
            repairIdentityFile(path.resolve(IDENTITY_FILE), identity);
            // If the files have different region IDs, only bindToRegion can tell which is intact.
            if (identity.regionId() == null || findCopiedRegionId(path) == null) {
                repairIdentityFile(path.resolve(IDENTITY_COPY_FILE), identity);
            }
            return new DataDirectory(path, lockChannel, identity);
        } catch (IOException | RuntimeException failure) {
            lockChannel.close();
            throw failure;
        }
    }

    /** Records the region's ID on first contact. Data of another region with the same name must never be served. */
    void bindToRegion(UUID regionId) {
        UUID boundRegionId = identity.regionId();
        var boundIdentity = new Identity(FORMAT_VERSION, identity.node(), identity.region(), regionId);
        if (boundRegionId == null) {
            YamlFiles.write(path.resolve(IDENTITY_FILE), boundIdentity);
            YamlFiles.write(path.resolve(IDENTITY_COPY_FILE), boundIdentity);
            identity = boundIdentity;
        } else if (boundRegionId.equals(regionId) || regionId.equals(findCopiedRegionId(path))) {
            repairIdentityFile(path.resolve(IDENTITY_FILE), boundIdentity);
            repairIdentityFile(path.resolve(IDENTITY_COPY_FILE), boundIdentity);
            identity = boundIdentity;
        } else {
            throw createRefusal(
                    path,
                    "belongs to region_id=%s, but zookeeper_members hold region_id=%s; check zookeeper_members and their disks"
                            .formatted(boundRegionId, regionId));
        }
    }

    @Nullable
    UUID findRegionId() {
        return identity.regionId();
    }

    Path getPath() {
        return path;
    }

    Path getZooKeeperPath() {
        return path.resolve("zookeeper");
    }

    Path getShardPath(int shardIndex) {
        return path.resolve("shard-" + shardIndex);
    }

    Path getSpillPath(int shardIndex) {
        return path.resolve("spill-" + shardIndex);
    }

    long getCapacityBytes() {
        try {
            return FileVolume.measureCapacity(fileStore);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the capacity of " + path, exception);
        }
    }

    long getAvailableBytes() {
        try {
            return fileStore.getUsableSpace();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the free space of " + path, exception);
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    /** Returns true if the directory is the expected node's, and false if it is unused. */
    private static boolean checkOwner(Path path, Identity expected) throws IOException {
        if (!Files.exists(path.resolve(IDENTITY_FILE))) {
            try (Stream<String> names =
                    Files.list(path).map(file -> file.getFileName().toString())) {
                if (names.anyMatch(name -> !name.startsWith(".") && !name.equals("lost+found"))) {
                    throw createRefusal(path, "has files but no " + IDENTITY_FILE + "; choose an empty directory");
                }
            }
            return false;
        }
        Identity actual = readIdentity(path);
        if (actual.formatVersion() != FORMAT_VERSION) {
            throw createRefusal(
                    path,
                    "has format_version=%d; this release reads %d".formatted(actual.formatVersion(), FORMAT_VERSION));
        }
        if (!actual.node().equals(expected.node()) || !actual.region().equals(expected.region())) {
            throw createRefusal(
                    path,
                    "belongs to node %s of region %s, not to node %s of region %s"
                            .formatted(actual.node(), actual.region(), expected.node(), expected.region()));
        }
        return true;
    }

    /** {@link #IDENTITY_FILE} is written first, so it takes precedence over its copy. */
    private static Identity readIdentity(Path path) {
        try {
            return YamlFiles.read(path.resolve(IDENTITY_FILE), Identity.class);
        } catch (InvalidFileException failure) {
            try {
                return YamlFiles.read(path.resolve(IDENTITY_COPY_FILE), Identity.class);
            } catch (InvalidFileException copyFailure) {
                throw new InvalidFileException(
                        "%s; %s; restore either file, or start the node with an empty data_directory"
                                .formatted(failure.getMessage(), copyFailure.getMessage()),
                        failure);
            }
        }
    }

    private static @Nullable UUID findCopiedRegionId(Path path) {
        try {
            return YamlFiles.read(path.resolve(IDENTITY_COPY_FILE), Identity.class)
                    .regionId();
        } catch (InvalidFileException _) {
            return null;
        }
    }

    /** A failed write does not prevent the start, because a node must start on a full volume. The next start repeats it. */
    private static void repairIdentityFile(Path file, Identity identity) {
        try {
            if (YamlFiles.read(file, Identity.class).equals(identity)) {
                return;
            }
        } catch (InvalidFileException failure) {
            if (Files.exists(file)) {
                LOG.warn("Rewriting an identity file from the other one: {}", failure.getMessage());
            }
        }
        try {
            YamlFiles.write(file, identity);
        } catch (UncheckedIOException failure) {
            LOG.warn("Only one identity file is intact: {}", failure.getMessage());
        }
    }

    private static IllegalArgumentException createRefusal(Path path, String problem) {
        return new IllegalArgumentException("data_directory %s %s".formatted(path, problem));
    }
}
