package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Deletes recovery points and the backups of deleted groups when they expire. Any wall clock can be wrong, so their retention is also counted
 * on the monotonic clock. The count is logged at intervals, and a change of primary can only delay an expiry.
 */
public final class BackupExpiry {
    private static final Duration MIN_LOG_INTERVAL = Duration.ofMinutes(10);

    /** Bounds the entries that count one backup's retention, however long that is. */
    private static final int MAX_LOG_ENTRY_COUNT = 144;

    /** {@code retentionMillis} remained at the monotonic time {@code startMillis}. */
    private record Countdown(long retentionMillis, long startMillis) {}

    private final PrimaryContext context;
    private final BackupRetention retention;
    private Map<Long, Countdown> countdownsByLayerId = Map.of();

    public BackupExpiry(PrimaryContext context) {
        this.context = context;
        this.retention = new BackupRetention(context);
    }

    public void advance(long nowMillis) {
        retention.removeEndedPins();
        Map<Long, Countdown> countdowns = new HashMap<>();
        for (StoredBackup backup : context.getProposed().listBackups()) {
            if (backup.label().findRetentionMillis() == null) {
                continue;
            }
            countdowns.put(backup.layerId(), countRetention(backup, nowMillis));
            if (retention.isDueToExpire(backup.label())
                    && new ChangeRules(context).checkBackupDeletion(backup) == null) {
                context.propose(new GroupCommand.ExpireBackup(
                        backup.label().id(), context.getLoop().getWallClockMillis()));
            }
        }
        countdownsByLayerId = countdowns;
    }

    private Countdown countRetention(StoredBackup backup, long nowMillis) {
        String backupId = backup.label().id();
        long retentionMillis = context.getProposed().getBackups().getRetentionMillis(backupId);
        Countdown countdown = countdownsByLayerId.get(backup.layerId());
        if (countdown == null || countdown.retentionMillis() != retentionMillis || retentionMillis == 0) {
            return new Countdown(retentionMillis, nowMillis);
        }
        long elapsedMillis = nowMillis - countdown.startMillis();
        long intervalMillis = Math.max(
                MIN_LOG_INTERVAL.toMillis(),
                requireNonNull(backup.label().findRetentionMillis()) / MAX_LOG_ENTRY_COUNT);
        if (elapsedMillis < Math.min(retentionMillis, intervalMillis)) {
            return countdown;
        }
        long remainingMillis = Math.max(0, retentionMillis - elapsedMillis);
        context.propose(new GroupCommand.SetRetention(backupId, remainingMillis));
        return new Countdown(remainingMillis, nowMillis);
    }
}
