package dev.custody.model;

/** The state of one request for one group. */
public enum Outcome {
    @Wire(1)
    @Stored("QUEUED")
    QUEUED,
    @Wire(2)
    @Stored("RUNNING")
    RUNNING,
    @Wire(3)
    @Stored("DONE")
    DONE,
    @Wire(4)
    @Stored("REFUSED")
    REFUSED,
    @Wire(5)
    @Stored("INTERRUPTED")
    INTERRUPTED,
    @Wire(6)
    @Stored("CANCELLED")
    CANCELLED,
    @Wire(7)
    @Stored("FAILED")
    FAILED;

    /** Returns whether the request has taken effect, or is still under way. */
    public boolean mayTakeEffect() {
        return this == QUEUED || this == RUNNING || this == DONE;
    }
}
