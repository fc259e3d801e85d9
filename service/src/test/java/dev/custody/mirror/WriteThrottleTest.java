package dev.custody.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Drives the throttle with a fluid model of one group: a writer, one delta at a time, and a link of a given rate. */
class WriteThrottleTest {
    private static final long RPO_MILLIS = 60_000;
    private static final int TICK_MILLIS = 100;
    private static final int WRITE_BYTES = 64 << 10;
    private static final long LINK_BYTES_PER_TICK = 5_000_000;

    private final WriteThrottle throttle = new WriteThrottle(0);
    private long nowMillis;
    private long headBytes;
    private long headStartMillis;
    private long remainingBytes;
    private long oldestWriteMillis;
    private long transferStartMillis;
    private long previousTransferMillis;
    private long deliveredBytes;
    private long writtenBytes;
    private long waitingCount;
    private long maxAgeMillis;

    @Test
    void settlesAtLinkRateWithoutStalls() {
        runFor(120_000, 3 * LINK_BYTES_PER_TICK, LINK_BYTES_PER_TICK);

        for (int second = 0; second < 60; second++) {
            assertThat(runFor(1_000, 3 * LINK_BYTES_PER_TICK, LINK_BYTES_PER_TICK))
                    .isBetween(9 * LINK_BYTES_PER_TICK, 11 * LINK_BYTES_PER_TICK);
        }
        assertThat(maxAgeMillis).isLessThan(RPO_MILLIS / 2);
    }

    @Test
    void holdsObjectiveWhenLinkDropsToOneThird() {
        runFor(100_000, 3 * LINK_BYTES_PER_TICK, LINK_BYTES_PER_TICK);

        for (int second = 0; second < 200; second++) {
            assertThat(runFor(1_000, 3 * LINK_BYTES_PER_TICK, LINK_BYTES_PER_TICK / 3))
                    .isPositive();
        }
        assertThat(maxAgeMillis).isLessThan(RPO_MILLIS);
    }

    @Test
    void leavesWriterBelowLinkRateAlone() {
        for (int tick = 0; tick < 3_000; tick++) {
            runFor(TICK_MILLIS, LINK_BYTES_PER_TICK * 7 / 10, LINK_BYTES_PER_TICK);

            assertThat(waitingCount).as("waiting writes at tick %d", tick).isZero();
        }
    }

    @Test
    void releasesWaitingWritesWhenLimitIsLifted() {
        runFor(60_000, 3 * LINK_BYTES_PER_TICK, LINK_BYTES_PER_TICK);
        assertThat(waitingCount).isPositive();

        throttle.advance(nowMillis, null);

        assertThat(waitingCount).isZero();
    }

    /** Returns the bytes written. The writer keeps at most one tick's demand waiting. */
    private long runFor(long durationMillis, long demandBytesPerTick, long linkBytesPerTick) {
        long initialBytes = writtenBytes;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += TICK_MILLIS;
            advanceMirror(linkBytesPerTick);
            long transferMillis =
                    Math.max(previousTransferMillis, remainingBytes > 0 ? nowMillis - transferStartMillis : 0);
            throttle.advance(
                    nowMillis,
                    new WriteThrottle.Sample(RPO_MILLIS, headBytes + remainingBytes, deliveredBytes, transferMillis));
            for (long count = demandBytesPerTick / WRITE_BYTES - waitingCount; count > 0; count--) {
                waitingCount++;
                throttle.runWhenAllowed(WRITE_BYTES, this::recordWrite);
            }
        }
        return writtenBytes - initialBytes;
    }

    private void recordWrite() {
        waitingCount--;
        headBytes += WRITE_BYTES;
        writtenBytes += WRITE_BYTES;
    }

    private void advanceMirror(long linkBytesPerTick) {
        long sentBytes = Math.min(remainingBytes, linkBytesPerTick);
        remainingBytes -= sentBytes;
        deliveredBytes += sentBytes;
        maxAgeMillis = Math.max(maxAgeMillis, nowMillis - oldestWriteMillis);
        if (remainingBytes == 0 && nowMillis - headStartMillis >= 1_000) {
            previousTransferMillis = nowMillis - transferStartMillis;
            transferStartMillis = nowMillis;
            oldestWriteMillis = headStartMillis;
            headStartMillis = nowMillis;
            remainingBytes = headBytes;
            headBytes = 0;
        }
    }
}
