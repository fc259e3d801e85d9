package dev.custody.storage.engine;

import dev.custody.storage.compaction.Maintenance;
import dev.custody.storage.compaction.ShardLoad;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.SpaceMonitor;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.log.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Makes the state of dirty groups durable, one checkpoint at a time, which bounds memtables and recovery. */
final class Checkpointer {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Writers stop once the log holds this many times the checkpoint threshold. */
    private static final int BACKLOG_FACTOR = 4;

    /** An idle shard does not wait for the interval if it can reclaim this fraction of the checkpoint threshold. */
    private static final int IDLE_THRESHOLD_DIVISOR = 16;

    /** An extent or an entry counts as at least 1 KiB of log, and takes less than 64 bytes in an index or the manifest. */
    private static final int LOG_TO_INDEX_RATIO = 16;

    /** The last, partly filled pages of the index and both manifest files, and the first one of the next segment. */
    private static final int MIN_OUTPUT_BYTES = 16 << 10;

    private static final int PREPARED_GROUPS_PER_TASK = 8;

    /** How little space a checkpoint finds, which decides what it keeps for other replicas. */
    enum Shortage {
        NONE,
        /** It keeps only a short log for a copy in progress, and the tracked changes. */
        NEARLY_FULL,
        /** It keeps only the tracked changes. */
        FULL,
        RESERVE_IN_USE
    }

    private final StorageContext context;
    private final WriteAheadLog writeAheadLog;
    private final SpaceMonitor space;
    private final long salt;
    private final Collection<DiskGroupStore> groups;
    private final Maintenance maintenance;
    private final Set<DiskGroupStore> dirtyGroups = new LinkedHashSet<>();
    private final List<FileRegistry.Hold> retiredHolds = new ArrayList<>();

    /** Also true during recovery, so that no checkpoint captures a half-replayed log. */
    private boolean inProgress = true;

    private long previousTickOffset;
    private long lastCleanMillis;

    /** {@code groups} is a live view of the shard's groups. */
    Checkpointer(ShardLoad load, long salt, Collection<DiskGroupStore> groups, Maintenance maintenance) {
        this.salt = salt;
        this.groups = groups;
        this.maintenance = maintenance;
        context = load.context();
        writeAheadLog = load.writeAheadLog();
        space = load.space();
        lastCleanMillis = context.loop().getMonotonicMillis();
    }

    void start() {
        inProgress = false;
        groups.forEach(group -> group.getLog().recordRetainedBytes());
        context.loop().scheduleRepeatedly(CHECK_INTERVAL, this::runPeriodicCheck);
        startIfLogIsLong();
    }

    void markDirty(DiskGroupStore group) {
        dirtyGroups.add(group);
        startIfLogIsLong();
        maintenance.getReclaimer().startRoundIfLogIsLong();
    }

    /** Starts a checkpoint, unless one is running or none fits. */
    void requestCheckpoint() {
        startCheckpoint(space.canFitCheckpoint(countLogBytes()));
    }

    /** Keeps a removed group's files until a manifest without it is durable. */
    void retireGroup(DiskGroupStore group, FileRegistry.Hold hold) {
        dirtyGroups.remove(group);
        retiredHolds.add(hold);
    }

    /** See {@link ShardStore#measureBacklog}. It starts at half of the longest log that may lack a checkpoint. */
    double measureBacklog() {
        double maxLogBytes = (double) BACKLOG_FACTOR * context.options().checkpointBytes();
        return Math.clamp(2 * countLogBytes() / maxLogBytes - 1, 0, 1);
    }

    long getObtainableBytes() {
        return space.getObtainableBytes(countLogBytes());
    }

    private long getAvailableBytes() {
        return space.getAvailableBytes(countLogBytes());
    }

    long getExtendedBytes() {
        return space.getExtendedBytes(countLogBytes());
    }

    private void runPeriodicCheck() {
        boolean isVolumeFull = getAvailableBytes() == 0;
        // Capturing a group during a shortage discards the log that it retains.
        List<DiskGroupStore> retainingGroups = space.needsRetainedLogSpace(countLogBytes())
                ? groups.stream()
                        .filter(group -> group.getLog().hasArchivedAppliedEntries())
                        .toList()
                : List.of();
        retainingGroups.forEach(this::markDirty);
        if (isVolumeFull) {
            groups.forEach(group -> group.getStaging().discardCopy());
        }
        long nowMillis = context.loop().getMonotonicMillis();
        boolean isIdle = writeAheadLog.getEndOffset() == previousTickOffset;
        double headroom = space.computeHeadroom(countLogBytes());
        boolean isSpaceLow = headroom < 1;
        writeAheadLog.adjustSpareSegments(headroom, isIdle);
        writeAheadLog.appendSyncMarkerIfIdle();
        startIfLogIsLong();
        previousTickOffset = writeAheadLog.getEndOffset();
        long minReclaimedBytes = context.options().checkpointBytes() / IDLE_THRESHOLD_DIVISOR;
        if (dirtyGroups.isEmpty() && countLogBytes() == 0) {
            lastCleanMillis = nowMillis;
        } else if (nowMillis - lastCleanMillis
                        >= context.options().checkpointInterval().toMillis()
                || !retainingGroups.isEmpty()
                || (isVolumeFull && countReclaimableBytes() > 0)
                || (isIdle && countReclaimableBytes() >= minReclaimedBytes)
                || (isSpaceLow && countReclaimableBytes() - countLogBytes() >= minReclaimedBytes)) {
            startCheckpoint(space.canFitCheckpoint(countLogBytes()) || space.canFitCheckpoint(estimateOutputBytes()));
        }
    }

    /** Returns what a checkpoint writes on a full volume, where it retains no applied entry. Only a checkpoint frees space. */
    private long estimateOutputBytes() {
        return MIN_OUTPUT_BYTES
                + countLogBytes() / LOG_TO_INDEX_RATIO
                + groups.stream()
                        .mapToLong(group -> 2L * group.getEncodedImage().length
                                + group.getLog().countStalledBytes())
                        .sum();
    }

    private long countLogBytes() {
        return writeAheadLog.countUncheckpointedBytes();
    }

    private long countReclaimableBytes() {
        return countLogBytes()
                + dirtyGroups.stream()
                        .mapToLong(group -> group.getPlanner().countReclaimableBytes())
                        .sum();
    }

    private void startIfLogIsLong() {
        if (countLogBytes() >= context.options().checkpointBytes()) {
            startCheckpoint(space.canFitCheckpoint(countLogBytes()));
        }
    }

    private void startCheckpoint(boolean hasSpace) {
        if (!inProgress && hasSpace) {
            inProgress = true;
            // In a task of its own, no entry is half applied.
            context.loop().execute(() -> prepareGroups(new ArrayDeque<>(dirtyGroups)));
        }
    }

    /** Takes many short tasks, because the capture is one task, and encoding thousands of states would stall the loop. */
    private void prepareGroups(Queue<DiskGroupStore> remainingGroups) {
        for (int count = 0; count < PREPARED_GROUPS_PER_TASK && !remainingGroups.isEmpty(); count++) {
            remainingGroups.remove().prepareCheckpoint();
        }
        context.loop().execute(remainingGroups.isEmpty() ? this::captureGroups : () -> prepareGroups(remainingGroups));
    }

    private Shortage measureShortage() {
        if (getAvailableBytes() == 0) {
            return getExtendedBytes() == 0 ? Shortage.RESERVE_IN_USE : Shortage.FULL;
        }
        return space.needsRetainedLogSpace(countLogBytes()) ? Shortage.NEARLY_FULL : Shortage.NONE;
    }

    private void captureGroups() {
        lastCleanMillis = context.loop().getMonotonicMillis();
        Shortage shortage = measureShortage();
        Capture capture = new Capture(
                writeAheadLog.rollSegment(),
                writeAheadLog.getEndOffset(),
                writeAheadLog.getCostOffset(),
                groups.stream()
                        .filter(group -> !dirtyGroups.contains(group))
                        .map(DiskGroupStore::getEncodedImage)
                        .toList(),
                dirtyGroups.stream()
                        .map(group -> group.captureCheckpoint(shortage))
                        .toList(),
                List.copyOf(retiredHolds));
        dirtyGroups.clear();
        retiredHolds.clear();
        // The manifest refers to unapplied entries in the ended segments, which must be durable first.
        writeAheadLog.sync(() -> context.loop()
                .runInBackground(() -> writeCheckpoint(capture), results -> completeCheckpoint(capture, results)));
    }

    private List<GroupCheckpoint.Result> writeCheckpoint(Capture capture) {
        OutputFiles output = new OutputFiles(context);
        AppendFile indexFile = new AppendFile(output, FileKind.INDEX);
        AppendFile changeFile = new AppendFile(output, FileKind.CHANGES);
        List<GroupCheckpoint.Result> results = capture.changedGroups().stream()
                .map(group -> group.writeFiles(context, output, indexFile, changeFile, capture.firstSegmentNumber()))
                .toList();
        OutputFiles.syncAll(context.volume(), List.of(output));
        List<byte[]> images = new ArrayList<>(capture.unchangedImages());
        results.forEach(result -> images.add(result.encodedImage()));
        new Manifest(salt, capture.firstSegmentNumber(), images).writeDurably(context.volume());
        return results;
    }

    private void completeCheckpoint(Capture capture, List<GroupCheckpoint.Result> results) {
        for (GroupCheckpoint.Result result : results) {
            result.capture().group().completeCheckpoint(result);
            maintenance.planPackedRewrites(result.capture().group());
        }
        capture.retiredHolds().forEach(FileRegistry.Hold::releaseAll);
        // Each group now holds the old segments that it still refers to.
        writeAheadLog.recordCheckpoint(capture.firstSegmentNumber(), capture.logEndOffset());
        maintenance
                .getReclaimer()
                .addGeneration(capture.firstSegmentNumber(), capture.logEndOffset(), capture.logCostOffset());
        maintenance.getReclaimer().startRoundIfDue();
        inProgress = false;
        startIfLogIsLong();
    }

    private record Capture(
            long firstSegmentNumber,
            long logEndOffset,
            long logCostOffset,
            List<byte[]> unchangedImages,
            List<GroupCheckpoint> changedGroups,
            List<FileRegistry.Hold> retiredHolds) {}
}
