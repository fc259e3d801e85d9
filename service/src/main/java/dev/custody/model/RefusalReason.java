package dev.custody.model;

/** Why a request was refused. A refusal changes nothing. */
public enum RefusalReason {
    NO_NEWER_CUSTODY,
    PEER_UNREACHABLE,
    NO_COMMON_SNAPSHOT,
    EPOCH_CHANGED,
    REQUEST_ID_CONFLICT,
    INSUFFICIENT_SPACE,
    ALREADY_STANDBY,
    NOT_ACTIVE,
    NO_COMPLETE_SNAPSHOT,
    PEER_ACTIVE,
    RESYNC_INCOMPLETE,
    /** Also the reason of a release or deletion that has acted locally, and then failed. */
    FINAL_SNAPSHOT_MISSING,
    STAND_DOWN_IN_PROGRESS,
    INVALID_SPEC_CHANGE,
    NOT_STANDBY,
    SPLIT_BRAIN_RISK,
    GROUP_EXISTS,
    RESTORE_IN_PROGRESS,
    UNKNOWN_BACKUP,
    BACKUP_HELD,
    BACKUP_IN_USE,
    NOT_PROTECTED,
    TAKEOVER_PENDING;

    /** Returns whether repeating the request with the same ID evaluates the group again. */
    public boolean isRetryable() {
        return this == PEER_UNREACHABLE || this == TAKEOVER_PENDING || this == NOT_PROTECTED;
    }
}
