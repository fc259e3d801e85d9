package dev.custody.group.state;

import dev.custody.model.Backup;
import dev.custody.model.PointSchedule;
import dev.custody.model.ScheduleChange;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@code keep} that a scheduled point has been granted in this region. It is stored with the point, so that no later spec
 * decides it anew.
 *
 * @param formerKeepMillis the {@code keep} before an apply shortened it, or 0. It applies until {@code formerEndMillis}
 * @param formerEndMillis null from that apply until the next entry of the {@link RetentionClock}
 */
public record PointRetention(
        @Stored("keepMillis") long keepMillis,
        @Stored("formerKeepMillis") long formerKeepMillis,
        @Stored("formerEndMillis") @Nullable Long formerEndMillis) {
    PointRetention(long keepMillis) {
        this(keepMillis, 0, null);
    }

    /** Returns the longest {@code keep} among the entries that retain {@code point}. The first entry retains every point. */
    static long computeKeepMillis(Backup point, List<PointSchedule> schedules) {
        long keepMillis = 0;
        for (PointSchedule schedule : schedules) {
            if (keepMillis == 0 || isRetainedBy(point, schedule)) {
                keepMillis = Math.max(keepMillis, schedule.keepMillis());
            }
        }
        return keepMillis;
    }

    long computeExpiryMillis(long supersededMillis) {
        return Math.max(
                supersededMillis + keepMillis,
                Math.min(
                        supersededMillis + formerKeepMillis,
                        Objects.requireNonNullElse(formerEndMillis, RetentionClock.NEVER)));
    }

    boolean hasUnstartedDelay() {
        return formerKeepMillis > 0 && formerEndMillis == null;
    }

    PointRetention withKeep(long newKeepMillis) {
        return new PointRetention(newKeepMillis, formerKeepMillis, formerEndMillis);
    }

    PointRetention applyChange(Backup point, ScheduleChange change) {
        long newKeepMillis = Math.max(change.reduceKeepMillis(keepMillis), computeKeepMillis(point, change.after()));
        return newKeepMillis >= keepMillis
                ? withKeep(newKeepMillis)
                : new PointRetention(newKeepMillis, Math.max(keepMillis, formerKeepMillis), null);
    }

    /** Starts or ends the delay of a shorter {@code keep}. */
    PointRetention advanceDelay(long elapsedMillis) {
        if (hasUnstartedDelay()) {
            return new PointRetention(
                    keepMillis, formerKeepMillis, elapsedMillis + PointSchedule.REMOVAL_DELAY.toMillis());
        }
        return formerEndMillis != null && formerEndMillis <= elapsedMillis ? new PointRetention(keepMillis) : this;
    }

    private static boolean isRetainedBy(Backup point, PointSchedule schedule) {
        return point.supersededTimeMillis() == null
                || (schedule.quiesce()
                        ? point.quiesced() != null
                        : schedule.separatesTimes(point.group(), point.sealTimeMillis(), point.supersededTimeMillis()));
    }
}
