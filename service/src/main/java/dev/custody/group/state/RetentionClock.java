package dev.custody.group.state;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Backup;
import dev.custody.model.FeatureLevels;
import dev.custody.model.HoldRecord;
import dev.custody.model.PointSchedule;
import dev.custody.model.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time that a group's primaries have counted on their monotonic clocks, on which retentions and locks end. Each of its entries
 * also starts the timers that are new. A change of primary loses the unlogged time, and so can only delay their end.
 */
public final class RetentionClock {
    public static final long NEVER = Long.MAX_VALUE;

    /** What remains of a lock whose timer has ended before its wall-clock time. */
    private static final long MIN_LOCK_MILLIS = 1;

    /** Beyond this count, the earliest schedules stay, because they precede any abuse. No {@link PointRetention} depends on it. */
    private static final int MAX_FORMER_SCHEDULE_COUNT = 16;

    private static final Duration SHORTAGE_DURATION = Duration.ofHours(24);

    /** The schedules of an earlier spec. Until {@code endMillis} they also retain the points that are taken under a later one. */
    private record FormerSchedules(
            @Stored("schedules") List<PointSchedule> schedules,
            @Stored("endMillis") long endMillis) {}

    /** Until {@code endMillis}, neither thinning nor a schedule removes {@code keptIds}, which predate a shortage of space. */
    public record Shortage(
            @Stored("keptIds") List<String> keptIds,
            @Stored("endMillis") long endMillis) {}

    @Stored("elapsedMillis")
    private long elapsedMillis;

    /** Those of the latest spec that had any. They still apply to the points of a group without a schedule. */
    @Stored("schedules")
    private List<PointSchedule> schedules = List.of();

    @Stored("formerSchedules")
    private final List<FormerSchedules> formerSchedules = new ArrayList<>();

    @Stored("shortage")
    private @Nullable Shortage shortage;

    /** Null below {@link FeatureLevels#SECOND}. */
    @Stored("featureLevel")
    private @Nullable Integer featureLevel;

    /** Returns whether an entry of this clock has enabled the state that feature level 2 derives for recovery points. */
    public boolean hasSecondLevel() {
        return featureLevel != null;
    }

    public long getElapsedMillis() {
        return elapsedMillis;
    }

    public @Nullable Shortage findShortage() {
        return shortage;
    }

    public boolean isChangedBy(List<PointSchedule> specSchedules) {
        return !specSchedules.isEmpty() && !specSchedules.equals(schedules);
    }

    /** Returns the time from which {@code backup} may expire, or {@link #NEVER}. */
    public long computeExpiryMillis(StoredBackup backup) {
        BackupTimers timers = backup.timers();
        if (timers == null) {
            return NEVER;
        }
        long expiryMillis = Math.min(
                requireNonNullElse(timers.expiryMillis(), NEVER), computeScheduledExpiryMillis(backup.label(), timers));
        return Math.max(expiryMillis, requireNonNullElse(timers.minExpiryMillis(), 0L));
    }

    void advanceTime(long newElapsedMillis, List<PointSchedule> specSchedules) {
        elapsedMillis = newElapsedMillis;
        formerSchedules.removeIf(former ->
                former.endMillis() <= elapsedMillis || (!hasSecondLevel() && specSchedules.equals(former.schedules())));
        if (isChangedBy(specSchedules)) {
            if (hasSecondLevel()) {
                formerSchedules.removeIf(former -> former.schedules().equals(schedules));
            }
            if (formerSchedules.size() < MAX_FORMER_SCHEDULE_COUNT) {
                formerSchedules.add(
                        new FormerSchedules(schedules, elapsedMillis + PointSchedule.REMOVAL_DELAY.toMillis()));
            }
            schedules = specSchedules;
        }
        if (shortage != null && shortage.endMillis() <= elapsedMillis) {
            shortage = null;
        }
    }

    void recordShortage(List<String> keptIds) {
        shortage = new Shortage(keptIds, elapsedMillis + SHORTAGE_DURATION.toMillis());
    }

    /** {@code retentionMillis} is that of a {@link GroupCommand.SetRetention} since the last entry, if any. */
    StoredBackup updateTimers(StoredBackup backup, @Nullable Long retentionMillis, long wallClockMillis) {
        BackupTimers timers =
                requireNonNullElse(backup.timers(), new BackupTimers(elapsedMillis, null, null, null, null, null));
        Long initialRetentionMillis = backup.label().findRetentionMillis();
        if (timers.expiryMillis() == null && initialRetentionMillis != null) {
            timers = timers.withExpiry(elapsedMillis + initialRetentionMillis);
        }
        if (retentionMillis != null) {
            long endMillis = elapsedMillis + retentionMillis;
            timers = backup.isScheduled() ? timers.withMinExpiry(endMillis) : timers.withExpiry(endMillis);
        }
        return backup.label().holdRecord().isLocked()
                ? countDownLock(backup, timers, wallClockMillis)
                : backup.withTimers(timers);
    }

    private StoredBackup countDownLock(StoredBackup backup, BackupTimers timers, long wallClockMillis) {
        Backup label = backup.label();
        HoldRecord holdRecord = label.holdRecord();
        long endMillis = requireNonNullElse(timers.lockEndMillis(), elapsedMillis + holdRecord.lockRemainingMillis());
        long minMillis = wallClockMillis >= holdRecord.lockEndMillis() ? 0 : MIN_LOCK_MILLIS;
        long remainingMillis = Math.max(endMillis - elapsedMillis, minMillis);
        return backup.withLabel(label.withHolds(label.held(), holdRecord.withLockRemainingMillis(remainingMillis)))
                .withTimers(timers.withLockEnd(remainingMillis == 0 ? null : endMillis));
    }

    private long computeScheduledExpiryMillis(Backup point, BackupTimers timers) {
        Long startMillis = timers.supersededMillis();
        if (startMillis == null) {
            return NEVER;
        }
        long expiryMillis = findRetention(point, timers).computeExpiryMillis(startMillis);
        for (FormerSchedules former : formerSchedules) {
            expiryMillis = Math.max(
                    expiryMillis,
                    Math.min(
                            startMillis + PointRetention.computeKeepMillis(point, former.schedules()),
                            former.endMillis()));
        }
        return shortage != null && shortage.keptIds().contains(point.id())
                ? Math.max(expiryMillis, shortage.endMillis())
                : expiryMillis;
    }

    /** Below feature level 2 no point stores its retention, which then follows from the schedules. */
    PointRetention findRetention(Backup point, BackupTimers timers) {
        if (timers.retention() != null) {
            return timers.retention();
        }
        long keepMillis = PointRetention.computeKeepMillis(point, schedules);
        long formerKeepMillis =
                PointRetention.computeKeepMillis(point, point.spec().recoveryPoints());
        long formerEndMillis = timers.startMillis() + PointSchedule.REMOVAL_DELAY.toMillis();
        if (schedules.isEmpty() || point.deletedGroup() != null) {
            keepMillis = Math.max(keepMillis, formerKeepMillis);
        }
        for (FormerSchedules former : formerSchedules) {
            formerKeepMillis = Math.max(formerKeepMillis, PointRetention.computeKeepMillis(point, former.schedules()));
            formerEndMillis = Math.max(formerEndMillis, former.endMillis());
        }
        return new PointRetention(keepMillis, formerKeepMillis, formerEndMillis);
    }

    /** Call it once every point that has timers stores its retention. */
    void recordFeatureLevel(int level) {
        featureLevel = level;
    }
}
