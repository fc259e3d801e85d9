package dev.custody.model;

/** What a job does to each of its groups, in the region that runs it. */
public enum JobAction {
    TAKEOVER,
    RELEASE,
    /** Stands the region down. A group is done at the seal; the reverse transfer follows unaided. */
    RESYNC,
    /** A resync that keeps the region's entire state as the backup, and is followed by a full copy. */
    RESEED
}
