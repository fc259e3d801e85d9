package dev.custody.custody;

/** What a standby would recover from in a takeover. */
public enum RecoverySource {
    NONE,
    /** The backup of a stand-down that left the region without a snapshot, as a reseed does. */
    BACKUP,
    /** The deletion of an earlier group of this name, which has no disks. */
    DELETION,
    SNAPSHOT,
    /** The snapshot of the peer's release, which holds all its writes. */
    FINAL_SNAPSHOT
}
