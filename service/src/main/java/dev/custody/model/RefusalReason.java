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
    STAND_DOWN_IN_PROGRESS,
    INVALID_SPEC_CHANGE
}
