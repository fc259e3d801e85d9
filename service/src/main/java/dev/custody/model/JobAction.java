package dev.custody.model;

/** What a job does to each of its groups, in the region that runs it. */
public enum JobAction {
    TAKEOVER,
    RELEASE,
    /** Stands the region down. A group is done at the seal; the reverse transfer follows unaided. */
    RESYNC,
    /** A resync that keeps the region's entire state as the backup, and is followed by a full copy. */
    RESEED,
    /** Hands custody to the peer region without losing a write. A group is done when this region is its standby. */
    FAILOVER,
    PAUSE_MIRROR,
    RESUME_MIRROR,
    /** Erases the group's disks in both regions. Its backups stay. */
    DELETE_GROUP,
    /** Creates a writable clone of a standby's snapshot, which is a group of its own and is never mirrored. */
    START_DRILL,
    STOP_DRILL,
    HOLD_BACKUP,
    UNHOLD_BACKUP,
    DELETE_BACKUP,
    /** Stores the backup in the peer region too. */
    COPY_BACKUP,
    /** Replaces an active group's disks and spec with a backup's, and keeps what it replaces as a new backup. */
    RESTORE_IN_PLACE,
    RESTORE_AS_GROUP;

    public boolean needsBackup() {
        return switch (this) {
            case HOLD_BACKUP, UNHOLD_BACKUP, DELETE_BACKUP, COPY_BACKUP, RESTORE_IN_PLACE, RESTORE_AS_GROUP -> true;
            default -> false;
        };
    }
}
