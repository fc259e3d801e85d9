package dev.custody.control.ensemble;

import dev.custody.storage.file.Allocation;
import dev.custody.storage.file.FileVolume;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's files, with the syncs that it omits. It syncs neither directories nor the first snapshot, and without that
 * snapshot it refuses its log, so a power loss could take the database of every member at once.
 */
class DurableSnapLog extends FileTxnSnapLog {
    private static final long PADDING_BYTES = 1 << 20;

    /** Covers the log's next padding, which ZooKeeper adds inside an append. */
    private static final long ALLOCATED_EXTRA_BYTES = 2 * PADDING_BYTES;

    /** Below this free space, the node's store needs what is left. */
    private static final long MIN_FREE_BYTES_FOR_EXTRA = 16 << 20;

    static {
        FileTxnLog.setPreallocSize(PADDING_BYTES);
    }

    private final Consumer<Throwable> fatalHandler;
    private final FileVolume logVolume;
    private final ChecksummedValue syncedZxid;
    private volatile boolean isLogOpen;
    private volatile long appendedZxid;
    private volatile long recordedZxid;
    private volatile boolean hasNewLog;

    DurableSnapLog(Path directory, Consumer<Throwable> fatalHandler) throws IOException {
        super(directory.toFile(), directory.toFile());
        this.fatalHandler = fatalHandler;
        logVolume = new FileVolume(getDataLogDir().toPath());
        syncedZxid = new ChecksummedValue(getDataLogDir(), ChecksummedValue.SYNCED_ZXID_FILENAME);
        syncDirectory(directory);
        syncDirectory(directory.resolve(".."));
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionsWithTimeouts, boolean syncSnap)
            throws IOException {
        File snapshot = Allocation.retryAllocation(() -> super.save(dataTree, sessionsWithTimeouts, true));
        syncDirectory(getSnapDir().toPath());
        return snapshot;
    }

    /** ZooKeeper would only hold another election, and then append after a part of this transaction. */
    @Override
    public boolean append(Request request) throws IOException {
        try {
            return appendTransaction(request);
        } catch (ClosedChannelException stopping) {
            throw stopping;
        } catch (IOException failure) {
            fatalHandler.accept(new IOException("cannot append to the ZooKeeper log in " + getDataLogDir(), failure));
            throw failure;
        }
    }

    /** The first transaction of a log file can be repeated, because ZooKeeper then creates the file anew. */
    private boolean appendTransaction(Request request) throws IOException {
        boolean isAppended;
        if (isLogOpen) {
            isAppended = super.append(request);
        } else {
            isAppended = Allocation.retryAllocation(() -> {
                super.rollLog();
                return super.append(request);
            });
            isLogOpen = isAppended;
            hasNewLog = true;
        }
        if (isAppended) {
            appendedZxid = request.getHdr().getZxid();
        }
        return isAppended;
    }

    @Override
    public void rollLog() throws IOException {
        super.rollLog();
        isLogOpen = false;
    }

    @Override
    public boolean truncateLog(long zxid) {
        isLogOpen = false;
        appendedZxid = 0;
        recordedZxid = 0;
        try {
            syncedZxid.writeValue(0, true);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return super.truncateLog(zxid);
    }

    /** ZooKeeper would only hold another election, and then trust pages that the kernel has dropped. */
    @Override
    public void commit() throws IOException {
        try {
            long zxid = appendedZxid;
            allocateNewestLog();
            super.commit();
            // Any append may have started a new log file.
            syncDirectory(getDataLogDir().toPath());
            recordSyncedZxid(zxid);
        } catch (ClosedChannelException stopping) {
            throw stopping;
        } catch (IOException failure) {
            fatalHandler.accept(new IOException("cannot sync the ZooKeeper log in " + getDataLogDir(), failure));
            throw failure;
        }
    }

    /** A missing log, or a zeroed end of one, otherwise looks like a shorter history. Only each file's first zxid is synced. */
    private void recordSyncedZxid(long zxid) throws IOException {
        if (zxid > recordedZxid) {
            syncedZxid.writeValue(zxid, hasNewLog);
            if (hasNewLog) {
                syncDirectory(getDataLogDir().toPath());
            }
            recordedZxid = zxid;
            hasNewLog = false;
        }
    }

    /** ZooKeeper pads its log with a hole. Its buffered write cannot be retried, because a part may have been written. */
    private void allocateNewestLog() throws IOException {
        try {
            for (File log : FileTxnLog.getLogFiles(getDataLogDir().listFiles(), Long.MAX_VALUE)) {
                long extraBytes = logVolume.getFreeBytes() < MIN_FREE_BYTES_FOR_EXTRA ? 0 : ALLOCATED_EXTRA_BYTES;
                logVolume.allocateFile(log.getName(), extraBytes);
                logVolume.releaseFiles(List.of(log.getName()));
            }
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    /** A stopping server interrupts its thread, which would close a {@code FileChannel}. ZooKeeper exits the process if a snapshot fails. */
    private static void syncDirectory(Path path) throws IOException {
        try (var channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }
}
