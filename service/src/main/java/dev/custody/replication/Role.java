package dev.custody.replication;

/** What a replica does in one term. */
sealed interface Role permits Primary, Follower {
    /** Acts on the current placement, peers and time. It is called on every tick and after every such change. */
    void reconcileState();

    /** Ends the role and drops its pending callbacks. */
    void close();
}
