package dev.custody.storage.file;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.file.Allocation.retryAllocation;

import dev.custody.config.Directories;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Shards;
import dev.custody.runtime.BlockBufferPool;
import dev.custody.runtime.DescriptorBudget;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.OpenFileCache.OpenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A {@link Volume} on a directory of a Linux file system. */
public final class FileVolume implements Volume, AutoCloseable {
    /** Each takes two descriptors. */
    private static final int MAX_OPEN_FILE_COUNT =
            Math.min(1024, DescriptorBudget.MAX_STORAGE_DESCRIPTOR_COUNT / Shards.COUNT / 2);

    /** The JDK copies a heap buffer through a per-thread native buffer as large as the largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** Below this many free inodes, each counts as {@link #BYTES_PER_INODE} of free space, so the volume is nearly full. */
    private static final int LOW_INODE_COUNT = 512;

    private static final int BYTES_PER_INODE = 64 << 10;
    /** These count as no space, because a log creates its next segment without asking for any. */
    private static final int UNCOUNTED_INODE_COUNT = 32;

    /** A punch holds the file's lock, for which reads wait on XFS, and seeks on ext4. This has at most 16,384 extents. */
    private static final long MAX_PUNCH_BYTES = 64 << 20;

    private static final int MAX_READ_RETRY_COUNT = 10;
    private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);

    private final Object extensionLock = new Object();
    private final Path directory;
    private final FileStore fileStore;
    private final OpenFileCache openFiles;
    private int readRetryCount;

    /** Creates {@code directory} durably if it is missing. */
    public FileVolume(Path directory) {
        this.directory = directory.toAbsolutePath();
        openFiles = new OpenFileCache(this.directory, MAX_OPEN_FILE_COUNT);
        try {
            Directories.createDurably(this.directory);
            fileStore = Files.getFileStore(this.directory);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open directory=" + directory, exception);
        }
    }

    @Override
    public List<String> listFiles() {
        return access("list", "", path -> {
            try (Stream<Path> children = Files.list(path)) {
                return children.map(child -> child.getFileName().toString())
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void createFile(String name) {
        access("create", name, path -> retryAllocation(() -> Files.createFile(path)));
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        Path target = directory.resolve(targetName);
        access("rename", sourceName, source -> {
            openFiles.evictFile(sourceName);
            openFiles.evictFile(targetName);
            return retryAllocation(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
        });
    }

    @Override
    public void deleteFile(String name) {
        access("delete", name, path -> {
            openFiles.evictFile(name);
            return retryAllocation(() -> Files.deleteIfExists(path));
        });
    }

    @Override
    public long getFileSize(String name) {
        return access("stat", name, Files::size);
    }

    @Override
    public void read(String name, long position, ByteBuffer target) {
        int firstPosition = target.position();
        useFile("read", name, file -> {
            // Advice applies to one descriptor. Only a read of several transfers gains from the channel's readahead.
            boolean avoidsReadahead = file.isReadaheadDisabled() && target.remaining() <= LinuxFileCalls.MAX_READ_BYTES;
            while (target.hasRemaining()) {
                int byteCount =
                        readTransfer(file, avoidsReadahead, name, position + target.position() - firstPosition, target);
                if (byteCount < 0) {
                    target.put(new byte[target.remaining()]);
                } else {
                    target.position(target.position() + byteCount);
                }
            }
        });
    }

    @Override
    public void readUncached(String name, long position, ByteBuffer target) {
        if (!access("read", name, path -> LinuxFileCalls.tryReadUncached(path, position, target))) {
            read(name, position, target);
        }
    }

    @Override
    public boolean readIfCached(String name, long position, ByteBuffer target) {
        try (OpenFile file = openFiles.acquireIfOpen(name)) {
            return file != null
                    && target.remaining() <= LinuxFileCalls.MAX_READ_BYTES
                    && LinuxFileCalls.readIfCached(file.descriptor(), position, target);
        } catch (IOException exception) {
            throw translateFailure("close", name, exception);
        }
    }

    @Override
    public boolean waitForReadRetry() {
        if (readRetryCount == MAX_READ_RETRY_COUNT) {
            return false;
        }
        readRetryCount++;
        LockSupport.parkNanos(READ_RETRY_DELAY.toNanos());
        return true;
    }

    @Override
    public BlockBuffer allocateBuffer(int byteCount) {
        return BlockBufferPool.SHARED.acquireBuffer(byteCount);
    }

    @Override
    public void prefetch(String name, long position, long length) {
        try {
            useFile("prefetch", name, file -> LinuxFileCalls.prefetch(file.descriptor(), position, length));
        } catch (CorruptDataException _) {
            // The read that follows finds the file missing too.
        }
    }

    /** Drops the synced pages of a file from the page cache, for measurements with a cold cache. */
    public void evictPages(String name) {
        useFile("evict", name, file -> LinuxFileCalls.evictPages(file.descriptor()));
    }

    @Override
    public void write(String name, long position, ByteBuffer source) {
        int firstPosition = source.position();
        useFile("write", name, file -> {
            if (FileKind.isSparse(name)) {
                extendFile(file, position + source.remaining());
            }
            while (source.hasRemaining()) {
                int byteCount = writeTransfer(file, name, position + source.position() - firstPosition, source);
                source.position(source.position() + byteCount);
            }
        });
    }

    @Override
    public void truncateFile(String name, long sizeBytes) {
        useFile("truncate", name, file -> file.channel().truncate(sizeBytes));
    }

    @Override
    public void writeDurably(String name, long position, List<ByteBuffer> sources) {
        if (!access("write", name, path -> LinuxFileCalls.tryWriteDurably(path, position, sources))) {
            Volume.super.writeDurably(name, position, sources);
        }
    }

    @Override
    public void punchHole(String name, long position, long length) {
        long endPosition = Math.min(position + length, Math.ceilDiv(getFileSize(name), BLOCK_BYTES) * BLOCK_BYTES);
        for (long start = position; start < endPosition; ) {
            long end = Math.min(endPosition, (start / MAX_PUNCH_BYTES + 1) * MAX_PUNCH_BYTES);
            punchRange(name, start, end - start);
            start = end;
        }
    }

    private void punchRange(String name, long position, long length) {
        if (!accessFile(
                "punch a hole in",
                name,
                file -> retryAllocation(() -> LinuxFileCalls.punchHole(file.descriptor(), position, length)))) {
            overwriteWithZeroes(name, position, length);
        }
    }

    /** XFS allocates space beyond a write that extends a file, and never frees the part that a later write leaves inside it. */
    private void extendFile(OpenFile file, long sizeBytes) throws IOException {
        synchronized (extensionLock) {
            if (file.channel().size() < sizeBytes) {
                retryAllocation(() -> LinuxFileCalls.setFileSize(file.descriptor(), sizeBytes));
            }
        }
    }

    /** Has the effect of {@link #punchHole}, except that it frees no space. */
    void overwriteWithZeroes(String name, long position, long length) {
        long endPosition = Math.min(position + length, getFileSize(name));
        long dataPosition = findData(name, position);
        while (dataPosition < endPosition) {
            // A write across a block boundary would allocate the next block, which the next seek would then find.
            int byteCount = (int) Math.min(endPosition - dataPosition, BLOCK_BYTES - dataPosition % BLOCK_BYTES);
            write(name, dataPosition, ByteBuffer.allocate(byteCount));
            dataPosition = findData(name, dataPosition + byteCount);
        }
    }

    /** Allocates the first {@code length} bytes without writing them. It does nothing where that is not supported. */
    public void allocateSpace(String name, long length) {
        accessFile("allocate space for", name, file -> LinuxFileCalls.allocateSpace(file.descriptor(), length));
    }

    /** Like {@link #allocateSpace} for the whole file and {@code extraBytes} after it, and retried like a write. */
    public void allocateFile(String name, long extraBytes) {
        accessFile(
                "allocate space for",
                name,
                file -> retryAllocation(() ->
                        LinuxFileCalls.allocateSpace(file.descriptor(), Math.max(1, getFileSize(name) + extraBytes))));
    }

    @Override
    public long findData(String name, long position) {
        return accessFile("seek in", name, file -> LinuxFileCalls.findData(file.descriptor(), position));
    }

    @Override
    public void syncFiles(Collection<String> names) {
        names.forEach(name -> useFile("sync", name, file -> file.channel().force(false)));
    }

    @Override
    public void releaseFiles(Collection<String> names) {
        names.forEach(name -> access("close", name, path -> {
            openFiles.evictFile(name);
            return path;
        }));
    }

    @Override
    public void syncDirectory() {
        access("sync", "", Directories::syncEntries);
    }

    @Override
    public long getFreeBytes() {
        long freeBytes = access("measure", "", _ -> fileStore.getUsableSpace());
        long inodeCount = countFreeInodes();
        return inodeCount < LOW_INODE_COUNT
                ? Math.clamp((inodeCount - UNCOUNTED_INODE_COUNT) * BYTES_PER_INODE, 0, freeBytes)
                : freeBytes;
    }

    public long countFreeInodes() {
        return access("measure", "", LinuxFileCalls::countFreeInodes);
    }

    @Override
    public long getCapacityBytes() {
        return access("measure", "", _ -> measureCapacity(fileStore));
    }

    /** Returns the used and the usable bytes. Like {@code df}'s percentage, it omits what is reserved for root. */
    public static long measureCapacity(FileStore fileStore) throws IOException {
        return fileStore.getTotalSpace() - fileStore.getUnallocatedSpace() + fileStore.getUsableSpace();
    }

    @Override
    public String toString() {
        return "directory=" + directory;
    }

    @Override
    public void close() {
        access("close the files in", "", path -> {
            openFiles.evictAll();
            return path;
        });
    }

    /** An unreadable sector is damage, which a rewrite repairs. Halting would recur at every read of it. */
    private static int readTransfer(
            OpenFile file, boolean avoidsReadahead, String name, long position, ByteBuffer target)
            throws ClosedChannelException {
        try {
            return avoidsReadahead
                    ? LinuxFileCalls.readBytes(file.descriptor(), position, target)
                    : file.channel().read(sliceTransfer(target), position);
        } catch (ClosedChannelException exception) {
            throw exception;
        } catch (IOException exception) {
            throw new UnreadableSectorException(
                    "cannot read file=%s at position=%d: %s".formatted(name, position, exception.getMessage()));
        }
    }

    /** A transfer that is not the last ends at a page boundary, so that only the first and the last page can be partial. */
    private int writeTransfer(OpenFile file, String name, long position, ByteBuffer source) throws IOException {
        int length = Math.min(source.remaining(), MAX_TRANSFER_BYTES - (int) (position % UNCACHED_ALIGNMENT_BYTES));
        try {
            return retryAllocation(() -> file.channel().write(source.slice(source.position(), length), position));
        } catch (IOException exception) {
            checkPartialPages(name, position, length);
            throw exception;
        }
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }

    private void useFile(String verb, String name, FileProcedure procedure) {
        accessFile(verb, name, file -> {
            procedure.run(file);
            return name;
        });
    }

    private <T> T accessFile(String verb, String name, Action<OpenFile, T> action) {
        try (OpenFile file = openFiles.acquireFile(name)) {
            return action.run(file);
        } catch (IOException exception) {
            throw translateFailure(verb, name, exception);
        }
    }

    private <T> T access(String verb, String name, Action<Path, T> action) {
        try {
            return action.run(directory.resolve(name));
        } catch (IOException exception) {
            throw translateFailure(verb, name, exception);
        }
    }

    private RuntimeException translateFailure(String verb, String name, IOException exception) {
        return exception instanceof NoSuchFileException missing
                ? new CorruptDataException("cannot %s missing file=%s".formatted(verb, missing.getFile()))
                : new UncheckedIOException("cannot %s path=%s".formatted(verb, directory.resolve(name)), exception);
    }

    private interface Action<A, T> {
        T run(A argument) throws IOException;
    }

    private interface FileProcedure {
        void run(OpenFile file) throws IOException;
    }
}
