package dev.custody.replication;

/** What a replica does in one term. */
sealed interface Role permits Primary, Follower {
    /** Acts on the current placement, peers and time. It is called after every change, and on ticks until settled. */
    void reconcileState();

    /** Returns whether time alone gives this role nothing to do, provided that every replica is alive and in sync. */
    boolean isIdle();

    /** Ends the role and drops its pending callbacks. */
    void close();
}
