package dev.custody.storage.log;

import dev.custody.storage.LogEntry;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps unapplied entries in memory. An entry that is not yet durable has no other copy, and is never evicted. */
public final class EntryCache {
    private record CachedEntry(LogEntry entry, long logEndOffset) {}

    private final WriteAheadLog writeAheadLog;
    private final long maxBytes;
    private final LinkedHashMap<EntryLocation, CachedEntry> entries = new LinkedHashMap<>();
    private long cachedBytes;

    public EntryCache(WriteAheadLog writeAheadLog, long maxBytes) {
        this.writeAheadLog = writeAheadLog;
        this.maxBytes = maxBytes;
    }

    /** Adds the entry that was just appended to the write-ahead log. */
    public void addEntry(EntryLocation location, LogEntry entry) {
        entries.put(location, new CachedEntry(entry, writeAheadLog.getEndOffset()));
        cachedBytes += location.length();
        while (cachedBytes > maxBytes && isDurable(entries.firstEntry().getKey())) {
            removeEntry(entries.firstEntry().getKey());
        }
    }

    public @Nullable LogEntry findEntry(EntryLocation location) {
        CachedEntry cached = entries.get(location);
        return cached == null ? null : cached.entry();
    }

    public boolean isDurable(EntryLocation location) {
        CachedEntry cached = entries.get(location);
        return cached == null || cached.logEndOffset() <= writeAheadLog.getDurableOffset();
    }

    /** Also recycles the entry's buffer. An entry that was evicted earlier leaves that to the garbage collector. */
    public void removeAppliedEntry(EntryLocation location) {
        LogEntry entry = findEntry(location);
        if (entry != null && entry.blocks() != null) {
            entry.blocks().releaseData();
        }
        removeEntry(location);
    }

    public void removeEntry(EntryLocation location) {
        if (entries.remove(location) != null) {
            cachedBytes -= location.length();
        }
    }
}
