package dev.custody.model;

/** What holding the recovery point objective currently does to a group's writers, in order of severity. */
public enum WriteRestriction {
    @Wire(1)
    NONE,
    /** Writes are delayed to the rate that the link delivers. */
    @Wire(2)
    PACED,
    /** No write is acknowledged until the standby has caught up. */
    @Wire(3)
    HELD
}
