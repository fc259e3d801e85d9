package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.model.LogPosition;
import java.util.List;
import java.util.function.Consumer;

/** One group's part of the shard's write-ahead log. Changes become durable through {@link ShardStore#sync}. */
public interface GroupLog {
    /** The argument of {@link #retainFrom} that retains no applied entry, as for a new replica. */
    long NO_RETENTION = Long.MAX_VALUE;

    /** Returns the lowest index that {@link #readEntries} can return, or {@code getLastIndex() + 1} if there is none. */
    long getFirstIndex();

    /** Returns 0 for a log that never had an entry. */
    long getLastIndex();

    /** Returns the term of an index from {@code getFirstIndex() - 1} to {@code getLastIndex()}; 0 for index 0. */
    long getTerm(long index);

    /** Appends the entry that follows {@link #getLastIndex}. */
    void append(LogEntry entry);

    /** Makes {@code blocks} durable without delaying any sync. A restart discards them unless an entry refers to them. */
    void storePayload(BlockBatch blocks, Consumer<StoredPayload> onDurable);

    /** Discards the entries after {@code index}, which is at least the applied index. */
    void truncateAfter(long index);

    /** Returns consecutive entries from {@code firstIndex}: at least one, and no more once maxBytes is reached. */
    List<LogEntry> readEntries(long firstIndex, int maxBytes);

    /** Estimates the size of the retained entries after {@code previousIndex} up to {@code lastIndex}, without any I/O. */
    long estimateBytes(long previousIndex, long lastIndex);

    /** Returns whether the entry has been applied and moved out of the shared log, so that reading it may be slow. */
    boolean isArchived(long index);

    /** Like {@link #readEntries}, but ends before the first entry that is not in memory, and so may be empty. */
    List<LogEntry> readCachedEntries(long firstIndex, int maxBytes);

    /**
     * Like {@link #readEntries}, without blocking, for an entry that is not in memory. Exactly one callback runs,
     * never inside this call. Uncommitted entries may have been truncated by then.
     */
    void readEntriesInBackground(
            long firstIndex, int maxBytes, Consumer<List<LogEntry>> onEntries, Consumer<CorruptDataException> onDamage);

    /** Returns whether a start could not read a part of the shared log that may hold later entries of this group. */
    boolean mayLackEntries();

    /**
     * Reads some consecutive entries that follow {@code last} in its term, from the log or from beyond its gap. It passes on
     * none if it has none that is readable, and never inside this call.
     */
    void readContinuation(LogPosition last, Consumer<List<LogEntry>> onEntries);

    /** Ends {@link #mayLackEntries}, because the log has every entry that counts. A crash soon after the call may undo it. */
    void confirmEnd();

    /** Returns the bytes last given to {@link #saveReplicaState}; empty for a new replica. */
    byte[] getReplicaState();

    /** Stores replication's own state, such as the term, in order with the entries. */
    void saveReplicaState(byte[] state);

    /**
     * Makes checkpoints keep the entries from {@code index} on, even applied ones, until the next call. It is stored in
     * order with the entries. The oldest entries are still discarded above a size limit or on a full volume, so check
     * {@link #getFirstIndex} before reading.
     */
    void retainFrom(long index);
}
