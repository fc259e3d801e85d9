package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.mirror.DeltaTransfer;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.GroupSpec;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Decides when to take a snapshot and which delta to send. Seeding, catch-up and reverse resync are all this path. */
final class DeltaSender {
    private static final long MAX_SNAPSHOT_INTERVAL_MILLIS = 5_000;
    private static final int SNAPSHOTS_PER_RPO = 6;

    /** Added to a resync's priority, so that groups that never split go first. */
    private static final int RESYNC_RANK = 1 << 20;

    private final PrimaryContext context;
    private final PeerChannel channel;
    private @Nullable DeltaTransfer transfer;

    /** The snapshot taken for the next transfer. */
    private @Nullable UUID preparedSnapshotId;

    DeltaSender(PrimaryContext context, PeerChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    long getRemainingBytes() {
        return transfer == null ? 0 : transfer.getRemainingBytes();
    }

    void handleAcknowledgement(ChunkAcknowledgement acknowledgement) {
        if (transfer != null) {
            transfer.handleAcknowledgement(acknowledgement);
        }
    }

    /** Returns whether the peer is a reachable standby at a retained snapshot, with room for a delta. */
    boolean canMirror(@Nullable PeerReport report) {
        GroupState state = context.getCommitted();
        PeerRecord peer = state.getCustody().peer();
        return report != null
                && report.hasSpace()
                && peer != null
                && peer.custody().isStandby()
                && peer.custody().epoch() <= state.getCustody().current().epoch()
                && findBase() != null
                && holdsCustody(state)
                && holdsCustody(context.getProposed())
                && channel.findReachablePeer() != null;
    }

    void advance(long nowMillis, @Nullable PeerReport report) {
        String peerNode = channel.findReachablePeer();
        if (report == null || peerNode == null || !canMirror(report)) {
            closeTransfer();
            return;
        }
        Retained staged = context.getCommitted().getChain().findSnapshot(report.stagedTargetId());
        if (transfer != null) {
            // The standby refuses a delta older than the one it is staging, which an earlier primary may have begun.
            boolean isOvertaken = staged != null
                    && staged.layerId() > transfer.getPlan().target().layerId();
            if (isOvertaken || !transfer.getPlan().peerNode().equals(peerNode)) {
                closeTransfer();
            }
        }
        if (transfer == null) {
            startNextTransfer(report, staged, peerNode);
        } else if (transfer.probeIfStalled(nowMillis)) {
            channel.verifyContact();
        }
    }

    /** Closes a transfer whose custody has changed or whose layers are no longer retained. */
    void dropOutdatedTransfer() {
        if (transfer == null) {
            return;
        }
        GroupState state = context.getCommitted();
        DeltaTransfer.Plan plan = transfer.getPlan();
        if (!holdsCustody(state)
                || plan.epoch() != state.getCustody().current().epoch()
                || !plan.base().equals(findBase())
                || state.getChain().findSnapshot(plan.target().snapshot().id()) == null) {
            closeTransfer();
        }
    }

    void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }

    private void startNextTransfer(PeerReport report, @Nullable Retained staged, String peerNode) {
        SnapshotChain chain = context.getCommitted().getChain();
        if (context.getProposed().getChain().getNewest().layerId()
                != chain.getNewest().layerId()) {
            return;
        }
        Retained base = requireNonNull(findBase());
        if (staged != null && !staged.equals(base)) {
            startTransfer(staged, report.stagedAddress(), report, peerNode);
        } else if (isSnapshotDue()) {
            preparedSnapshotId = context.generateId();
            context.propose(new GroupCommand.TakeSnapshot(
                    preparedSnapshotId, context.getLoop().getWallClockMillis()));
        } else if (!chain.getNewest().equals(base)) {
            startTransfer(chain.getNewest(), 0, report, peerNode);
        }
    }

    private boolean isSnapshotDue() {
        GroupState state = context.getProposed();
        SnapshotChain chain = state.getChain();
        Snapshot newest = chain.getNewest().snapshot();
        if (!state.getCustody().current().isActive() || newest.id().equals(preparedSnapshotId)) {
            return false;
        }
        if (newest.epoch() != state.getCustody().current().epoch()) {
            return true;
        }
        if (chain.getOldestHeadWriteMillis() == SnapshotChain.NEVER) {
            return false;
        }
        // A snapshot whose transfer never began is overtaken, so that blocks rewritten since cross the link once.
        long intervalMillis = Math.min(MAX_SNAPSHOT_INTERVAL_MILLIS, getSpec().rpoMillis() / SNAPSHOTS_PER_RPO);
        return chain.hasUnacknowledgedSnapshot()
                || Math.abs(context.getLoop().getWallClockMillis() - chain.getOldestHeadWriteMillis())
                        >= intervalMillis;
    }

    private void startTransfer(Retained target, long startAddress, PeerReport report, String peerNode) {
        preparedSnapshotId = null;
        GroupState state = context.getCommitted();
        DeltaTransfer.Plan plan = new DeltaTransfer.Plan(
                context.getGroupId(),
                state.getCustody().current().epoch(),
                requireNonNull(findBase()),
                target,
                peerNode,
                getSpec().priority() + (report.record().atFork() ? RESYNC_RANK : 0));
        transfer = context.getShard()
                .transfers()
                .startTransfer(plan, startAddress, context.getLayers(), context::reportCorruption);
    }

    /** Returns the standby's snapshot, or null if no delta can start from it. */
    private @Nullable Retained findBase() {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        return peer == null
                ? null
                : context.getCommitted().getChain().findBase(peer.snapshotIds().getLast());
    }

    private GroupSpec getSpec() {
        return requireNonNull(context.getCommitted().getChain().getLayout(), "a sender has a spec")
                .spec();
    }

    private static boolean holdsCustody(GroupState state) {
        return !state.getCustody().current().isStandby() && state.getCustody().demotion() == null;
    }
}
