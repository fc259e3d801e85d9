package dev.custody.storage.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the most recently used files of a directory open, because a shard has more files than the process has
 * descriptors. No system call runs under its lock, which the event loop takes too.
 */
final class OpenFileCache {
    /**
     * The cache and each user hold one reference, so eviction never closes a file in use.
     *
     * @param descriptor a second descriptor for {@link LinuxFileCalls}, because the channel hides its own
     * @param isReadaheadDisabled applies to {@code descriptor} alone
     */
    record OpenFile(FileChannel channel, int descriptor, boolean isReadaheadDisabled, AtomicInteger referenceCount)
            implements AutoCloseable {
        @Override
        public void close() throws IOException {
            if (referenceCount.decrementAndGet() == 0) {
                try (channel) {
                    LinuxFileCalls.closeFile(descriptor);
                }
            }
        }
    }

    private final Path directory;
    private final int maxOpenCount;
    private final LinkedHashMap<String, OpenFile> files = new LinkedHashMap<>(16, 0.75f, true);

    OpenFileCache(Path directory, int maxOpenCount) {
        this.directory = directory;
        this.maxOpenCount = maxOpenCount;
    }

    /** The caller closes the result. */
    synchronized @Nullable OpenFile acquireIfOpen(String name) {
        OpenFile file = files.get(name);
        if (file != null) {
            file.referenceCount().incrementAndGet();
        }
        return file;
    }

    /** The caller closes the result. */
    OpenFile acquireFile(String name) throws IOException {
        OpenFile file = acquireIfOpen(name);
        if (file == null) {
            file = openFile(directory.resolve(name));
            closeIfPresent(addFile(name, file));
        }
        return file;
    }

    void evictFile(String name) throws IOException {
        closeIfPresent(removeFile(name));
    }

    synchronized void evictAll() throws IOException {
        while (!files.isEmpty()) {
            files.pollFirstEntry().getValue().close();
        }
    }

    private synchronized @Nullable OpenFile removeFile(String name) {
        return files.remove(name);
    }

    /** Returns the file that it displaces, if any. */
    private synchronized @Nullable OpenFile addFile(String name, OpenFile file) {
        OpenFile replaced = files.put(name, file);
        return files.size() > maxOpenCount ? files.pollFirstEntry().getValue() : replaced;
    }

    private static OpenFile openFile(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            int descriptor = LinuxFileCalls.openFile(path);
            boolean isShared = FileKind.isShared(path.getFileName().toString());
            if (isShared) {
                LinuxFileCalls.disableReadahead(descriptor);
            }
            return new OpenFile(channel, descriptor, isShared, new AtomicInteger(2));
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    private static void closeIfPresent(@Nullable OpenFile file) throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
