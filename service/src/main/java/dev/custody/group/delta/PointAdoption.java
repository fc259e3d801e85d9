package dev.custody.group.delta;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.Delta;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.Backup;
import dev.custody.model.FeatureLevels;
import dev.custody.model.PointLineage;
import dev.custody.storage.Layers;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Mirrors a restore in place without data, if the standby stores the restored point. A delta would store those blocks a second
 * time, for which a standby has no space after a mass overwrite.
 */
final class PointAdoption {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final PrimaryContext context;
    private final PeerChannel channel;

    /** The latest snapshot that has been examined, or refused by the standby. It and its predecessors need a delta. */
    private long excludedLayerId = Layers.EMPTY;

    private boolean isCallRunning;

    PointAdoption(PrimaryContext context, PeerChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    /** Offers the standby a snapshot up to {@code maxLayerId} that equals a point. Returns whether deltas must wait for the answer. */
    boolean offerSnapshot(Retained base, long maxLayerId) {
        GroupState state = context.getCommitted();
        if (isCallRunning) {
            return true;
        }
        for (Retained target : state.getChain().listSnapshots()) {
            if (target.layerId() <= Math.max(base.layerId(), excludedLayerId) || target.layerId() > maxLayerId) {
                continue;
            }
            StoredBackup point = findEqualPoint(base, target);
            if (point != null) {
                if (isPeerAt(base)) {
                    askStandby(base, target, point.label());
                }
                return true;
            }
            excludedLayerId = target.layerId();
        }
        return false;
    }

    /** Returns null too if an ordinary delta has no data. */
    private @Nullable StoredBackup findEqualPoint(Retained base, Retained target) {
        PointLineage lineage = target.snapshot().lineage();
        if (lineage == null
                || target.snapshot().epoch() == base.snapshot().epoch()
                || context.getRegions().featureLevel() < FeatureLevels.SECOND
                || context.getLayers()
                                .estimateChanges(base.layerId(), target.layerId())
                                .dataBlockCount()
                        == 0) {
            return null;
        }
        return context.getCommitted().getPoints().listPoints().stream()
                .filter(point -> point.getPosition().equals(lineage.getNewest())
                        && point.layerId() != target.layerId()
                        && point.label().lostRanges().isEmpty()
                        && context.getLayers()
                                        .estimateChanges(point.layerId(), target.layerId())
                                        .blockCount()
                                == 0)
                .findFirst()
                .orElse(null);
    }

    private void askStandby(Retained base, Retained target, Backup point) {
        var delta = new Delta(
                context.getCommitted().getCustody().current().epoch(),
                target.layerId(),
                base.snapshot().id(),
                target.snapshot().id());
        isCallRunning = true;
        channel.askPeer(
                CALL_TIMEOUT,
                new BackupQuestion.AdoptPoint(point.id(), point.sealTimeMillis(), delta, target.snapshot()),
                reply -> {
                    isCallRunning = false;
                    if (reply != null && isPeerAt(base)) {
                        excludedLayerId = target.layerId();
                    }
                });
    }

    private boolean isPeerAt(Retained snapshot) {
        PeerRecord peer = context.getProposed().getCustody().peer();
        return peer != null && snapshot.snapshot().id().equals(peer.findDeltaBaseId());
    }
}
