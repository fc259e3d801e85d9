package dev.custody.model;

/** A region's role for one group. */
public enum CustodyState {
    ACTIVE,
    STANDBY,
    RELEASED
}
