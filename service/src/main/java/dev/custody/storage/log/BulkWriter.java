package dev.custody.storage.log;

import static java.util.Objects.requireNonNull;

import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.file.StorageContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes bulk records durable in concurrent {@link BulkJob}s, and completes them in the order of their submission. Each
 * job has a file to itself, because Linux serializes the writes that extend one file.
 */
final class BulkWriter {
    private static final int MAX_JOB_COUNT = 8;

    /** A log sync queues in the device behind the running jobs. journal/bulk-writer.md compares sizes. */
    private static final int MAX_JOB_BYTES = 2 << 20;

    private static final class PendingWrite {
        final LogRecord record;
        final @Nullable EntryLocation placeholder;
        final Consumer<EntryLocation> onDurable;
        final List<Runnable> dependentActions = new ArrayList<>();

        /** Null until the record is durable. */
        @Nullable
        EntryLocation location;

        PendingWrite(LogRecord record, @Nullable EntryLocation placeholder, Consumer<EntryLocation> onDurable) {
            this.placeholder = placeholder;
            this.record = record;
            this.onDurable = onDurable;
        }
    }

    private final StorageContext context;
    private final BulkFiles files;
    private final int maxJobBytes;
    private final CoalescedTask startTask;
    private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
    private final Deque<PendingWrite> unstartedWrites = new ArrayDeque<>();
    private final Map<UUID, PendingWrite> lastWritesByGroupId = new HashMap<>();

    private int runningJobCount;

    BulkWriter(StorageContext context, BulkFiles files) {
        this.context = context;
        this.files = files;
        maxJobBytes = Math.min(context.options().segmentBytes(), MAX_JOB_BYTES);
        startTask = new CoalescedTask(context.loop(), this::startJobs);
    }

    /** {@code onDurable} never runs inside this call. A {@code placeholder} already holds the blocks of {@code record}. */
    void submitRecord(LogRecord record, @Nullable EntryLocation placeholder, Consumer<EntryLocation> onDurable) {
        PendingWrite write = new PendingWrite(record, placeholder, onDurable);
        pendingWrites.add(write);
        unstartedWrites.add(write);
        lastWritesByGroupId.put(record.groupId(), write);
        startTask.scheduleRun();
    }

    /** Runs {@code action}, possibly inside this call, after the group's writes so far and before its next completes. */
    void runAfterWrites(UUID groupId, Runnable action) {
        runAfterWrite(lastWritesByGroupId.get(groupId), action);
    }

    void runAfterAllWrites(Runnable action) {
        runAfterWrite(pendingWrites.peekLast(), action);
    }

    boolean hasPendingWrites(UUID groupId) {
        return lastWritesByGroupId.containsKey(groupId);
    }

    private static void runAfterWrite(@Nullable PendingWrite write, Runnable action) {
        if (write == null) {
            action.run();
        } else {
            write.dependentActions.add(action);
        }
    }

    private void startJobs() {
        while (runningJobCount < MAX_JOB_COUNT && !unstartedWrites.isEmpty()) {
            PendingWrite write = unstartedWrites.element();
            if (write.placeholder == null) {
                startJob(write.record.groupId());
            } else {
                replacePlaceholders();
            }
        }
    }

    /** Takes one job's share of the waiting writes, each of which needs its own sync. */
    private void replacePlaceholders() {
        int maxCount = Math.ceilDiv(unstartedWrites.size(), MAX_JOB_COUNT);
        List<PendingWrite> writes = new ArrayList<>();
        while (writes.size() < maxCount && unstartedWrites.element().placeholder != null) {
            writes.add(unstartedWrites.remove());
        }
        runningJobCount++;
        context.loop()
                .runInBackground(
                        () -> writes.stream()
                                .map(write -> BulkJob.replacePlaceholder(
                                        context.volume(), requireNonNull(write.placeholder), write.record))
                                .toList(),
                        locations -> {
                            runningJobCount--;
                            startJobs();
                            completeWrites(writes, locations);
                        });
    }

    private void startJob(UUID groupId) {
        List<PendingWrite> writes = takeUnstartedWrites(groupId);
        List<LogRecord> records = writes.stream().map(write -> write.record).toList();
        BulkJob job = new BulkJob(context.volume(), files.acquireFile(groupId, records.size()));
        runningJobCount++;
        context.loop().runInBackground(() -> job.writeDurably(records), locations -> {
            runningJobCount--;
            files.returnFile(groupId, locations.getLast());
            startJobs();
            completeWrites(writes, locations);
        });
    }

    /** Takes at least one write, and otherwise no more than {@link #maxJobBytes}. */
    private List<PendingWrite> takeUnstartedWrites(UUID groupId) {
        List<PendingWrite> writes = new ArrayList<>();
        long byteCount = 0;
        for (Iterator<PendingWrite> iterator = unstartedWrites.iterator(); iterator.hasNext(); ) {
            PendingWrite write = iterator.next();
            if (write.record.groupId().equals(groupId) && write.placeholder == null) {
                byteCount += BulkJob.alignLength(write.record.countBytes());
                if (byteCount > maxJobBytes && !writes.isEmpty()) {
                    break;
                }
                writes.add(write);
                iterator.remove();
            }
        }
        return writes;
    }

    private void completeWrites(List<PendingWrite> writes, List<EntryLocation> locations) {
        for (int index = 0; index < writes.size(); index++) {
            writes.get(index).location = locations.get(index);
        }
        while (!pendingWrites.isEmpty()) {
            PendingWrite write = pendingWrites.element();
            EntryLocation location = write.location;
            if (location == null) {
                return;
            }
            pendingWrites.remove();
            lastWritesByGroupId.remove(write.record.groupId(), write);
            write.onDurable.accept(location);
            write.dependentActions.forEach(Runnable::run);
        }
    }
}
