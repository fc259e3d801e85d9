package dev.custody.model;

/** What a job does to each of its groups, in the region that runs it. */
public enum JobAction {
    @Wire(1)
    @Stored("TAKEOVER")
    TAKEOVER,
    @Wire(2)
    @Stored("RELEASE")
    RELEASE,
    /** Stands the region down. A group is done at the seal; the reverse transfer follows unaided. */
    @Wire(3)
    @Stored("RESYNC")
    RESYNC,
    /** A resync that keeps the region's entire state as the backup, and is followed by a full copy. */
    @Wire(4)
    @Stored("RESEED")
    RESEED,
    /** Hands custody to the peer region without losing a write. A group is done when this region is its standby. */
    @Wire(5)
    @Stored("FAILOVER")
    FAILOVER,
    @Wire(6)
    @Stored("PAUSE_MIRROR")
    PAUSE_MIRROR,
    @Wire(7)
    @Stored("RESUME_MIRROR")
    RESUME_MIRROR,
    /** Removes the entries of NBD clients that, by the operator's confirmation, will not reconnect. */
    @Wire(30)
    @Stored("CLEAR_ATTACHMENTS")
    CLEAR_ATTACHMENTS,
    /** Waits for an active group's managed servers. With {@code force}, they no longer wait for their dependencies. */
    @Wire(500)
    @Stored("START_SERVERS")
    START_SERVERS,
    /** Erases the group's disks in both regions. Its backups stay. */
    @Wire(8)
    @Stored("DELETE_GROUP")
    DELETE_GROUP,
    /** Creates a writable clone of a standby's snapshot, which is a group of its own and is never mirrored. */
    @Wire(9)
    @Stored("START_DRILL")
    START_DRILL,
    @Wire(10)
    @Stored("STOP_DRILL")
    STOP_DRILL,
    @Wire(11)
    @Stored("HOLD_BACKUP")
    HOLD_BACKUP,
    @Wire(12)
    @Stored("UNHOLD_BACKUP")
    UNHOLD_BACKUP,
    @Wire(13)
    @Stored("DELETE_BACKUP")
    DELETE_BACKUP,
    /** Stores the backup in the peer region too. */
    @Wire(14)
    @Stored("COPY_BACKUP")
    COPY_BACKUP,
    /** Replaces an active group's disks and spec with a backup's, and keeps what it replaces as a new backup. */
    @Wire(15)
    @Stored("RESTORE_IN_PLACE")
    RESTORE_IN_PLACE,
    @Wire(16)
    @Stored("RESTORE_AS_GROUP")
    RESTORE_AS_GROUP,
    /** Keeps the newest snapshot that the peer mirrored during a split as a backup. */
    @Wire(17)
    @Stored("KEEP_BRANCH")
    KEEP_BRANCH,

    /** Keeps a snapshot of an active group's disks as a recovery point. */
    @Wire(31)
    @Stored("CREATE_BACKUP")
    CREATE_BACKUP;

    public boolean isStandDown() {
        return this == RESYNC || this == RESEED;
    }

    /** Returns whether a job stops each group's servers only after those of its dependants. */
    public boolean stopsInOrder() {
        return this == FAILOVER || this == RELEASE || this == STOP_DRILL || this == DELETE_GROUP;
    }

    public boolean needsBackup() {
        return switch (this) {
            case HOLD_BACKUP, UNHOLD_BACKUP, DELETE_BACKUP, COPY_BACKUP, RESTORE_IN_PLACE, RESTORE_AS_GROUP -> true;
            default -> false;
        };
    }
}
