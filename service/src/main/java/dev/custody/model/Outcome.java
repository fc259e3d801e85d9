package dev.custody.model;

/** The state of one request for one group. */
public enum Outcome {
    QUEUED,
    RUNNING,
    DONE,
    REFUSED,
    INTERRUPTED,
    CANCELLED,
    FAILED
}
