package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;

import dev.custody.group.state.GroupState;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.ChangeSize;
import dev.custody.model.PointSchedule;
import java.util.List;

/**
 * Decides how a group's scheduled points give way to a shortage of space. A <em>large</em> history is thinned while the available
 * space falls from one reserve to a half, and its group then stops growing once its last day of writes exceeds half of that space.
 * The others are thinned only in the last quarter.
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
                && (availableBytes < reserveBytes / RESERVE_TO_LARGE_HISTORY_RATIO
                        || (estimateRecentBytes() > availableBytes / 2 && !hasLargeAbandonedHistory()));
    }

    /**
     * Estimates the data that the group has written within the period whose points thinning spares. The change between the two
     * points around that period's start counts in proportion to its time within the period.
     */
    private long estimateRecentBytes() {
        GroupState state = context.getCommitted();
        RecoveryPoints points = state.getPoints();
        long nowMillis = context.getLoop().getWallClockMillis();
        long startMillis = nowMillis - PointSchedule.REMOVAL_DELAY.toMillis();
        StoredBackup base = requireNonNull(points.findOldestScheduled(), "a large history has a point");
        StoredBackup next = null;
        for (StoredBackup point : points.listPoints()) {
            if (points.isAncestor(point) && point.label().sealTimeMillis() <= startMillis) {
                base = point;
                next = null;
            } else if (points.isAncestor(point) && next == null) {
                next = point;
            }
        }
        long headLayerId = state.getChain().getHeadLayerId();
        long totalBytes = estimateDataBytes(base.layerId(), headLayerId);
        long baseMillis = base.label().sealTimeMillis();
        if (baseMillis >= startMillis) {
            return totalBytes;
        }
        long laterBytes = next == null ? 0 : estimateDataBytes(next.layerId(), headLayerId);
        long nextMillis = next == null ? nowMillis : next.label().sealTimeMillis();
        double recentFraction = (double) (nextMillis - startMillis) / (nextMillis - baseMillis);
        return laterBytes + (long) (recentFraction * (totalBytes - laterBytes));
    }

    private long estimateDataBytes(long baseLayerId, long layerId) {
        return ChangeSize.estimateChanges(context.getLayers(), baseLayerId, layerId)
                .dataBytes();
    }

    /**
     * A restore has gone back past an overwrite, whose points no command can remove for a day. The group must be writable meanwhile,
     * also after further restores and stand-downs, so the newest abandoned point of each segment is examined.
     */
    private boolean hasLargeAbandonedHistory() {
        RecoveryPoints points = context.getCommitted().getPoints();
        List<StoredBackup> newestFirst = points.listPoints().reversed();
        StoredBackup examined = null;
        for (StoredBackup abandoned : newestFirst) {
            if (!abandoned.isScheduled()
                    || points.isAncestor(abandoned)
                    || (examined != null && examined.getPosition().sharesSegment(abandoned.getPosition()))) {
                continue;
            }
            examined = abandoned;
            if (newestFirst.stream()
                    .filter(point -> points.isAncestor(point) && abandoned.descendsFrom(point))
                    .limit(1)
                    .anyMatch(restored -> isLargeChange(restored.layerId(), abandoned.layerId()))) {
                return true;
            }
        }
        return false;
    }

    private boolean isLargeChange(long baseLayerId, long layerId) {
        return estimateDataBytes(baseLayerId, layerId)
                > context.getSpace().getReserveBytes() / RESERVE_TO_LARGE_HISTORY_RATIO;
    }

    private boolean hasLargeHistory() {
        GroupState state = context.getCommitted();
        StoredBackup oldest = state.getPoints().findOldestScheduled();
        return oldest != null
                && isLargeChange(oldest.layerId(), state.getChain().getHeadLayerId());
    }
}
