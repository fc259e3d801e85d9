package dev.custody.model;

/** A region's role for one group. */
public enum CustodyState {
    @Wire(1)
    @Stored("ACTIVE")
    ACTIVE,
    @Wire(2)
    @Stored("STANDBY")
    STANDBY,
    @Wire(3)
    @Stored("RELEASED")
    RELEASED
}
