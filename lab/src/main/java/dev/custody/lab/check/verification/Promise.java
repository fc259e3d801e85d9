package dev.custody.lab.check.verification;

/** What a history is checked against. docs/concepts/guarantees.md defines each. */
public enum Promise {
    NO_LOST_WRITE,
    EXACT_BACKUP,
    BACKUP_LABEL,
    NO_SILENT_OVERWRITE,
    CRASH_CONSISTENCY,
    FRESH_READ,
    NO_LATE_WRITE,
    EXACT_RESTORE,
    GUARDED_RESTORE,
    ISOLATED_CLONE,
    KEPT_BACKUP,
    SECOND_COPY,
    CLEAN_RESIZE,
    UNIQUE_EPOCH,
    GUARDED_STAND_DOWN,
    EXACT_ADOPTION,
    SPLIT_FLAGGED,
    LOSSLESS_FAILOVER,
    GUARDED_AUTO_TAKEOVER,
    REQUEST_ACTS_ONCE,
    HONEST_LAG,
    HONEST_PROTECTION,
    HONEST_BRANCH_AGE,
    BOUNDED_LAG,
    TRANSPARENT_FAILOVER,
    RECOVERY
}
