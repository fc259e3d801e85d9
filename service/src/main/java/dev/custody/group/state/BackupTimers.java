package dev.custody.group.state;

import dev.custody.model.Stored;
import org.jspecify.annotations.Nullable;

/**
 * A backup's times on the {@link RetentionClock} of the region that stores it.
 *
 * @param startMillis when the region began to store it
 * @param supersededMillis when a scheduled point's retention began
 * @param expiryMillis the end of the label's own retention, if it has one
 * @param minExpiryMillis the time until which a restore or a copy has postponed a scheduled point's expiry
 * @param lockEndMillis null without a lock, and from a change of the lock until the clock's next entry
 * @param retention null unless the backup is a scheduled point, and below feature level 2
 */
public record BackupTimers(
        @Stored("startMillis") long startMillis,
        @Stored("supersededMillis") @Nullable Long supersededMillis,
        @Stored("expiryMillis") @Nullable Long expiryMillis,
        @Stored("minExpiryMillis") @Nullable Long minExpiryMillis,
        @Stored("lockEndMillis") @Nullable Long lockEndMillis,
        @Stored("retention") @Nullable PointRetention retention) {
    BackupTimers withRetention(PointRetention newRetention) {
        return new BackupTimers(
                startMillis, supersededMillis, expiryMillis, minExpiryMillis, lockEndMillis, newRetention);
    }

    BackupTimers withSupersession(long timeMillis) {
        return new BackupTimers(startMillis, timeMillis, expiryMillis, minExpiryMillis, lockEndMillis, retention);
    }

    BackupTimers withExpiry(@Nullable Long timeMillis) {
        return new BackupTimers(startMillis, supersededMillis, timeMillis, minExpiryMillis, lockEndMillis, retention);
    }

    BackupTimers withMinExpiry(long timeMillis) {
        return new BackupTimers(startMillis, supersededMillis, expiryMillis, timeMillis, lockEndMillis, retention);
    }

    BackupTimers withLockEnd(@Nullable Long timeMillis) {
        return new BackupTimers(startMillis, supersededMillis, expiryMillis, minExpiryMillis, timeMillis, retention);
    }
}
