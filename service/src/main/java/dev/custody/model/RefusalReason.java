package dev.custody.model;

/** Why a request was refused. A refusal changes nothing. */
public enum RefusalReason {
    @Wire(1)
    @Stored("NO_NEWER_CUSTODY")
    NO_NEWER_CUSTODY,
    @Wire(2)
    @Stored("PEER_UNREACHABLE")
    PEER_UNREACHABLE,
    @Wire(3)
    @Stored("NO_COMMON_SNAPSHOT")
    NO_COMMON_SNAPSHOT,
    @Wire(4)
    @Stored("EPOCH_CHANGED")
    EPOCH_CHANGED,
    @Wire(5)
    @Stored("REQUEST_ID_CONFLICT")
    REQUEST_ID_CONFLICT,
    @Wire(6)
    @Stored("INSUFFICIENT_SPACE")
    INSUFFICIENT_SPACE,
    @Wire(7)
    @Stored("ALREADY_STANDBY")
    ALREADY_STANDBY,
    @Wire(8)
    @Stored("NOT_ACTIVE")
    NOT_ACTIVE,
    @Wire(9)
    @Stored("NO_COMPLETE_SNAPSHOT")
    NO_COMPLETE_SNAPSHOT,
    @Wire(10)
    @Stored("PEER_ACTIVE")
    PEER_ACTIVE,
    @Wire(11)
    @Stored("RESYNC_INCOMPLETE")
    RESYNC_INCOMPLETE,
    /** Also the reason of a release or deletion that has acted locally, and then failed. */
    @Wire(12)
    @Stored("FINAL_SNAPSHOT_MISSING")
    FINAL_SNAPSHOT_MISSING,
    @Wire(13)
    @Stored("STAND_DOWN_IN_PROGRESS")
    STAND_DOWN_IN_PROGRESS,
    @Wire(14)
    @Stored("INVALID_SPEC_CHANGE")
    INVALID_SPEC_CHANGE,
    @Wire(24)
    @Stored("UNKNOWN_DRIVER")
    UNKNOWN_DRIVER,
    @Wire(55)
    @Stored("SERVER_CANNOT_START")
    SERVER_CANNOT_START,
    @Wire(56)
    @Stored("GROUP_IS_DRILL")
    GROUP_IS_DRILL,
    /** Never a refusal: the command has acted, and failed because managed servers did not start. */
    @Wire(25)
    @Stored("SERVERS_NOT_RUNNING")
    SERVERS_NOT_RUNNING,
    @Wire(15)
    @Stored("NOT_STANDBY")
    NOT_STANDBY,
    @Wire(16)
    @Stored("SPLIT_BRAIN_RISK")
    SPLIT_BRAIN_RISK,
    @Wire(17)
    @Stored("GROUP_EXISTS")
    GROUP_EXISTS,
    @Wire(18)
    @Stored("RESTORE_IN_PROGRESS")
    RESTORE_IN_PROGRESS,
    @Wire(19)
    @Stored("UNKNOWN_BACKUP")
    UNKNOWN_BACKUP,
    @Wire(20)
    @Stored("BACKUP_HELD")
    BACKUP_HELD,
    @Wire(21)
    @Stored("BACKUP_IN_USE")
    BACKUP_IN_USE,
    @Wire(22)
    @Stored("NOT_PROTECTED")
    NOT_PROTECTED,
    @Wire(23)
    @Stored("TAKEOVER_PENDING")
    TAKEOVER_PENDING,
    @Wire(27)
    @Stored("NO_PEER_COPY")
    NO_PEER_COPY,
    @Wire(28)
    @Stored("LIMIT_EXCEEDED")
    LIMIT_EXCEEDED,
    /** Of a failed copy, which has stored every other block. */
    @Wire(26)
    @Stored("BLOCKS_LOST")
    BLOCKS_LOST,
    @Wire(131)
    @Stored("NO_RECOVERY_POINT")
    NO_RECOVERY_POINT,
    @Wire(132)
    @Stored("AMBIGUOUS_RECOVERY_POINT")
    AMBIGUOUS_RECOVERY_POINT,
    /** A recovery point was taken, although not all servers were frozen. */
    @Wire(133)
    @Stored("NOT_QUIESCED")
    NOT_QUIESCED,
    @Wire(40)
    @Stored("COPY_IN_PROGRESS")
    COPY_IN_PROGRESS,
    @Wire(29)
    @Stored("CLIENTS_ATTACHED")
    CLIENTS_ATTACHED;

    /** Returns whether repeating the request with the same ID evaluates the group again. */
    public boolean isRetryable() {
        return this == PEER_UNREACHABLE
                || this == LIMIT_EXCEEDED
                || this == SERVER_CANNOT_START
                || this == TAKEOVER_PENDING
                || this == COPY_IN_PROGRESS
                || this == NOT_PROTECTED
                || this == CLIENTS_ATTACHED;
    }
}
