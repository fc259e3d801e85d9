package dev.custody.model;

/** Whether the standby can take over within the recovery point objective and, if not, why. */
public enum Protection {
    @Wire(1)
    PROTECTED,
    @Wire(2)
    SEEDING,
    @Wire(3)
    CATCHING_UP,
    @Wire(4)
    RESYNCING,
    @Wire(5)
    SPLIT,
    @Wire(6)
    PEER_UNREACHABLE,
    @Wire(7)
    PAUSED,
    /** The standby has no space for further deltas. */
    @Wire(8)
    STANDBY_FULL,
    /** The current delta contains a block that no running replica of the sending region can supply. */
    @Wire(9)
    SOURCE_DAMAGED,
    /** The standby's snapshot is not in the sender's history, as after a region was restored from old media. */
    @Wire(10)
    NO_COMMON_SNAPSHOT,
    /** Reported by a standby: only the sending side knows which writes the standby lacks. */
    @Wire(11)
    UNKNOWN
}
