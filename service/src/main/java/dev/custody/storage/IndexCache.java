package dev.custody.storage;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The recently used fence pages and segment indexes of runs. Thread-safe. */
final class IndexCache {
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    private record Key(String fileName, long position) {}

    private final long maxBytes;
    private final LinkedHashMap<Key, ByteBuffer> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;

    IndexCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns a shared buffer, for absolute reads only, with {@code length} bytes that end with their checksum. */
    ByteBuffer readVerified(StorageContext context, String fileName, long position, int length) {
        Key key = new Key(fileName, position);
        ByteBuffer content = findEntry(key);
        if (content == null) {
            content = context.readBytes(fileName, position, length);
            if (!Checksums.endsWithChecksum(content)) {
                throw new CorruptDataException(
                        "index in file=%s at position=%d fails its checksum".formatted(fileName, position));
            }
            addEntry(key, content);
        }
        return content;
    }

    private synchronized @Nullable ByteBuffer findEntry(Key key) {
        return entries.get(key);
    }

    private synchronized void addEntry(Key key, ByteBuffer content) {
        if (entries.putIfAbsent(key, content) == null) {
            cachedBytes += content.capacity() + ENTRY_OVERHEAD_BYTES;
        }
        while (cachedBytes > maxBytes) {
            cachedBytes -= entries.pollFirstEntry().getValue().capacity() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
