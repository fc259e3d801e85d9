package dev.custody.lab.check.history;

/** The faults that a history can record. */
public enum FaultKind {
    /** SIGKILL of one node. */
    KILL,
    /** SIGSTOP of one node. */
    PAUSE,
    /** SIGKILL of one node, which restarts with an empty data directory. */
    WIPE,
    /** SIGKILL of one node, which restarts with an earlier copy of its data directory. */
    ROLLBACK,
    /** One node is cut off from its region, but not from clients or the peer region. */
    ISOLATE,
    /** SIGKILL of all the nodes of a region. */
    REGION_KILL,
    LINK_CUT
}
