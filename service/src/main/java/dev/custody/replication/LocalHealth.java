package dev.custody.replication;

import dev.custody.storage.ShardStore;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Classifies the disk under one shard as healthy, failing or hung. Durations are counted in the loop's own ticks, so a
 * pause of the process proves nothing about the disk.
 */
final class LocalHealth {
    /** A shard whose sync or read takes longer stops answering, so that its groups go on without it. */
    static final int SYNC_TIMEOUT_TICKS = 80;

    /** Syncs must be slow for this long before the disk counts as failing, and fast for as long before it no longer does. */
    private static final int CONFIRMATION_TICKS = 120;

    private static final long MAX_HEALTHY_SYNC_MILLIS = 1_000;
    private static final int MAX_HEALTHY_PEER_RATIO = 10;

    private static final Logger LOG = LoggerFactory.getLogger(LocalHealth.class);

    private final ShardStore store;
    private final FailureDetector detector;
    private final Catalog catalog;

    private volatile int pendingProbeTicks;
    private boolean isFailing;

    /** Keeps its last values while no peer is alive, because a shard with a hung disk reads no replies. */
    private List<Long> peerSyncMillis = List.of();

    /** The consecutive ticks whose measurement contradicts {@link #isFailing}. */
    private int contradictingTickCount;

    LocalHealth(ShardStore store, FailureDetector detector, Catalog catalog) {
        this.store = store;
        this.detector = detector;
        this.catalog = catalog;
    }

    /** Thread-safe. */
    boolean isDiskHung() {
        return pendingProbeTicks >= SYNC_TIMEOUT_TICKS;
    }

    void advanceTick() {
        List<Long> livePeerSyncMillis = detector.listPeerSyncMillis();
        if (!livePeerSyncMillis.isEmpty()) {
            peerSyncMillis = livePeerSyncMillis;
        }
        long syncMillis = store.measureSyncMillis();
        boolean isSlow = syncMillis > MAX_HEALTHY_SYNC_MILLIS;
        classifyDisk(isSlow && isSlowerThanPeers(syncMillis), syncMillis);
        probeDisk(isSlow || isFailing);
    }

    /**
     * A busy group slows its three replicas alike, so two slow peers indicate load, however many idle ones there are. One
     * slow peer among three or more may have a failing disk too.
     */
    private boolean isSlowerThanPeers(long syncMillis) {
        long slowPeerCount = peerSyncMillis.stream()
                .filter(peerMillis -> peerMillis * MAX_HEALTHY_PEER_RATIO >= syncMillis)
                .count();
        return slowPeerCount <= 1 && 2 * slowPeerCount < peerSyncMillis.size();
    }

    private void classifyDisk(boolean isOutlier, long syncMillis) {
        contradictingTickCount = isOutlier == isFailing ? 0 : contradictingTickCount + 1;
        if (contradictingTickCount == CONFIRMATION_TICKS) {
            contradictingTickCount = 0;
            isFailing = isOutlier;
            LOG.warn("the disk is {}: sync_millis={}", isFailing ? "failing" : "no longer failing", syncMillis);
            catalog.reportFailingDisk(isFailing);
        }
        if (isOutlier && !isFailing) {
            store.pauseBackgroundWork();
        }
    }

    /** Without {@code needsSample}, an idle log is not written to. */
    private void probeDisk(boolean needsSample) {
        int tickCount = pendingProbeTicks + 1;
        pendingProbeTicks = tickCount;
        if (tickCount == 1) {
            if (needsSample) {
                store.requestSyncSample();
            }
            store.probeDisk(() -> pendingProbeTicks = 0);
        } else if (tickCount == SYNC_TIMEOUT_TICKS) {
            LOG.error(
                    "a log sync or a read of the disk has been pending for {}; leaving the in-sync sets until it completes",
                    FailureDetector.TICK_INTERVAL.multipliedBy(SYNC_TIMEOUT_TICKS));
        }
    }
}
