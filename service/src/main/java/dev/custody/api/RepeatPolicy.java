package dev.custody.api;

/** How a route that changes something acts once for a request ID. {@link RecordedRequest} enforces it. */
enum RepeatPolicy {
    /**
     * An order. Its repeat gets the first response, and one with other parameters is a conflict. If the first attempt's
     * outcome is unknown, the repeat is handled as with {@link #RERUN_IF_LATEST}.
     */
    REPLAY_RESPONSE,
    /** A declaration of state, which has no further effect by itself. Its repeat runs, unless a related change has begun since. */
    RERUN_IF_LATEST,
    /** Its repeat always runs, and the handler makes it conditional on {@link ApiCall#pinVersion}. */
    RERUN_AT_PINNED_VERSION,
    /** The job store recognizes a repeat. */
    JOIN_JOB,
    /** It runs without a ZooKeeper quorum, where no record can be read. The ensemble's members recognize a repeat, and refuse it. */
    UNRECORDED
}
