package dev.custody.group;

/** Why a disk request failed. */
public enum DiskError {
    UNKNOWN_DISK,
    UNKNOWN_BACKUP,
    /** The snapshot is not pinned, or no longer. */
    UNKNOWN_SNAPSHOT,
    /** The region is not active, or has not been continuously active since the attachment's epoch. */
    NOT_ACTIVE,
    /** Another writer session has replaced this one, or another server owns the disk. */
    WRITER_FENCED,
    READ_ONLY,
    OUT_OF_RANGE,
    NO_SPACE,
    CORRUPT_DATA
}
