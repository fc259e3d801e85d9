package dev.custody.group.delta;

import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import java.util.Objects;

/** Decides whether a sender without a transfer takes a snapshot now. */
record SnapshotSchedule(PrimaryContext context, DeltaRules rules, SourceDamage damage) {
    private static final long MAX_SNAPSHOT_INTERVAL_MILLIS = 5_000;
    private static final int SNAPSHOTS_PER_RPO = 6;
    /** Each short heal of a flapping link adds a snapshot, which is retained until a delta completes. */
    private static final int MAX_OVERTAKEN_SNAPSHOT_COUNT = 32;

    /** This much data is sent after a fifth of the interval, so that the throttle learns early of a slow link. */
    private static final long EARLY_SNAPSHOT_BYTES = 4 << 20;

    private static final int EARLY_SNAPSHOTS_PER_INTERVAL = 5;

    /** {@code base} is the snapshot that the peer holds, and {@code previousTransferMillis} is 0 after an idle period. */
    boolean isSnapshotDue(Retained base, long previousTransferMillis) {
        RegionCustody custody = context.getProposed().getCustody();
        SnapshotChain chain = context.getProposed().getChain();
        Retained newest = chain.getNewest();
        if (!custody.current().isActive()) {
            return false;
        }
        // Even an empty delta tells a standby of a new epoch or point, or ends a resync that has adopted every write.
        boolean isNewestMirrored = newest.layerId() == base.layerId();
        if (!rules.targetsBranch()
                && (newest.snapshot().epoch() != custody.current().epoch()
                        || (isNewestMirrored
                                && (Objects.requireNonNull(custody.peer()).atFork()
                                        || !Objects.equals(newest.snapshot().lineage(), chain.getLineage()))))) {
            return true;
        }
        boolean hasUnsentSnapshot = chain.hasUnacknowledgedSnapshot() && !isNewestMirrored;
        boolean isChainFull = hasUnsentSnapshot
                && chain.listSnapshots().size() >= MAX_OVERTAKEN_SNAPSHOT_COUNT
                && !damage.isAbandoned(newest.layerId());
        if (chain.getOldestHeadWriteMillis() == SnapshotChain.NEVER || isChainFull) {
            return false;
        }
        // A snapshot whose transfer never began is overtaken, so that blocks rewritten since cross the link once.
        long intervalMillis =
                Math.min(MAX_SNAPSHOT_INTERVAL_MILLIS, rules.getSpec().rpoMillis() / SNAPSHOTS_PER_RPO);
        long waitedMillis = Math.abs(context.getLoop().getWallClockMillis() - chain.getOldestHeadWriteMillis());
        return hasUnsentSnapshot
                || waitedMillis >= intervalMillis
                || (!rules.targetsBranch()
                        && waitedMillis * EARLY_SNAPSHOTS_PER_INTERVAL >= intervalMillis
                        && (previousTransferMillis * EARLY_SNAPSHOTS_PER_INTERVAL >= intervalMillis
                                || estimateHeadBytes() >= EARLY_SNAPSHOT_BYTES));
    }

    private long estimateHeadBytes() {
        SnapshotChain chain = context.getCommitted().getChain();
        return ChangeSize.estimateChanges(context.getLayers(), chain.getOldest().layerId(), chain.getHeadLayerId())
                .dataBytes();
    }
}
