package dev.custody.model;

/** What holding the recovery point objective, or {@code on_isolation: hold}, currently does to a group's writers, in order of severity. */
public enum WriteRestriction {
    @Wire(1)
    NONE,
    /** Writes are delayed to the rate that the link delivers. */
    @Wire(2)
    PACED,
    /** No write is acknowledged until the standby has caught up. */
    @Wire(3)
    HELD,
    /** No write is acknowledged until the witness or the standby grants a lease. */
    @Wire(4)
    ISOLATED
}
