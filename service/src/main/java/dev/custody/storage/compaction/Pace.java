package dev.custody.storage.compaction;

import static dev.custody.model.Blocks.BLOCK_BYTES;

/** What a {@link RewriteQueue} may do now. A write can wait behind one step, so a step is as short as its urgency allows. */
enum Pace {
    WAIT(0),
    /** Only time calls for progress. */
    IDLE_STEP(64),
    /** For bulk data, which no later write pays for. A pause follows it, so that such steps have a fixed rate. */
    RATED_STEP(256),

    /** Keeps up with the writes that create the work. */
    SHORT_STEP(256),
    /** Needs fewer syncs, for a queue that falls behind with short steps or has the disk to itself. */
    FULL_STEP(1024),
    /** For a queue that limits the writers' rate: 256 scattered blocks share a sync. */
    LONG_STEP(4096);

    final int blockCount;

    Pace(int blockCount) {
        this.blockCount = blockCount;
    }

    long getCostBytes() {
        return (long) blockCount * BLOCK_BYTES;
    }

    /** {@code overdueBytes} is the work that writes have made due; negative while the queue is ahead of them. */
    static Pace choosePace(double overdueBytes, long maxShortStepBytes, boolean isIdleStepDue) {
        if (overdueBytes >= 0) {
            return overdueBytes > (double) maxShortStepBytes ? FULL_STEP : SHORT_STEP;
        }
        return isIdleStepDue ? IDLE_STEP : WAIT;
    }
}
