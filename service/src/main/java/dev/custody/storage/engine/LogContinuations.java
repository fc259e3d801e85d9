package dev.custody.storage.engine;

import dev.custody.model.LogPosition;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.log.Archive;
import dev.custody.storage.log.EntryLocation;
import dev.custody.storage.log.LogIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@link GroupLog#readContinuation}. The entries beyond a gap are no part of the log, but can fill another replica's gap. */
final class LogContinuations {
    private static final int MAX_ENTRY_COUNT = 256;
    private static final int MAX_READ_BYTES = 1 << 20;

    private final StorageContext context;
    private final UUID groupId;
    private final LogIndex locations;
    private final Map<LogPosition, EntryLocation> entriesBeyondGap = new HashMap<>();

    LogContinuations(StorageContext context, UUID groupId, LogIndex locations) {
        this.context = context;
        this.groupId = groupId;
        this.locations = locations;
    }

    void addEntry(long index, EntryLocation location) {
        entriesBeyondGap.put(new LogPosition(location.term(), index), location);
    }

    void addEntries(LogContinuations other) {
        entriesBeyondGap.putAll(other.entriesBeyondGap);
    }

    void clearEntries() {
        entriesBeyondGap.clear();
    }

    void readContinuation(LogPosition last, Consumer<List<LogEntry>> onEntries) {
        List<Supplier<EntryLocation>> sources = new ArrayList<>();
        while (sources.size() < MAX_ENTRY_COUNT) {
            Supplier<EntryLocation> source = findEntry(new LogPosition(last.term(), last.index() + 1 + sources.size()));
            if (source == null) {
                break;
            }
            sources.add(source);
        }
        context.reads()
                .submitRead(() -> readEntries(last.index() + 1, sources), onEntries, _ -> onEntries.accept(List.of()));
    }

    private @Nullable Supplier<EntryLocation> findEntry(LogPosition position) {
        long index = position.index();
        if (index < locations.getFirstIndex()
                || index > locations.getLastIndex()
                || locations.getTerm(index) != position.term()) {
            EntryLocation location = entriesBeyondGap.get(position);
            return location == null ? null : () -> location;
        }
        Archive archive = locations.findArchive(index);
        if (archive != null) {
            return () -> archive.locateEntry(context.volume(), index);
        }
        EntryLocation location = locations.getTailLocation(index);
        return () -> location;
    }

    private List<LogEntry> readEntries(long firstIndex, List<Supplier<EntryLocation>> sources) {
        List<LogEntry> entries = new ArrayList<>();
        for (long byteCount = 0; entries.size() < sources.size() && byteCount < MAX_READ_BYTES; ) {
            try {
                EntryLocation location = sources.get(entries.size()).get();
                entries.add(location.readEntry(context.volume(), groupId, firstIndex + entries.size()));
                byteCount += location.length();
            } catch (CorruptDataException _) {
                // The entry is damaged, or has been appended and not yet written.
                break;
            }
        }
        return entries;
    }
}
