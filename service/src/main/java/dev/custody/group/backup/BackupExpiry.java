package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.BackupTimers;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RetentionClock;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.model.Backup;
import dev.custody.model.FeatureLevels;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends locks, and deletes the backups that have expired. Any wall clock can be wrong, so both also end on the {@link RetentionClock}. */
final class BackupExpiry {
    private static final long SHORT_LOG_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final long LONG_LOG_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();
    private static final long MAX_SHORT_DURATION_MILLIS = Duration.ofDays(1).toMillis();

    /** Each new point logs the clock too, so this interval matters only to an idle group. */
    private static final long SCHEDULED_LOG_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final BackupRetention retention;

    /** The retention clock's time less the monotonic time. */
    private final long clockOffsetMillis;

    private boolean isCallRunning;

    BackupExpiry(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
        this.retention = new BackupRetention(context);
        this.clockOffsetMillis =
                getClock().getElapsedMillis() - context.getLoop().getMonotonicMillis();
    }

    void advance() {
        retention.removeEndedPins();
        if (isClockDue()) {
            logClock();
        }
        List<StoredBackup> expired = context.getProposed().listBackups().stream()
                .filter(this::mayExpire)
                .toList();
        List<String> pointIds = expired.stream()
                .filter(StoredBackup::isScheduled)
                .map(point -> point.label().id())
                .toList();
        if (!pointIds.isEmpty()) {
            pointIds.forEach(mirror.getCopyQueue()::cancelCopies);
            context.propose(new GroupCommand.ExpirePoints(pointIds));
        }
        if (!isCallRunning) {
            expired.stream()
                    .filter(backup -> !backup.isScheduled())
                    .findFirst()
                    .ifPresent(backup -> expireUnlessPeerRestores(backup.label().id()));
        }
    }

    /** Includes the time that is not logged yet. */
    long readClockMillis() {
        return context.getLoop().getMonotonicMillis() + clockOffsetMillis;
    }

    void logClock() {
        context.propose(new GroupCommand.AdvanceRetentionClock(
                readClockMillis(),
                context.getLoop().getWallClockMillis(),
                hasSecondLevel() ? FeatureLevels.SECOND : null));
    }

    private boolean hasSecondLevel() {
        return context.getRegions().featureLevel() >= FeatureLevels.SECOND;
    }

    private RetentionClock getClock() {
        return context.getProposed().getBackups().getClock();
    }

    private boolean isClockDue() {
        GroupState state = context.getProposed();
        boolean hasScheduleEnded = state.getPoints().hasScheduleEnded();
        RetentionClock.Shortage shortage = getClock().findShortage();
        long nowMillis = readClockMillis();
        return getClock().isChangedBy(state.getPoints().listLatestSchedules())
                || (!getClock().hasSecondLevel() && !state.listBackups().isEmpty() && hasSecondLevel())
                || isTimerDue(state.getBackups().getReaderClaims().findFirstEndMillis(), false, nowMillis)
                || (shortage != null && shortage.endMillis() <= nowMillis)
                || state.listBackups().stream()
                        .anyMatch(backup -> needsClockEntry(backup, hasScheduleEnded, nowMillis));
    }

    private boolean needsClockEntry(StoredBackup backup, boolean hasScheduleEnded, long nowMillis) {
        if (context.getProposed().getBackups().hasUnstartedTimer(backup)) {
            return true;
        }
        BackupTimers timers = requireNonNull(backup.timers());
        Long lockEndMillis = timers.lockEndMillis();
        return (hasScheduleEnded && backup.isScheduled() && timers.supersededMillis() == null)
                || isTimerDue(getClock().computeExpiryMillis(backup), timers.expiryMillis() == null, nowMillis)
                || (lockEndMillis != null
                        && (isTimerDue(lockEndMillis, false, nowMillis)
                                || (lockEndMillis <= nowMillis && hasReachedLockEnd(backup.label()))));
    }

    /** Returns whether the timer that ends at {@code endMillis} has ended, or has counted too much time to lose. */
    private boolean isTimerDue(long endMillis, boolean isScheduled, long nowMillis) {
        long remainingMillis = endMillis - getClock().getElapsedMillis();
        long intervalMillis =
                remainingMillis > MAX_SHORT_DURATION_MILLIS ? LONG_LOG_INTERVAL_MILLIS : SHORT_LOG_INTERVAL_MILLIS;
        return endMillis != RetentionClock.NEVER
                && remainingMillis > 0
                && nowMillis - getClock().getElapsedMillis()
                        >= Math.min(remainingMillis, isScheduled ? SCHEDULED_LOG_INTERVAL_MILLIS : intervalMillis);
    }

    private boolean hasReachedLockEnd(Backup label) {
        return context.getLoop().getWallClockMillis() >= label.holdRecord().lockEndMillis();
    }

    private boolean mayExpire(@Nullable StoredBackup backup) {
        return backup != null
                && retention.isDueToExpire(backup.label())
                && !context.getBackupReaders().mayHaveReader(backup.label().id())
                && new ChangeRules(context).checkBackupDeletion(backup) == null;
    }

    /** A peer that does not answer keeps no backup here, because it may be lost for good. */
    private void expireUnlessPeerRestores(String backupId) {
        Consumer<BackupReply.@Nullable CopyStatus> expire = peerCopy -> {
            isCallRunning = false;
            if (!mayExpire(context.getProposed().findBackup(backupId))) {
                return;
            }
            if (peerCopy != null && peerCopy.inUse()) {
                retention.postponeExpiry(backupId);
            } else {
                context.propose(new GroupCommand.ExpireBackup(
                        backupId, context.getLoop().getWallClockMillis()));
            }
        };
        isCallRunning = true;
        if (mirror.isPeerReachable()) {
            mirror.askPeer(new BackupQuestion.DescribeCopy(backupId), expire);
        } else {
            expire.accept(null);
        }
    }
}
