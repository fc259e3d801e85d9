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
    /** Like {@link #WIPE}, and the node is killed again several times while it receives images. */
    INTERRUPTED_REPAIR,
    /** SIGKILL of one node, which returns at about the time at which its replicas are replaced. */
    LATE_RETURN,
    /** One node is cut off from its region, but not from clients or the peer region. */
    ISOLATE,
    /** One node is cut off from the next node of its region, and from nothing else. */
    PAIR_CUT,
    /** One node is cut off from the peer region, and from nothing else. */
    UNLINK,
    /** Packets above 1,500 bytes from the nodes of both regions to one node are lost. */
    WRONG_MTU,
    /** Each sync of one node is delayed. */
    SLOW_DISK,
    /** Like {@link #SLOW_DISK}, for long enough that the node leaves the in-sync sets. */
    FAILING_DISK,
    /** SIGKILL of all the nodes of a region. */
    REGION_KILL,
    LINK_CUT,
    /** The listed nodes, which are all those of one region, are cut off from the witness. */
    WITNESS_CUT;

    public boolean isPartition() {
        return this == ISOLATE || this == PAIR_CUT || this == UNLINK || this == WRONG_MTU;
    }

    public boolean keepsProcessRunning() {
        return this == PAUSE || this == SLOW_DISK || this == FAILING_DISK || this == WITNESS_CUT || isPartition();
    }
}
