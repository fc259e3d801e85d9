package dev.custody.model;

/** Why a group's writes may take its lag past the RPO. A suspension outlasts its cause until the group has caught up. */
public enum SuspensionReason {
    /** No in-sync replica could reach the group's primary in the peer region. */
    @Wire(1)
    @Stored("CUT")
    CUT,
    @Wire(2)
    @Stored("SPLIT")
    SPLIT,
    @Wire(3)
    @Stored("PAUSE")
    PAUSE,
    /** The group was created with the data of a backup. */
    @Wire(4)
    @Stored("SEEDING")
    SEEDING,
    @Wire(5)
    @Stored("RESEED")
    RESEED,
    /** The standby lacks the snapshot that it acknowledged, because a region was replaced or restored from old media. */
    @Wire(6)
    @Stored("PEER_REPLACED")
    PEER_REPLACED,
    /** A release before 0.4.0 was not holding the RPO, and recorded no reason. */
    @Wire(7)
    @Stored("UPGRADE")
    UPGRADE;

    /** Returns whether the standby lacks more data than the age of the unmirrored writes accounts for. */
    public boolean needsNewSnapshot() {
        return switch (this) {
            case SPLIT, SEEDING, RESEED, PEER_REPLACED -> true;
            case CUT, PAUSE, UPGRADE -> false;
        };
    }
}
