package dev.custody.model;

/** Whether the standby can take over within the recovery point objective and, if not, why. */
public enum Protection {
    PROTECTED,
    SEEDING,
    CATCHING_UP,
    RESYNCING,
    SPLIT,
    PEER_UNREACHABLE,
    PAUSED,
    /** The standby has no space for further deltas. */
    STANDBY_FULL,
    /** The current delta contains a block that no running replica of the sending region can supply. */
    SOURCE_DAMAGED,
    /** The standby's snapshot is not in the sender's history, as after a region was restored from old media. */
    NO_COMMON_SNAPSHOT,
    /** Reported by a standby: only the sending side knows which writes the standby lacks. */
    UNKNOWN
}
