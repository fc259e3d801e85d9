package dev.custody.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps the most recently used files open, because a shard has more files than the process has descriptors. */
final class ChannelCache {
    interface ChannelAction {
        void run(FileChannel channel) throws IOException;
    }

    /** The cache and each action in progress hold one reference, so eviction never closes a channel in use. */
    private record SharedChannel(FileChannel channel, AtomicInteger referenceCount) {
        void release() throws IOException {
            if (referenceCount.decrementAndGet() == 0) {
                channel.close();
            }
        }
    }

    private final int maxOpenCount;
    private final LinkedHashMap<Path, SharedChannel> channels = new LinkedHashMap<>(16, 0.75f, true);

    ChannelCache(int maxOpenCount) {
        this.maxOpenCount = maxOpenCount;
    }

    void runWithChannel(Path path, ChannelAction action) throws IOException {
        SharedChannel shared = acquireChannel(path);
        try {
            action.run(shared.channel());
        } finally {
            shared.release();
        }
    }

    synchronized void close(Path path) throws IOException {
        SharedChannel shared = channels.remove(path);
        if (shared != null) {
            shared.release();
        }
    }

    synchronized void closeAll() throws IOException {
        while (!channels.isEmpty()) {
            channels.pollFirstEntry().getValue().release();
        }
    }

    private synchronized SharedChannel acquireChannel(Path path) throws IOException {
        SharedChannel shared = channels.get(path);
        if (shared == null) {
            if (channels.size() == maxOpenCount) {
                channels.pollFirstEntry().getValue().release();
            }
            FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
            shared = new SharedChannel(channel, new AtomicInteger(1));
            channels.put(path, shared);
        }
        shared.referenceCount().incrementAndGet();
        return shared;
    }
}
