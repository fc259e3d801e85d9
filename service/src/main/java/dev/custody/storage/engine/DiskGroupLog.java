package dev.custody.storage.engine;

import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.LogPosition;
import dev.custody.runtime.Failpoint;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StoredPayload;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.log.Archive;
import dev.custody.storage.log.BulkFiles;
import dev.custody.storage.log.EntryCache;
import dev.custody.storage.log.EntryLocation;
import dev.custody.storage.log.LogGap;
import dev.custody.storage.log.LogImage;
import dev.custody.storage.log.LogIndex;
import dev.custody.storage.log.LogRecord;
import dev.custody.storage.log.RecordHeader;
import dev.custody.storage.log.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's view of the shared write-ahead log and of its own archives. A change is visible at once, but is logged only
 * after the group's earlier bulk writes. Checkpoints capture only what has been logged.
 */
final class DiskGroupLog implements GroupLog {
    /**
     * The log as a checkpoint found it.
     *
     * @param movedCount how many entries of the image's tail the checkpoint moves to archives
     * @param canExtendArchive whether they may be appended to the last archive
     */
    record Capture(LogImage image, int movedCount, boolean canExtendArchive) {
        LogImage writeArchives(StorageContext context, OutputFiles output) {
            List<Archive> archives = new ArrayList<>(image.archives());
            boolean isOpen = canExtendArchive && !archives.isEmpty();
            for (EntryLocation location : image.tail().subList(0, movedCount)) {
                if (!isOpen || !tryExtendLastArchive(context, output, archives, location)) {
                    long index = archives.isEmpty()
                            ? image.firstIndex()
                            : archives.getLast().lastIndex() + 1;
                    archives.add(Archive.create(output, location.term(), index)
                            .appendEntry(context.volume(), output, location));
                    isOpen = true;
                }
            }
            List<EntryLocation> tail =
                    image.tail().subList(movedCount, image.tail().size());
            return new LogImage(
                    image.firstIndex(),
                    image.precedingTerm(),
                    archives,
                    tail,
                    image.retainedIndex(),
                    image.replicaState(),
                    image.gap());
        }

        private static boolean tryExtendLastArchive(
                StorageContext context, OutputFiles output, List<Archive> archives, EntryLocation location) {
            if (!archives.getLast().canAppend(location, context.options().segmentBytes())) {
                return false;
            }
            try {
                archives.set(archives.size() - 1, archives.getLast().appendEntry(context.volume(), output, location));
                return true;
            } catch (UnreadableSectorException _) {
                return false;
            }
        }
    }

    /** {@code sequenceNumber} distinguishes an entry from an equal one that is appended after its truncation. */
    private record UnloggedEntry(long sequenceNumber, LogEntry entry) {}

    private record LoadedEntries(List<EntryLocation> locations, List<LogEntry> entries) {}

    /** Consecutive slots of an archive, none of which is ever overwritten. */
    private record ArchiveSlots(String fileName, long firstIndex, List<EntryLocation> locations) {
        @Nullable
        EntryLocation findLocation(Archive archive, long index) {
            return fileName.equals(archive.fileName()) && index >= firstIndex && index < firstIndex + locations.size()
                    ? locations.get((int) (index - firstIndex))
                    : null;
        }
    }

    private interface EntrySource {
        @Nullable
        LogEntry findEntry(long index);
    }

    private static final int RESERVE_TO_SHORT_LOG_RATIO = 8;

    private final StorageContext context;
    private final DiskGroupStore group;
    private final WriteAheadLog writeAheadLog;
    private final EntryCache cache;
    private final LogIndex locations;
    private long retainedIndex;
    private byte[] replicaState;
    private byte[] loggedReplicaState;
    private long lastIndex;
    private @Nullable LogGap gap;
    private final Checkpointer checkpointer;
    private final LogContinuations continuations;

    /** The entries that wait for a bulk write, by index. They take precedence over {@link #locations}. */
    private final NavigableMap<Long, UnloggedEntry> unloggedEntries = new TreeMap<>();

    private long nextSequenceNumber;

    /** The last entry that the previous capture saw and that has not been truncated since. */
    private long lastCapturedIndex;

    /** The last archive as it was written. It is extended only if unchanged, never over slots of truncated entries. */
    private @Nullable Archive lastWrittenArchive;

    /** Those of the unapplied entries that were read last, so that applying them needs no further read. */
    private @Nullable ArchiveSlots archiveSlots;

    DiskGroupLog(StorageContext context, DiskGroupStore group, ShardServices shard, LogImage image) {
        this.context = context;
        this.group = group;
        writeAheadLog = shard.writeAheadLog();
        cache = shard.entryCache();
        locations = new LogIndex(image);
        continuations = new LogContinuations(context, group.getGroupId(), locations);
        checkpointer = shard.checkpointer();
        gap = image.gap();
        retainedIndex = image.retainedIndex();
        replicaState = image.replicaState();
        loggedReplicaState = replicaState;
        lastIndex = locations.getLastIndex();
    }

    @Override
    public long getFirstIndex() {
        return locations.getFirstIndex();
    }

    @Override
    public long getLastIndex() {
        return lastIndex;
    }

    @Override
    public long getTerm(long index) {
        UnloggedEntry unlogged = unloggedEntries.get(index);
        if (unlogged != null) {
            return unlogged.entry().term();
        }
        return index == 0 ? 0 : locations.getTerm(index);
    }

    @Override
    public void append(LogEntry entry) {
        addEntry(entry, null);
    }

    @Override
    public void storePayload(BlockBatch blocks, Consumer<StoredPayload> onDurable) {
        writeAheadLog.writePayload(
                group.getGroupId(),
                blocks,
                location -> onDurable.accept(new StoredPayload() {
                    @Override
                    public void appendEntry(LogEntry entry) {
                        addEntry(entry, location);
                    }

                    @Override
                    public void discardBlocks() {
                        writeAheadLog.discardPayload(location);
                    }
                }));
    }

    private void addEntry(LogEntry entry, @Nullable EntryLocation payloadLocation) {
        Failpoint.BEFORE_LOG_APPEND.notifyHandler(group.getGroupId());
        checkNextIndex(entry.index());
        group.markDirty();
        lastIndex++;
        LogRecord record = LogRecord.createForEntry(group.getGroupId(), entry);
        if (entry.isBulk()) {
            Consumer<EntryLocation> onLogged = addUnloggedEntry(entry);
            writeAheadLog.writeBulkRecord(record, payloadLocation, location -> {
                if (group.isRetired()) {
                    return false;
                }
                appendRecord(BulkFiles.createReference(record, location));
                onLogged.accept(location);
                return true;
            });
        } else if (writeAheadLog.hasPendingBulkWrites(group.getGroupId())) {
            Consumer<EntryLocation> onLogged = addUnloggedEntry(entry);
            logInOrder(() -> onLogged.accept(appendRecord(record)));
        } else {
            addLoggedEntry(entry, writeAheadLog.append(record));
        }
    }

    @Override
    public void truncateAfter(long index) {
        if (index < group.getAppliedIndex()) {
            throw new IllegalArgumentException("groupId=%s: cannot truncate after index=%d, below appliedIndex=%d"
                    .formatted(group.getGroupId(), index, group.getAppliedIndex()));
        }
        if (index < getLastIndex()) {
            group.markDirty();
            lastIndex = index;
            unloggedEntries.tailMap(index, false).clear();
            logInOrder(() -> {
                appendRecord(LogRecord.createWithIndex(LogRecord.Type.TRUNCATE_AFTER, group.getGroupId(), index));
                removeEntriesAfter(index);
            });
        }
    }

    @Override
    public List<LogEntry> readEntries(long firstIndex, int maxBytes) {
        return collectEntries(firstIndex, maxBytes, this::readEntry);
    }

    @Override
    public List<LogEntry> readCachedEntries(long firstIndex, int maxBytes) {
        return collectEntries(firstIndex, maxBytes, this::findCachedEntry);
    }

    @Override
    public boolean isArchived(long index) {
        return index >= getFirstIndex() && index < locations.getFirstTailIndex() && index <= group.getAppliedIndex();
    }

    @Override
    public void readEntriesInBackground(
            long firstIndex,
            int maxBytes,
            Consumer<List<LogEntry>> onEntries,
            Consumer<CorruptDataException> onDamage) {
        Archive archive = locations.findArchive(firstIndex);
        List<EntryLocation> tail = archive == null ? listUncachedTail(firstIndex, maxBytes) : List.of();
        group.submitRead(
                () -> loadEntries(
                        firstIndex,
                        archive == null ? tail : archive.locateEntries(context.volume(), firstIndex, maxBytes)),
                loaded -> {
                    boolean isNextApplied = firstIndex == group.getAppliedIndex() + 1;
                    if (archive == null && isNextApplied && firstIndex < locations.getFirstTailIndex()) {
                        // A checkpoint has archived the entries meanwhile, and applying them needs their new locations.
                        readEntriesInBackground(firstIndex, maxBytes, onEntries, onDamage);
                        return;
                    }
                    if (archive != null && isNextApplied) {
                        archiveSlots = new ArchiveSlots(archive.fileName(), firstIndex, loaded.locations());
                    }
                    onEntries.accept(loaded.entries());
                },
                onDamage);
    }

    @Override
    public boolean mayLackEntries() {
        return gap != null;
    }

    @Override
    public void readContinuation(LogPosition last, Consumer<List<LogEntry>> onEntries) {
        continuations.readContinuation(last, onEntries);
    }

    @Override
    public void confirmEnd() {
        if (gap != null) {
            gap = null;
            continuations.clearEntries();
            group.markDirty();
            checkpointer.requestCheckpoint();
        }
    }

    @Override
    public byte[] getReplicaState() {
        return replicaState;
    }

    @Override
    public void saveReplicaState(byte[] state) {
        group.markDirty();
        replicaState = state;
        logInOrder(() -> {
            appendRecord(LogRecord.createWithPayload(LogRecord.Type.REPLICA_STATE, group.getGroupId(), state));
            loggedReplicaState = state;
        });
    }

    @Override
    public void retainFrom(long index) {
        logInOrder(() -> {
            if (index != retainedIndex) {
                appendRecord(LogRecord.createWithIndex(LogRecord.Type.RETAIN_FROM, group.getGroupId(), index));
                retainedIndex = index;
            }
        });
    }

    void replayRecord(RecordHeader header, EntryLocation location, byte[] payload) {
        group.markDirty();
        switch (header.type()) {
            case ENTRY, CRC32C_ENTRY -> {
                checkNextIndex(header.index());
                locations.addLocation(location);
            }
            case BULK_ENTRY -> {
                checkNextIndex(header.index());
                EntryLocation bulkLocation = BulkFiles.decodeReference(header.term(), payload);
                writeAheadLog.adoptBulkRecord(bulkLocation);
                locations.addLocation(bulkLocation);
            }
            case TRUNCATE_AFTER -> removeEntriesAfter(header.index());
            case RETAIN_FROM -> retainedIndex = header.index();
            case REPLICA_STATE -> replicaState = payload;
            default ->
                throw new IllegalArgumentException("type=%s is not a record of a group's log".formatted(header.type()));
        }
        loggedReplicaState = replicaState;
        lastIndex = locations.getLastIndex();
    }

    LogContinuations getContinuations() {
        return continuations;
    }

    @Nullable
    LogGap getGap() {
        return gap;
    }

    /** Called during recovery, like {@link #createReplayedImage}. */
    void setGap(@Nullable LogGap newGap) {
        gap = newGap;
    }

    LogImage createReplayedImage() {
        return locations.createImage(retainedIndex, replicaState).withGap(gap);
    }

    EntryLocation locateEntry(long index) {
        Archive archive = locations.findArchive(index);
        if (archive == null) {
            return locations.getTailLocation(index);
        }
        EntryLocation location = archiveSlots == null ? null : archiveSlots.findLocation(archive, index);
        return location != null ? location : group.readStoredData(() -> archive.locateEntry(context.volume(), index));
    }

    /** Drops the cached copies of newly applied entries, whose blocks are read from the log's files from now on. */
    void releaseAppliedEntries(long previousAppliedIndex, long appliedIndex) {
        checkDurable(unloggedEntries.floorKey(appliedIndex) == null, appliedIndex);
        for (EntryLocation location : locations.listTailLocations(previousAppliedIndex, appliedIndex)) {
            checkDurable(cache.isDurable(location), appliedIndex);
            cache.removeAppliedEntry(location);
        }
    }

    /**
     * Discards the applied entries that nothing retains, and captures the rest. Retained entries are archived at once.
     * Unapplied ones stay where they are for one checkpoint, since nearly all are about to be applied.
     */
    Capture captureLog(long exportedIndex, Checkpointer.Shortage shortage) {
        long appliedIndex = group.getAppliedIndex();
        long excessIndex = locations.findExcessIndex(context.options().maxArchiveBytes());
        // An export is exempt from the size limit: without the entries after it, a long copy would have to start again.
        long unneededIndex = switch (shortage) {
            case NONE -> Math.min(Math.max(retainedIndex - 1, excessIndex), exportedIndex);
            case NEARLY_FULL -> isShortLog(exportedIndex, appliedIndex) ? exportedIndex : appliedIndex;
            case FULL, RESERVE_IN_USE -> appliedIndex;
        };
        locations.discardThrough(Math.min(unneededIndex, appliedIndex));
        int movedCount = locations
                .listTailLocations(0, Math.max(appliedIndex, lastCapturedIndex))
                .size();
        lastCapturedIndex = locations.getLastIndex();
        LogImage image = locations.createImage(retainedIndex, loggedReplicaState);
        boolean canExtendArchive =
                !image.archives().isEmpty() && image.archives().getLast().equals(lastWrittenArchive);
        return new Capture(image.withGap(gap), movedCount, canExtendArchive);
    }

    void completeCheckpoint(Capture capture, LogImage image) {
        if (capture.movedCount() > 0) {
            lastWrittenArchive = image.archives().getLast();
            capture.image().tail().subList(0, capture.movedCount()).forEach(cache::removeEntry);
            locations.replaceArchives(image.archives(), lastCapturedIndex);
        }
    }

    /** Returns the size of the unapplied entries that the next checkpoint archives. */
    long countStalledBytes() {
        return locations.listTailLocations(group.getAppliedIndex(), lastCapturedIndex).stream()
                .mapToLong(EntryLocation::length)
                .sum();
    }

    boolean retainsAppliedEntries() {
        return retainedIndex != NO_RETENTION;
    }

    @Override
    public long estimateBytes(long previousIndex, long endIndex) {
        return locations.estimateBytes(previousIndex, endIndex);
    }

    /** Tells the space monitor of the archives that only other replicas need, with the bulk files that no layer refers to. */
    void recordRetainedBytes() {
        List<Archive> archives = locations.listArchivesThrough(group.getAppliedIndex());
        Set<String> layerFileNames =
                archives.isEmpty() ? Set.of() : Set.copyOf(group.getTree().listFiles());
        archives.forEach(archive ->
                context.space().recordRetainedLog(archive.fileName(), archive.countExclusiveBytes(layerFileNames)));
    }

    /** Returns whether the entries after {@code previousIndex} are all present, and few enough to be kept on a nearly full volume. */
    private boolean isShortLog(long previousIndex, long appliedIndex) {
        return previousIndex + 1 >= getFirstIndex()
                && estimateBytes(previousIndex, appliedIndex)
                        <= context.getReservedBytes() / RESERVE_TO_SHORT_LOG_RATIO;
    }

    boolean hasArchivedAppliedEntries() {
        return getFirstIndex() < locations.getFirstTailIndex()
                && requireNonNull(locations.findArchive(getFirstIndex())).lastIndex() <= group.getAppliedIndex();
    }

    List<String> listFiles() {
        return locations.listFiles();
    }

    /** The record that deletes or replaces the replica supersedes a {@code change} that is still waiting. */
    private void logInOrder(Runnable change) {
        writeAheadLog.runAfterBulkWrites(group.getGroupId(), () -> {
            if (!group.isRetired()) {
                change.run();
            }
        });
    }

    private EntryLocation appendRecord(LogRecord record) {
        group.markDirty();
        return writeAheadLog.append(record);
    }

    /** Makes {@code entry} readable, and returns the callback that takes its location once it is logged. */
    private Consumer<EntryLocation> addUnloggedEntry(LogEntry entry) {
        UnloggedEntry unlogged = new UnloggedEntry(nextSequenceNumber++, entry);
        unloggedEntries.put(entry.index(), unlogged);
        return location -> {
            unloggedEntries.remove(entry.index(), unlogged);
            addLoggedEntry(entry, location);
        };
    }

    private void addLoggedEntry(LogEntry entry, EntryLocation location) {
        locations.addLocation(location);
        cache.addEntry(location, entry);
    }

    private void checkDurable(boolean isDurable, long appliedIndex) {
        if (!isDurable) {
            throw new IllegalStateException(
                    "groupId=%s: appliedIndex=%d is not yet durable".formatted(group.getGroupId(), appliedIndex));
        }
    }

    private List<LogEntry> collectEntries(long firstIndex, int maxBytes, EntrySource source) {
        List<LogEntry> entries = new ArrayList<>();
        long byteCount = 0;
        long index = firstIndex;
        do {
            LogEntry entry = source.findEntry(index++);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            byteCount += LogRecord.createForEntry(group.getGroupId(), entry).countBytes();
        } while (index <= getLastIndex() && byteCount < maxBytes);
        return entries;
    }

    private LogEntry readEntry(long index) {
        LogEntry cached = findCachedEntry(index);
        if (cached != null) {
            return cached;
        }
        EntryLocation location = locateEntry(index);
        return group.readStoredData(() -> location.readEntry(context.volume(), group.getGroupId(), index));
    }

    private @Nullable LogEntry findCachedEntry(long index) {
        UnloggedEntry unlogged = unloggedEntries.get(index);
        if (unlogged != null) {
            return unlogged.entry();
        }
        return locations.findArchive(index) == null ? cache.findEntry(locations.getTailLocation(index)) : null;
    }

    private List<EntryLocation> listUncachedTail(long firstIndex, int maxBytes) {
        List<EntryLocation> tail = new ArrayList<>();
        long byteCount = 0;
        long index = firstIndex;
        do {
            tail.add(locations.getTailLocation(index++));
            byteCount += tail.getLast().length();
        } while (index <= lastIndex && byteCount < maxBytes && findCachedEntry(index) == null);
        return tail;
    }

    private LoadedEntries loadEntries(long firstIndex, List<EntryLocation> entryLocations) {
        List<LogEntry> entries = new ArrayList<>();
        for (EntryLocation location : entryLocations) {
            entries.add(location.readEntry(context.volume(), group.getGroupId(), firstIndex + entries.size()));
        }
        return new LoadedEntries(entryLocations, entries);
    }

    private void removeEntriesAfter(long index) {
        locations.listTailLocations(index, locations.getLastIndex()).forEach(cache::removeEntry);
        locations.truncateAfter(index);
        lastCapturedIndex = Math.min(lastCapturedIndex, index);
    }

    private void checkNextIndex(long index) {
        if (index != getLastIndex() + 1) {
            throw new IllegalArgumentException("groupId=%s: index=%d does not follow lastIndex=%d"
                    .formatted(group.getGroupId(), index, getLastIndex()));
        }
    }
}
