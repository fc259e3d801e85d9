package dev.custody.storage.file;

import dev.custody.storage.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The recently used fence pages and segment indexes of runs. Thread-safe. */
public final class IndexCache {
    private static final int ENTRY_OVERHEAD_BYTES = 240;

    /** Stored bytes that end with their checksum. */
    public record Key(String fileName, long position, int length) {
        /** A decoded extent takes a quarter more than its encoding. */
        long estimateHeapBytes() {
            return length * 5L / 4 + ENTRY_OVERHEAD_BYTES;
        }
    }

    private final long maxBytes;
    private final LinkedHashMap<Key, Object> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;
    private long generatedNameCount;

    IndexCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns a shared object, which the caller must not modify. */
    public <T> T readVerified(StorageContext context, Key key, Class<T> type, Function<ByteBuffer, T> decoder) {
        return computeIfAbsent(key, type, () -> {
            ByteBuffer content = context.readBytes(key.fileName(), key.position(), key.length());
            if (!Checksums.endsWithChecksum(content)) {
                throw new CorruptDataException(
                        "index in file=%s at position=%d fails its checksum".formatted(key.fileName(), key.position()));
            }
            return decoder.apply(content);
        });
    }

    /** Returns a name that no file has, for the keys of an index that is only computed. */
    public synchronized String generateName() {
        return "/" + generatedNameCount++;
    }

    /** {@code loader} runs outside the cache's lock, so two threads may both run it. */
    public <T> T computeIfAbsent(Key key, Class<T> type, Supplier<T> loader) {
        Object entry = findEntry(key);
        if (entry == null) {
            entry = loader.get();
            addEntry(key, entry);
        }
        return type.cast(entry);
    }

    private synchronized @Nullable Object findEntry(Key key) {
        return entries.get(key);
    }

    private synchronized void addEntry(Key key, Object entry) {
        if (entries.putIfAbsent(key, entry) == null) {
            cachedBytes += key.estimateHeapBytes();
        }
        while (cachedBytes > maxBytes) {
            cachedBytes -= entries.pollFirstEntry().getKey().estimateHeapBytes();
        }
    }
}
