package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.BackupTable;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.model.Backup;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends locks, and deletes the backups that have expired. Any wall clock can be wrong, so both also need their {@link Countdowns} to end. */
final class BackupExpiry {
    /** What remains of a lock whose countdown has ended before its wall-clock time. */
    private static final long MIN_LOCK_MILLIS = 1;

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final BackupRetention retention;
    private final Countdowns retentions = new Countdowns();
    private final Countdowns locks = new Countdowns();
    private boolean isCallRunning;

    BackupExpiry(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
        this.retention = new BackupRetention(context);
    }

    void advance(long nowMillis) {
        retention.removeEndedPins();
        trackDurations(nowMillis);
        if (retentions.isDueForLogging(nowMillis) || locks.isDueForLogging(nowMillis)) {
            Map<String, Long> lockMillis = locks.computeRemainingMillis(nowMillis);
            lockMillis.replaceAll((backupId, millis) ->
                    hasReachedLockEnd(requireNonNull(context.getProposed().findBackup(backupId))
                                    .label())
                            ? millis
                            : Math.max(millis, MIN_LOCK_MILLIS));
            context.propose(
                    new GroupCommand.RecordCountdowns(retentions.computeRemainingMillis(nowMillis), lockMillis));
            trackDurations(nowMillis);
        }
        if (!isCallRunning) {
            context.getProposed().listBackups().stream()
                    .filter(this::mayExpire)
                    .findFirst()
                    .ifPresent(backup -> expireUnlessPeerRestores(backup.label().id()));
        }
    }

    private void trackDurations(long nowMillis) {
        List<StoredBackup> backups = context.getProposed().listBackups();
        BackupTable table = context.getProposed().getBackups();
        retentions.trackDurations(
                backups,
                label -> label.findRetentionMillis() == null ? 0 : table.getRetentionMillis(label.id()),
                nowMillis);
        locks.trackDurations(backups, this::getCountableLockMillis, nowMillis);
    }

    private long getCountableLockMillis(Backup label) {
        long remainingMillis = label.holdRecord().lockRemainingMillis();
        return remainingMillis > MIN_LOCK_MILLIS || hasReachedLockEnd(label) ? remainingMillis : 0;
    }

    private boolean hasReachedLockEnd(Backup label) {
        return context.getLoop().getWallClockMillis() >= label.holdRecord().lockEndMillis();
    }

    private boolean mayExpire(@Nullable StoredBackup backup) {
        return backup != null
                && retention.isDueToExpire(backup.label())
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
