package dev.custody.group.backup;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import org.jspecify.annotations.Nullable;

/**
 * Paces the copy of a disk into a group that stays mirrored. The copy logs one window, and waits until the standby has it, so
 * it never delays the other disks' deltas for more than a part of the RPO.
 */
final class DiskCopyPacer {
    /** Enough for an early snapshot. */
    private static final long MIN_WINDOW_BYTES = 4 << 20;

    private static final int GROWTH_TIMES_PER_RPO = 5;
    private static final int SHRINK_TIMES_PER_RPO = 4;

    /** A copy that does not fit stops while the other disks' writes still do. */
    private static final long MAX_SPACE_MARGIN_BYTES = 1L << 30;

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private long windowBytes = MIN_WINDOW_BYTES;
    private long copiedBytes;
    private long windowStartMillis;
    /** The layer with the last blocks of a full window. */
    private @Nullable Long awaitedLayerId;
    /** The most space that this primary has seen during the present copy. */
    private long initialAvailableBytes;

    DiskCopyPacer(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
    }

    /** Returns how much data the copy may log now, which is 0 while it must wait. */
    long requestBytes() {
        long availableBytes = context.getLog().getAvailableBytes();
        initialAvailableBytes = Math.max(initialAvailableBytes, availableBytes);
        long spareBytes = availableBytes - Math.min(MAX_SPACE_MARGIN_BYTES, initialAvailableBytes / 8);
        return Math.clamp(spareBytes, 0, computeWindowRoom());
    }

    /** Call it once {@code byteCount} have committed. */
    void recordCopy(long byteCount) {
        copiedBytes += byteCount;
        if (copiedBytes >= windowBytes) {
            awaitedLayerId = context.getCommitted().getChain().getHeadLayerId();
        }
    }

    /** Call it when no disk is being copied. */
    void resetWindow() {
        windowBytes = MIN_WINDOW_BYTES;
        copiedBytes = 0;
        awaitedLayerId = null;
        initialAvailableBytes = 0;
    }

    private long computeWindowRoom() {
        GroupState state = context.getCommitted();
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (!state.holdsObjective() && !mirror.canSendDeltas()) {
            // The disk must become writable without a standby too.
            return Long.MAX_VALUE;
        }
        if (awaitedLayerId != null) {
            // The head can be a later layer than the window's, and then may never get a snapshot.
            if (state.getChain().getOldest().layerId() < awaitedLayerId && mirror.measureAgeMillis() > 0) {
                return 0;
            }
            long elapsedMillis = nowMillis - windowStartMillis;
            if (elapsedMillis * GROWTH_TIMES_PER_RPO <= state.getRpoMillis()) {
                windowBytes *= 2;
            } else if (elapsedMillis * SHRINK_TIMES_PER_RPO > state.getRpoMillis()) {
                windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
            }
            awaitedLayerId = null;
            copiedBytes = 0;
        }
        if (copiedBytes == 0) {
            windowStartMillis = nowMillis;
        }
        return windowBytes - copiedBytes;
    }
}
