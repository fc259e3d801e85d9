package dev.custody.replication;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.AddressRange;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import java.util.List;

/** Reads the primary's whole copy, in which latent damage has no mark, and starts the repair of the damage that it finds. */
final class PrimaryVerifier {
    /** A result is valid for as long as its verification took, and at least for this long. */
    private static final int MIN_VALIDITY_TICKS = 8;

    /** The next verification finds the other ranges. Too many repairs at once would mark the copy as damaged. */
    private static final int MAX_REPORTED_RANGE_COUNT = 32;

    private static final int MAX_READ_BYTES = 1 << 20;

    private final ReplicationContext context;
    private final GroupStore store;
    private long startTick;
    private long expiryTick;
    private boolean isRunning;
    private boolean isIntact;
    private boolean isClosed;

    PrimaryVerifier(ReplicationContext context, GroupStore store) {
        this.context = context;
        this.store = store;
    }

    /** Returns whether a recent verification has found no damage. Starts one if the last result has expired. */
    boolean tryConfirmIntact() {
        if (!isRunning && context.getTickCount() >= expiryTick) {
            isRunning = true;
            isIntact = false;
            startTick = context.getTickCount();
            verifyLog(store.getAppliedIndex() + 1, store.getLog().getLastIndex());
        }
        return isIntact;
    }

    void close() {
        isClosed = true;
    }

    /** Reads the entries that are not applied yet, and so in no layer. The store reports a damaged one to its listener. */
    private void verifyLog(long nextIndex, long lastIndex) {
        if (isClosed) {
            return;
        }
        long index = Math.max(nextIndex, store.getAppliedIndex() + 1);
        if (index > lastIndex) {
            store.verifyRanges(List.of(new AddressRange(0, END_ADDRESS)), this::handleDamagedRanges);
            return;
        }
        GroupLog log = store.getLog();
        List<LogEntry> cachedEntries = log.readCachedEntries(index, MAX_READ_BYTES);
        if (cachedEntries.isEmpty()) {
            log.readEntriesInBackground(
                    index,
                    MAX_READ_BYTES,
                    entries -> verifyLog(entries.getLast().index() + 1, lastIndex),
                    _ -> recordResult(false));
        } else {
            context.loop().execute(() -> verifyLog(cachedEntries.getLast().index() + 1, lastIndex));
        }
    }

    private void handleDamagedRanges(List<AddressRange> damagedRanges) {
        if (!isClosed) {
            damagedRanges.stream().limit(MAX_REPORTED_RANGE_COUNT).forEach(store::scrubRange);
            recordResult(damagedRanges.isEmpty());
        }
    }

    private void recordResult(boolean hasNoDamage) {
        long tick = context.getTickCount();
        isRunning = false;
        isIntact = hasNoDamage;
        expiryTick = tick + Math.max(MIN_VALIDITY_TICKS, tick - startTick);
    }
}
