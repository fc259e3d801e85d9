package dev.custody.group.primary;

import dev.custody.group.state.GroupState;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.ChangeSize;
import java.util.List;

/**
 * Decides how a group's scheduled points give way to a shortage of space. A <em>large</em> history is thinned while the available
 * space falls from one reserve to a half, and its group then stops growing. The others are thinned only in the last quarter.
 */
public record PointSpace(PrimaryContext context) {
    private static final int RESERVE_TO_LARGE_HISTORY_RATIO = 16;

    /** This many halvings take {@link RecoveryPoints#MAX_SCHEDULED_COUNT} to 0. */
    private static final int HALVING_COUNT =
            Integer.SIZE - Integer.numberOfLeadingZeros(RecoveryPoints.MAX_SCHEDULED_COUNT);

    /** Returns how many of the points that thinning may remove can stay. Freed space appears late, so the count depends on no timer. */
    public int computeMaxThinnableCount() {
        double missingFraction = (double) context.getSpace().countMissingBytes()
                / context.getSpace().getReserveBytes();
        double progress = hasLargeHistory() ? 2 * missingFraction : 4 * missingFraction - 3;
        return RecoveryPoints.MAX_SCHEDULED_COUNT >> (int) (Math.clamp(progress, 0, 1) * HALVING_COUNT);
    }

    /** Returns whether the group must take no data, so that other groups can. A resync has reserved its space. */
    public boolean refusesGrowth() {
        long availableBytes = context.getLog().getAvailableBytes();
        long reserveBytes = context.getSpace().getReserveBytes();
        return availableBytes < reserveBytes / 2
                && !context.getCommitted().getCustody().atFork()
                && hasLargeHistory()
                && (availableBytes < reserveBytes / RESERVE_TO_LARGE_HISTORY_RATIO || !hasLargeAbandonedHistory());
    }

    /** A restore has gone back past an overwrite, whose points no command can remove for a day. The group must be writable meanwhile. */
    private boolean hasLargeAbandonedHistory() {
        RecoveryPoints points = context.getCommitted().getPoints();
        List<StoredBackup> newestFirst = points.listPoints().reversed();
        StoredBackup abandoned = newestFirst.stream()
                .filter(point -> point.isScheduled() && !points.isAncestor(point))
                .findFirst()
                .orElse(null);
        return abandoned != null
                && newestFirst.stream()
                        .filter(point -> points.isAncestor(point) && abandoned.descendsFrom(point))
                        .limit(1)
                        .anyMatch(restored -> isLargeChange(restored.layerId(), abandoned.layerId()));
    }

    private boolean isLargeChange(long baseLayerId, long layerId) {
        return ChangeSize.estimateChanges(context.getLayers(), baseLayerId, layerId)
                        .dataBytes()
                > context.getSpace().getReserveBytes() / RESERVE_TO_LARGE_HISTORY_RATIO;
    }

    private boolean hasLargeHistory() {
        GroupState state = context.getCommitted();
        StoredBackup oldest = state.getPoints().findOldestScheduled();
        return oldest != null
                && isLargeChange(oldest.layerId(), state.getChain().getHeadLayerId());
    }
}
