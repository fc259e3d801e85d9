package dev.custody.group.state;

import dev.custody.model.PointSchedule;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the points that a shortage of space may remove. Nothing shows when an overwrite began, so the rules spare every point
 * that was the newest within a day, and the first and the last point of each earlier day and of each epoch. The last clean point
 * therefore survives an overwrite of up to a day. A longer one leaves a clean point of the same day, and the last one if {@link OverwriteOnsets} finds it.
 */
public record ThinningRules(RecoveryPoints points) {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** A removed sequence can leave an undo run, a forward run and a branch's run, each as large as the disks. */
    private static final int MAX_REMAINING_RUN_COUNT = 3;

    /** Has the periods of a daily entry, whose points thus stay. */
    private static final PointSchedule DAYS = new PointSchedule(DAY_MILLIS, DAY_MILLIS);

    /** Lists the sequences of consecutive points that may be removed unless they are in use. {@code clockMillis} is on the {@link RetentionClock}. */
    public List<List<StoredBackup>> listThinnableSequences(long clockMillis, Set<String> sparedIds) {
        List<StoredBackup> scheduled =
                points.listPoints().stream().filter(StoredBackup::isScheduled).toList();
        RetentionClock.Shortage shortage = points.backups().getClock().findShortage();
        List<StoredBackup> ends = Arrays.asList(points.findOldestScheduled(), points.findNewestScheduled());
        List<List<StoredBackup>> sequences = new ArrayList<>();
        int startIndex = 1;
        for (int index = 1; index < scheduled.size(); index++) {
            StoredBackup point = scheduled.get(index);
            boolean isSpared = index + 1 == scheduled.size()
                    || !isSupersededBefore(point, clockMillis - DAY_MILLIS)
                    || !continuesDay(scheduled.get(index - 1), point)
                    || !continuesDay(point, scheduled.get(index + 1))
                    || point.label().isHeldOrLocked()
                    || ends.contains(point)
                    || sparedIds.contains(point.label().id())
                    || (shortage != null
                            && shortage.keptIds().contains(point.label().id()));
            if (isSpared) {
                if (startIndex < index) {
                    sequences.add(scheduled.subList(startIndex, index));
                }
                startIndex = index + 1;
            }
        }
        return sequences;
    }

    /** Estimates what thinning frees at least. The points around a sequence can still need many of its blocks. */
    public long estimateMinFreedBytes(Layers layers, BackupCopies copies) {
        Set<String> sparedIds = listUsedIds(copies);
        // Every entry but a write runs this, and nearly all groups end here.
        if (estimateMinFreedBytes(layers, sparedIds) == 0) {
            return 0;
        }
        sparedIds.addAll(new OverwriteOnsets(points, layers).findPointIds());
        return estimateMinFreedBytes(layers, sparedIds);
    }

    /** Lists the backups that a reader, a restore, a clone or an operator's copy keeps. */
    private Set<String> listUsedIds(BackupCopies copies) {
        BackupTable backups = points.backups();
        Set<String> usedIds = new HashSet<>(backups.getReaderClaims().listClaimedIds());
        backups.listPins().forEach(pin -> usedIds.add(pin.backupId()));
        backups.listClones().forEach(clone -> usedIds.add(clone.getRetainedBackupId()));
        copies.listOutgoing().stream()
                .filter(copy -> !copy.isAutomatic())
                .forEach(copy -> usedIds.add(copy.backupId()));
        return usedIds;
    }

    private long estimateMinFreedBytes(Layers layers, Set<String> sparedIds) {
        List<List<StoredBackup>> sequences =
                listThinnableSequences(points.backups().getClock().getElapsedMillis(), sparedIds);
        if (sequences.isEmpty()) {
            return 0;
        }
        List<Long> layerIds = sequences.stream()
                .flatMap(List::stream)
                .map(StoredBackup::layerId)
                .toList();
        long diskBytes = sequences.stream()
                .mapToLong(sequence -> sequence.getLast().layout().countBlockBytes())
                .sum();
        return Math.max(
                0,
                layers.estimateStoredBytes(layerIds, points.chain().getHeadLayerId())
                        - MAX_REMAINING_RUN_COUNT * diskBytes);
    }

    private static boolean isSupersededBefore(StoredBackup point, long clockMillis) {
        BackupTimers timers = point.timers();
        return timers != null && timers.supersededMillis() != null && timers.supersededMillis() < clockMillis;
    }

    private static boolean continuesDay(StoredBackup earlier, StoredBackup later) {
        return later.descendsFrom(earlier)
                && earlier.label().epoch() == later.label().epoch()
                && !DAYS.separatesTimes(
                        later.label().group(),
                        earlier.label().sealTimeMillis(),
                        later.label().sealTimeMillis());
    }
}
