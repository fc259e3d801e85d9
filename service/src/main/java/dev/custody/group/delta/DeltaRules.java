package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides from the two regions' records whether the live history is sent, from which snapshot, and how urgently. */
record DeltaRules(PrimaryContext context, LongSupplier ageMillis, ZeroDeltas zeroDeltas, FreeingDeltas freeingDeltas) {

    /** Returns whether the peer is a standby at a retained snapshot, with room for all unmirrored changes. */
    boolean canMirror(PeerReport report) {
        if (!isPeerFollowing()) {
            return false;
        }
        Retained removal = findRemovalSnapshot();
        return hasRoomFor(
                report,
                removal != null
                        ? removal.layerId()
                        : context.getCommitted().getChain().getHeadLayerId());
    }

    /** Like {@link #canMirror}, whatever the peer's space. */
    boolean isPeerFollowing() {
        GroupState state = context.getCommitted();
        PeerRecord peer = state.getCustody().peer();
        return peer != null
                && peer.custody().isStandby()
                && peer.custody().epoch() <= state.getCustody().current().epoch()
                && canSend();
    }

    /** Returns the oldest unsent snapshot that is the backup of removed disks. No delta may pass it, because the standby would erase them first. */
    @Nullable
    Retained findRemovalSnapshot() {
        GroupState state = context.getCommitted();
        Retained base = findBase();
        if (base == null || base.snapshot().isInitial() || targetsBranch()) {
            return null;
        }
        return state.getChain().listSnapshots().stream()
                .filter(snapshot -> {
                    Backup point = snapshot.layerId() > base.layerId()
                            ? state.getPoints().findPointOf(snapshot)
                            : null;
                    return point != null && point.cause() == Backup.Cause.REMOVE_DISKS;
                })
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the peer has room for the changes up to {@code layerId}. {@link #canMirrorBranch} judges a branch's. */
    boolean hasRoomFor(PeerReport report, long layerId) {
        if (report.hasSpace() || targetsBranch()) {
            return true;
        }
        long baseLayerId = requireNonNull(findBase()).layerId();
        return zeroDeltas.hasOnlyZeroes(baseLayerId, layerId) || freeingDeltas.freesSpace(report, baseLayerId, layerId);
    }

    /** A seal that has been reported but not yet committed here does not interrupt the branch's transfer. */
    boolean canMirrorBranch(PeerReport report) {
        return targetsBranch()
                && (report.branch().acceptsChunks() || report.record().custody().isStandby())
                && canSend()
                && context.getCommitted().usesSplitMirroring();
    }

    /** Returns whether the mirror has the time to send each recovery point as a delta of its own. */
    boolean canMirrorPoints(PeerReport report) {
        return canMirror(report)
                && isProtected(report)
                && !report.record().atFork()
                && !requireNonNull(findBase()).snapshot().isInitial()
                && context.getProposed().getCustody().current().isActive()
                && ageMillis.getAsLong() <= getSpec().rpoMillis() / 2;
    }

    /** Returns whether the peer holds custody, and would therefore stage a delta in its branch. */
    boolean targetsBranch() {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        return peer != null && !peer.custody().isStandby();
    }

    @Nullable
    Retained findBase() {
        return context.getCommitted().findDeltaBase();
    }

    Precedence computePrecedence(PeerReport report) {
        if (targetsBranch()) {
            return Precedence.createBackground(getSpec().priority());
        }
        if (context.getCommitted().getCustody().current().failoverOperator() != null) {
            // The group's servers are down until its final snapshot has arrived.
            return Precedence.createProtected(0);
        }
        return isProtected(report)
                ? Precedence.createProtected(getSpec().rpoMillis() - ageMillis.getAsLong())
                : Precedence.createUnprotected(
                        requireNonNullElse(report.resyncPriority(), getSpec().priority()),
                        report.record().atFork());
    }

    GroupSpec getSpec() {
        return requireNonNull(context.getCommitted().getChain().getLayout(), "a sender has a spec")
                .spec();
    }

    static boolean holdsCustody(GroupState state) {
        return !state.getCustody().current().isStandby() && state.getCustody().demotion() == null;
    }

    private boolean canSend() {
        return findBase() != null
                && !context.getCommitted().isMirrorSuspended()
                && !context.getProposed().isMirrorSuspended()
                && holdsCustody(context.getCommitted())
                && holdsCustody(context.getProposed());
    }

    /** A group that only reports its lag has no bound, so its age decides. */
    private boolean isProtected(PeerReport report) {
        if (getSpec().rpoPolicy() != GroupSpec.RpoPolicy.REPORT) {
            return context.getProposed().holdsObjective();
        }
        return ageMillis.getAsLong() <= getSpec().rpoMillis()
                && !report.record().atFork()
                && !requireNonNull(findBase()).snapshot().isInitial();
    }
}
