package dev.custody.api.model;

/** Whether a node runs. It can be {@code UNKNOWN} only to a node without a ZooKeeper quorum. */
public enum NodeState {
    UP,
    DOWN,
    UNKNOWN
}
