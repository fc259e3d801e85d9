package dev.custody.model;

/** What holding the recovery point objective currently does to a group's writers, in order of severity. */
public enum WriteRestriction {
    NONE,
    /** Writes are delayed to the rate that the link delivers. */
    PACED,
    /** No write is acknowledged until the standby has caught up. */
    HELD
}
