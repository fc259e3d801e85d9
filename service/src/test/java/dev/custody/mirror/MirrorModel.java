package dev.custody.mirror;

import java.util.ArrayList;
import java.util.List;

/** Groups with the production throttle, one delta at a time each, on a link that serves them in turns of one chunk. */
final class MirrorModel {
    static final long RPO_MILLIS = 60_000;

    private static final int TICK_MILLIS = 100;
    private static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;

    /** The scheduler's chunks occupy the link for about this long. */
    private static final int CHUNK_MILLIS = 15;

    private static final int MIN_CHUNK_BYTES = 64 << 10;
    private static final int WRITE_BYTES = 4096;
    private static final long NEVER = Long.MAX_VALUE;

    private final List<Group> groups = new ArrayList<>();
    private long nowMillis;
    private long linkBytesPerSecond;
    private long linkBalanceBytes;
    private int turnIndex;
    private boolean isCut;

    MirrorModel(long linkBytesPerSecond) {
        this.linkBytesPerSecond = linkBytesPerSecond;
    }

    void setLinkRate(long bytesPerSecond) {
        linkBytesPerSecond = bytesPerSecond;
    }

    Group addGroup(long offeredBytesPerSecond) {
        groups.add(new Group(offeredBytesPerSecond));
        return groups.getLast();
    }

    void runSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            groups.forEach(group -> group.bytesBySecond.add(0L));
            for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
                nowMillis += TICK_MILLIS;
                if (!isCut) {
                    deliverChunks();
                }
                groups.forEach(Group::advance);
            }
        }
    }

    void cutLinkForSeconds(int secondCount) {
        isCut = true;
        runSeconds(secondCount);
        isCut = false;
    }

    private void deliverChunks() {
        linkBalanceBytes += linkBytesPerSecond / TICKS_PER_SECOND;
        for (int idleCount = 0; idleCount < groups.size(); turnIndex = (turnIndex + 1) % groups.size()) {
            Group group = groups.get(turnIndex);
            long chunkBytes =
                    Math.min(Math.max(MIN_CHUNK_BYTES, linkBytesPerSecond * CHUNK_MILLIS / 1000), group.remainingBytes);
            if (chunkBytes > linkBalanceBytes) {
                return;
            }
            linkBalanceBytes -= chunkBytes;
            group.remainingBytes -= chunkBytes;
            group.deliveredBytes += chunkBytes;
            idleCount = chunkBytes == 0 ? idleCount + 1 : 0;
        }
        linkBalanceBytes = 0;
    }

    /** A writer that keeps at most one tick's demand waiting, and its sender. */
    final class Group {
        final WriteThrottle throttle = new WriteThrottle(nowMillis);
        final List<Long> bytesBySecond = new ArrayList<>();
        long offeredBytesPerSecond;
        long maxAgeMillis;
        long waitingCount;
        long delayedTickCount;
        long minBytesPerSecond;

        private long headBytes;
        private long headStartMillis = NEVER;
        private long deltaStartMillis = NEVER;
        private long deltaBytes;
        private long remainingBytes;
        private long deliveredBytes;
        private long transferStartMillis;
        private long previousTransferMillis;

        private Group(long offeredBytesPerSecond) {
            this.offeredBytesPerSecond = offeredBytesPerSecond;
        }

        long getBacklogBytes() {
            return headBytes + remainingBytes;
        }

        long getAgeMillis() {
            return Math.max(1, nowMillis - Math.min(headStartMillis, deltaStartMillis));
        }

        private void advance() {
            maxAgeMillis = Math.max(maxAgeMillis, getAgeMillis());
            if (remainingBytes == 0 && !isCut) {
                startNextDelta();
            }
            long transferMillis =
                    Math.max(previousTransferMillis, remainingBytes > 0 ? nowMillis - transferStartMillis + 1 : 0);
            throttle.advance(
                    nowMillis,
                    isCut
                            ? null
                            : new WriteThrottle.Sample(
                                    RPO_MILLIS,
                                    getBacklogBytes(),
                                    (double) (deltaBytes + headBytes) / getAgeMillis(),
                                    deliveredBytes,
                                    transferMillis),
                    minBytesPerSecond);
            admitWrites();
            long demandCount = offeredBytesPerSecond / TICKS_PER_SECOND / WRITE_BYTES;
            waitingCount = Math.max(waitingCount, demandCount);
            admitWrites();
            delayedTickCount += waitingCount > 0 ? 1 : 0;
        }

        void admitWrites() {
            while (waitingCount > 0 && throttle.requestWrite()) {
                throttle.chargeWrite(WRITE_BYTES);
                recordWrite();
            }
        }

        /** Follows the sender's rule: after 5 s, or after 1 s if the last delta was slow or the next is large. */
        private void startNextDelta() {
            if (deltaStartMillis != NEVER) {
                previousTransferMillis = nowMillis - transferStartMillis;
                deltaStartMillis = NEVER;
                deltaBytes = 0;
            }
            boolean isEarly = previousTransferMillis >= 1_000 || headBytes >= 4 << 20;
            if (nowMillis - headStartMillis < (isEarly ? 1_000 : 5_000)) {
                previousTransferMillis = 0;
                return;
            }
            transferStartMillis = nowMillis;
            deltaStartMillis = headStartMillis;
            headStartMillis = NEVER;
            deltaBytes = headBytes;
            remainingBytes = headBytes;
            headBytes = 0;
        }

        private void recordWrite() {
            waitingCount--;
            headStartMillis = Math.min(headStartMillis, nowMillis);
            headBytes += WRITE_BYTES;
            bytesBySecond.set(bytesBySecond.size() - 1, bytesBySecond.getLast() + WRITE_BYTES);
        }
    }
}
