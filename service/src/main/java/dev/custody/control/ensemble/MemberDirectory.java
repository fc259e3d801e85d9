package dev.custody.control.ensemble;

import static org.apache.zookeeper.server.quorum.QuorumPeer.ACCEPTED_EPOCH_FILENAME;
import static org.apache.zookeeper.server.quorum.QuorumPeer.CURRENT_EPOCH_FILENAME;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** ZooKeeper's data directory, accessed while its server is not running. */
record MemberDirectory(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(MemberDirectory.class);

    FileTxnSnapLog openLog(Consumer<Throwable> fatalHandler) throws IOException {
        return new DurableSnapLog(path, fatalHandler);
    }

    /** A database that cannot be loaded is set aside: the other members hold its content. */
    History loadHistory() throws IOException {
        History history = tryLoadHistory();
        if (history == null) {
            renameDatabaseDirectory();
            return History.NONE;
        }
        return history;
    }

    /** Returns null, and leaves the database in place, if it cannot be loaded. The cause may be an I/O error that ends. */
    @Nullable
    History tryLoadHistory() {
        try {
            History loaded = loadDatabase();
            long zxid = loaded.zxid();
            if (zxid < 0 && hasContent()) {
                throw new IOException("its files have no usable snapshot");
            }
            if (zxid < 0) {
                // Epoch files that have outlived their database would give an empty one their epoch.
                renameDatabaseDirectory();
                return History.NONE;
            }
            restoreVerifiedEpoch(ZxidUtils.getEpochFromZxid(zxid));
            resetUnacceptedEpoch(ZxidUtils.getEpochFromZxid(zxid));
            // A crash during synchronization leaves transactions of a later epoch than the files name, which
            // ZooKeeper refuses to load. Those transactions imply that epoch's complete initial history.
            long epoch = raiseEpoch(CURRENT_EPOCH_FILENAME, ZxidUtils.getEpochFromZxid(zxid));
            raiseAcceptedEpoch(epoch);
            long syncedZxid =
                    getValue(ChecksummedValue.SYNCED_ZXID_FILENAME).readValue().orElse(0);
            if (syncedZxid > zxid) {
                LOG.error(
                        "the ZooKeeper log in {} ends at zxid=0x{}, but had synced zxid=0x{}; this member does not count toward a quorum with data",
                        path,
                        Long.toHexString(zxid),
                        Long.toHexString(syncedZxid));
            }
            return loaded.withState(epoch, syncedZxid > zxid);
        } catch (IOException | RuntimeException exception) {
            LOG.error("the ZooKeeper database in {} is damaged or unreadable, and counts as empty", path, exception);
            return null;
        }
    }

    /**
     * Makes an empty database valid, so that the member can vote. ZooKeeper consumes the marker when it loads. Any other database
     * may be the only one that a recovery has, and a failed read would set it aside.
     */
    void initializeDatabase() throws IOException {
        if (!hasContent()) {
            Files.write(path.resolve("initialize"), new byte[0]);
            loadHistory();
        }
    }

    /** Call it before ZooKeeper writes {@code currentEpoch}, when the database already holds that epoch's initial history. */
    void saveVerifiedEpoch(long epoch) throws IOException {
        getValue(ChecksummedValue.VERIFIED_EPOCH_FILENAME).writeValue(epoch, true);
    }

    /** The next leader whose quorum includes this member chooses an epoch above {@code epoch}. */
    void raiseAcceptedEpoch(long epoch) throws IOException {
        raiseEpoch(ACCEPTED_EPOCH_FILENAME, epoch);
    }

    /** Leaves the member without a database. The last one that had content stays in {@code previous}. */
    void renameDatabaseDirectory() throws IOException {
        Path previous = path.resolve("previous");
        if (hasContent()) {
            deleteDirectory(previous);
            Files.move(getDatabasePath(), previous);
        } else {
            deleteDirectory(getDatabasePath());
        }
    }

    private boolean hasContent() throws IOException {
        return listFiles(getDatabasePath())
                .anyMatch(file ->
                        !file.toString().endsWith("Epoch") && !file.endsWith(ChecksummedValue.SYNCED_ZXID_FILENAME));
    }

    /** The result has no epoch yet. */
    private History loadDatabase() throws IOException {
        // A replay commits nothing.
        FileTxnSnapLog log = new DurableSnapLog(path, _ -> {}) {
            @Override
            public long fastForwardFromEdits(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
                    throws IOException {
                return super.fastForwardFromEdits(tree, sessions, new ReplayVerifier(tree));
            }
        };
        ZKDatabase database = new ZKDatabase(log);
        try {
            return History.readHistory(-1, database.loadDataBase(), database.getDataTree());
        } finally {
            database.close();
        }
    }

    private void restoreVerifiedEpoch(long logEpoch) throws IOException {
        long currentEpoch = readEpoch(CURRENT_EPOCH_FILENAME);
        OptionalLong verifiedEpoch =
                getValue(ChecksummedValue.VERIFIED_EPOCH_FILENAME).readValue();
        long expectedEpoch = Math.max(verifiedEpoch.orElse(currentEpoch), logEpoch);
        if (verifiedEpoch.isPresent() && currentEpoch != expectedEpoch) {
            LOG.warn(
                    "currentEpoch={} in {} is reset to the verified epoch {}",
                    currentEpoch,
                    getDatabasePath(),
                    expectedEpoch);
            writeEpoch(CURRENT_EPOCH_FILENAME, expectedEpoch);
        }
    }

    private ChecksummedValue getValue(String fileName) {
        return new ChecksummedValue(getDatabasePath().resolve(fileName));
    }

    /**
     * The epoch files of releases up to 0.4.0 have no checksum, and the highest current epoch wins an election. A member accepts an epoch before it
     * becomes current, so a higher one is damage. The log's own epoch never overstates the history.
     */
    private void resetUnacceptedEpoch(long logEpoch) throws IOException {
        long currentEpoch = readEpoch(CURRENT_EPOCH_FILENAME);
        long acceptedEpoch = readEpoch(ACCEPTED_EPOCH_FILENAME);
        if (currentEpoch > Math.max(acceptedEpoch, logEpoch)) {
            LOG.error(
                    "currentEpoch={} in {} exceeds acceptedEpoch={}, and is reset to {}",
                    currentEpoch,
                    getDatabasePath(),
                    acceptedEpoch,
                    logEpoch);
            writeEpoch(CURRENT_EPOCH_FILENAME, logEpoch);
        }
    }

    private long raiseEpoch(String fileName, long minimumEpoch) throws IOException {
        long storedEpoch = readEpoch(fileName);
        if (storedEpoch < minimumEpoch) {
            writeEpoch(fileName, minimumEpoch);
        }
        return Math.max(storedEpoch, minimumEpoch);
    }

    /** Returns -1 without the file. */
    private long readEpoch(String fileName) throws IOException {
        Path file = getDatabasePath().resolve(fileName);
        return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : -1;
    }

    private void writeEpoch(String fileName, long epoch) throws IOException {
        var _ = new AtomicFileWritingIdiom(
                getDatabasePath().resolve(fileName).toFile(), (Writer writer) -> writer.write(Long.toString(epoch)));
    }

    private Path getDatabasePath() {
        return path.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
    }

    private static void deleteDirectory(Path directory) throws IOException {
        for (Path file : listFiles(directory).toList()) {
            Files.delete(file);
        }
        Files.deleteIfExists(directory);
    }

    private static Stream<Path> listFiles(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return Stream.empty();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList().stream();
        }
    }
}
