package dev.custody.storage;

/** What a {@link RewriteQueue} may do now. */
enum Pace {
    WAIT(0),
    /** Only time calls for progress, so the step is short enough to stay out of the writers' tail latency. */
    SHORT_STEP(1),
    FULL_STEP(4);

    final int batchCount;

    Pace(int batchCount) {
        this.batchCount = batchCount;
    }

    static Pace choosePace(boolean isUrgent, boolean isDue) {
        if (isUrgent) {
            return FULL_STEP;
        }
        return isDue ? SHORT_STEP : WAIT;
    }
}
