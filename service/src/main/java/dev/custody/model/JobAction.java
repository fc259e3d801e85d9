package dev.custody.model;

import java.util.Set;

/** What a job does to each of its groups, in the region that runs it. The API, the job runner and the CLI read its traits. */
public enum JobAction {
    @Wire(1)
    @Stored("TAKEOVER")
    TAKEOVER(Groups.EXISTING, Trait.CHANGES_CUSTODY, Trait.ACCEPTS_FORCE, Trait.STARTS_IN_ORDER),
    @Wire(2)
    @Stored("RELEASE")
    RELEASE(Groups.EXISTING, Trait.CHANGES_CUSTODY, Trait.STOPS_IN_ORDER),
    /** Stands the region down. A group is done at the seal; the reverse transfer follows unaided. */
    @Wire(3)
    @Stored("RESYNC")
    RESYNC(Groups.EXISTING, Trait.CHANGES_CUSTODY, Trait.STANDS_DOWN),
    /** A resync that keeps the region's entire state as the backup, and is followed by a full copy. */
    @Wire(4)
    @Stored("RESEED")
    RESEED(Groups.EXISTING, Trait.CHANGES_CUSTODY, Trait.STANDS_DOWN),
    /** Hands custody to the peer region without losing a write. A group is done when this region is its standby. */
    @Wire(5)
    @Stored("FAILOVER")
    FAILOVER(
            Groups.NOT_FOLLOWING,
            Trait.CHANGES_CUSTODY,
            Trait.ACCEPTS_FORCE,
            Trait.STOPS_IN_ORDER,
            Trait.IGNORES_AUDIT_LIMIT),
    @Wire(6)
    @Stored("PAUSE_MIRROR")
    PAUSE_MIRROR(Groups.NOT_STANDBY),
    @Wire(7)
    @Stored("RESUME_MIRROR")
    RESUME_MIRROR(Groups.NOT_STANDBY),
    /** Removes the entries of NBD clients that, by the operator's confirmation, will not reconnect. */
    @Wire(30)
    @Stored("CLEAR_ATTACHMENTS")
    CLEAR_ATTACHMENTS(Groups.ANY, Trait.ACCEPTS_FORCE, Trait.IGNORES_AUDIT_LIMIT),
    /** Waits for an active group's managed servers. With {@code force}, they no longer wait for their dependencies. */
    @Wire(500)
    @Stored("START_SERVERS")
    START_SERVERS(Groups.ACTIVE, Trait.ACCEPTS_FORCE, Trait.IGNORES_AUDIT_LIMIT),
    /** Erases the group's disks in both regions. Its backups stay. */
    @Wire(8)
    @Stored("DELETE_GROUP")
    DELETE_GROUP(Groups.NOT_STANDBY, Trait.CHANGES_CUSTODY, Trait.STOPS_IN_ORDER, Trait.IGNORES_AUDIT_LIMIT),
    /** Creates a writable clone of a standby's snapshot, which is a group of its own and is never mirrored. */
    @Wire(9)
    @Stored("START_DRILL")
    START_DRILL(Groups.STANDBY, Trait.ACCEPTS_FORCE, Trait.ACCEPTS_TIME, Trait.CREATES_CLONE, Trait.STARTS_IN_ORDER),
    @Wire(10)
    @Stored("STOP_DRILL")
    STOP_DRILL(Groups.DRILLS, Trait.STOPS_IN_ORDER, Trait.IGNORES_AUDIT_LIMIT),
    @Wire(11)
    @Stored("HOLD_BACKUP")
    HOLD_BACKUP(Groups.BACKUP_OWNERS, Trait.ACCEPTS_BACKUPS, Trait.ACCEPTS_ALL_COPIES),
    @Wire(12)
    @Stored("UNHOLD_BACKUP")
    UNHOLD_BACKUP(Groups.BACKUP_OWNERS, Trait.ACCEPTS_BACKUPS, Trait.ACCEPTS_ALL_COPIES),
    @Wire(13)
    @Stored("DELETE_BACKUP")
    DELETE_BACKUP(Groups.BACKUP_OWNERS, Trait.ACCEPTS_BACKUPS, Trait.ACCEPTS_ALL_COPIES, Trait.IGNORES_AUDIT_LIMIT),
    /** Stores the backup in the peer region too. */
    @Wire(14)
    @Stored("COPY_BACKUP")
    COPY_BACKUP(Groups.BACKUP_OWNERS, Trait.ACCEPTS_BACKUPS, Trait.ACCEPTS_FORK),
    /** Replaces an active group's disks and spec with a backup's, and keeps what it replaces as a new backup. */
    @Wire(15)
    @Stored("RESTORE_IN_PLACE")
    RESTORE_IN_PLACE(
            Groups.BACKUP_OWNERS, Trait.CHANGES_CUSTODY, Trait.ACCEPTS_FORCE, Trait.ACCEPTS_TIME, Trait.ACCEPTS_FORK),
    @Wire(16)
    @Stored("RESTORE_AS_GROUP")
    RESTORE_AS_GROUP(
            Groups.BACKUP_OWNERS,
            Trait.CHANGES_CUSTODY,
            Trait.ACCEPTS_FORCE,
            Trait.ACCEPTS_TIME,
            Trait.ACCEPTS_FORK,
            Trait.CREATES_CLONE),
    /** Keeps the newest snapshot that the peer mirrored during a split as a backup. */
    @Wire(17)
    @Stored("KEEP_BRANCH")
    KEEP_BRANCH(Groups.BACKUP_OWNERS),
    /** Keeps a snapshot of an active group's disks as a recovery point. */
    @Wire(31)
    @Stored("CREATE_BACKUP")
    CREATE_BACKUP(Groups.NOT_STANDBY);

    /** The groups of a selection that a job takes. */
    public enum Groups {
        EXISTING,
        /** Those that are not the standby of an active peer. */
        NOT_FOLLOWING,
        /** Includes deleted groups. */
        BACKUP_OWNERS,
        /** Includes deleted groups, and ignores unknown names. */
        ANY,
        NOT_STANDBY,
        ACTIVE,
        STANDBY,
        DRILLS;

        /** Returns whether a client sends the job to both regions, each of which takes the groups in which it has this role. */
        public boolean isRole() {
            return this == NOT_STANDBY || this == ACTIVE || this == STANDBY || this == DRILLS;
        }
    }

    public enum Trait {
        ACCEPTS_FORCE,
        /** Accepts a selection of backups in place of one backup ID. */
        ACCEPTS_BACKUPS,
        /** Accepts one backup ID, which may name that backup's fork. */
        ACCEPTS_FORK,
        ACCEPTS_TIME,
        ACCEPTS_ALL_COPIES,
        CHANGES_CUSTODY,
        STANDS_DOWN,
        CREATES_CLONE,
        /** A job dispatches each group before its dependants. */
        STARTS_IN_ORDER,
        /** A job stops each group's servers only after those of its dependants. */
        STOPS_IN_ORDER,
        /** Is allowed while the audit trail is behind. So is every action that has a request type of its own. */
        IGNORES_AUDIT_LIMIT
    }

    private final Groups groups;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<Trait> traits;

    JobAction(Groups groups, Trait... traits) {
        this.groups = groups;
        this.traits = Set.of(traits);
    }

    public Groups getGroups(JobTarget target) {
        return this == RESTORE_IN_PLACE && target.at() != null ? Groups.NOT_STANDBY : groups;
    }

    public boolean hasTrait(Trait trait) {
        return traits.contains(trait);
    }

    public boolean isStandDown() {
        return hasTrait(Trait.STANDS_DOWN);
    }

    public boolean needsBackup() {
        return hasTrait(Trait.ACCEPTS_BACKUPS) || hasTrait(Trait.ACCEPTS_FORK);
    }

    /** Returns whether a client may send the same request to both regions. */
    public boolean mayRunInBothRegions() {
        return groups.isRole() || hasTrait(Trait.ACCEPTS_BACKUPS);
    }
}
