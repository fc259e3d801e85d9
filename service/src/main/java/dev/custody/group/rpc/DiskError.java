package dev.custody.group.rpc;

import dev.custody.model.Wire;

/** Why a disk request failed. */
public enum DiskError {
    @Wire(1)
    UNKNOWN_DISK,
    @Wire(2)
    UNKNOWN_BACKUP,
    /** The snapshot is not pinned, or no longer. */
    @Wire(3)
    UNKNOWN_SNAPSHOT,
    /** The region is not active, or has not been continuously active since the attachment's epoch. */
    @Wire(4)
    NOT_ACTIVE,
    /** Another writer session has replaced this one, or the group was recovered after the attach. */
    @Wire(5)
    WRITER_FENCED,
    @Wire(6)
    READ_ONLY,
    @Wire(7)
    OUT_OF_RANGE,
    @Wire(8)
    NO_SPACE,
    @Wire(9)
    CORRUPT_DATA,

    /** The damage can be repaired. It never leaves the primary, which has the request resent instead. */
    @Wire(30)
    REPAIR_PENDING,
    /** Another gateway, or a newer connection of the same one, has written the disk since the attachment was granted. */
    @Wire(10)
    STALE_ATTACHMENT,
    /** A server instance other than the attachment's owns the disk, or the attachment's instance no longer does. */
    @Wire(11)
    NOT_OWNER,
    /** A client from before the disk's content was replaced may remain, and would use the attachment's export name too. */
    @Wire(12)
    STALE_CLIENTS
}
