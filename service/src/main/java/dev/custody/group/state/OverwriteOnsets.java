package dev.custody.group.state;

import dev.custody.mirror.ChangeSize;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds where a long overwrite began: the point at which a history's cumulative change is furthest below its average rate. Where the
 * rate is below that average up to some time and above it afterwards, that is the last point before that time or the first after it.
 * The search is repeated on the earlier part, because an overwrite can accelerate, and thinned periods show a lower rate.
 */
public record OverwriteOnsets(RecoveryPoints points, Layers layers) {
    /** A smaller rise of the rate is ordinary variation. */
    private static final double MIN_RATE_RATIO = 1.5;

    /** An overwrite changes this much, or the disks' size divided by {@link #MAX_DISK_RATIO} if that is less. */
    private static final long MIN_OVERWRITE_BYTES = 256 << 20;

    private static final int MAX_DISK_RATIO = 16;

    /** Returns each such point and its predecessor, in all histories. It estimates the change of every scheduled point. */
    public Set<String> findPointIds() {
        List<StoredBackup> scheduled =
                points.listPoints().stream().filter(StoredBackup::isScheduled).toList();
        Set<String> pointIds = new HashSet<>();
        for (int index = 0; index < scheduled.size(); index++) {
            StoredBackup newest = scheduled.get(index);
            if (index + 1 == scheduled.size() || !scheduled.get(index + 1).descendsFrom(newest)) {
                List<StoredBackup> history = scheduled.subList(0, index + 1).stream()
                        .filter(newest::descendsFrom)
                        .toList();
                findOnsets(history).forEach(point -> pointIds.add(point.label().id()));
            }
        }
        return pointIds;
    }

    private List<StoredBackup> findOnsets(List<StoredBackup> history) {
        double[] cumulativeBytes = new double[history.size()];
        double[] elapsedMillis = new double[history.size()];
        for (int index = 1; index < history.size(); index++) {
            StoredBackup previous = history.get(index - 1);
            StoredBackup point = history.get(index);
            // Zeroes destroy data too. A step of the wall clock can put two points out of order.
            cumulativeBytes[index] = cumulativeBytes[index - 1]
                    + ChangeSize.estimateChanges(layers, previous.layerId(), point.layerId())
                            .limitToDisks(point.layout())
                            .changedBytes();
            elapsedMillis[index] = elapsedMillis[index - 1]
                    + Math.max(
                            1, point.label().sealTimeMillis() - previous.label().sealTimeMillis());
        }
        long minBytes = Math.min(MIN_OVERWRITE_BYTES, history.getLast().layout().countBlockBytes() / MAX_DISK_RATIO);
        List<StoredBackup> onsets = new ArrayList<>();
        for (int endIndex = history.size() - 1; endIndex > 1; ) {
            int index = findMaxDeficitIndex(cumulativeBytes, elapsedMillis, endIndex);
            double laterBytes = cumulativeBytes[endIndex] - cumulativeBytes[index];
            double laterRate = laterBytes / (elapsedMillis[endIndex] - elapsedMillis[index]);
            if (index > 0
                    && laterBytes >= minBytes
                    && laterRate >= MIN_RATE_RATIO * cumulativeBytes[index] / elapsedMillis[index]) {
                onsets.addAll(history.subList(index - 1, index + 1));
            }
            endIndex = index;
        }
        return onsets;
    }

    /** Returns the index before {@code endIndex} that is furthest below the average rate up to there, or 0 if none is below. */
    private static int findMaxDeficitIndex(double[] cumulativeBytes, double[] elapsedMillis, int endIndex) {
        double averageRate = cumulativeBytes[endIndex] / elapsedMillis[endIndex];
        int maxIndex = 0;
        double maxDeficitBytes = 0;
        for (int index = 1; index < endIndex; index++) {
            double deficitBytes = averageRate * elapsedMillis[index] - cumulativeBytes[index];
            if (deficitBytes > maxDeficitBytes) {
                maxDeficitBytes = deficitBytes;
                maxIndex = index;
            }
        }
        return maxIndex;
    }
}
