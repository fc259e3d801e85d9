package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import dev.custody.mirror.CopyOffer;
import dev.custody.mirror.Delta;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.SnapshotChain.Retained;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Opens the peer's branch when a split is seen, and discards it or keeps it as a backup when no seal adopts it. */
final class BranchLifecycle {
    /** A report can judge only what the branch held before the report was made. */
    private record Position(
            @Nullable UUID newestId, @Nullable Delta latestDelta) {}

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final BranchBudget budget;
    private @Nullable Position positionAtReport;
    private boolean isQueryPending;

    BranchLifecycle(PrimaryContext context, PeerChannel channel, BranchBudget budget) {
        this.context = context;
        this.channel = channel;
        this.budget = budget;
    }

    /** Call it before the report is answered. The survivor then pins the fork before the loser can seal. */
    void handleReport(PeerReport report) {
        Retained fork = findSplitFork();
        if (fork != null && belongsToResolvedSplit(report)) {
            context.propose(new GroupCommand.RetireBranch());
        }
        if (fork != null && getBranch().getFork() == null) {
            context.propose(new GroupCommand.OpenBranch(fork.snapshot().id()));
        }
        positionAtReport = getPosition();
    }

    /** The check of a stand-down is the survivor's first sign of it. */
    void handleFreshQuery() {
        RegionCustody custody = context.getProposed().getCustody();
        if (custody.isSplit() && custody.current().epoch() > custody.getPeerEpoch()) {
            budget.recordStandDown();
        }
    }

    /** The last report only prompts a query. The fresh answer decides. */
    void advance(@Nullable PeerReport report) {

        PeerBranch branch = getBranch();
        if (branch.getFork() == null
                && branch.getLatestDelta() == null
                && branch.listFormerBranches().isEmpty()) {
            return;
        }
        if (branch.findStaging() != null && !branch.awaitsAdoption() && isSpaceShort()) {
            context.propose(new GroupCommand.DiscardBranchStaging(false));
        }
        if (isQueryPending || report == null || channel.findReachablePeer() == null) {
            return;
        }
        Position position = getPosition();
        boolean isWorthJudging = position.equals(positionAtReport)
                || !isMirroringSplit()
                || isSpaceShort()
                || decideFormerClosure(report) != null;
        if (isWorthJudging && decideChange(report) != null) {
            isQueryPending = true;
            channel.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, answer -> handleAnswer(position, answer));
        }
    }

    private void handleAnswer(Position positionAtQuery, @Nullable PeerReport answer) {
        isQueryPending = false;
        GroupCommand change = answer != null && positionAtQuery.equals(getPosition()) ? decideChange(answer) : null;
        if (change != null) {
            context.propose(change);
        }
    }

    private @Nullable GroupCommand decideChange(PeerReport report) {
        PeerBranch branch = getBranch();
        PeerRecord peer = report.record();
        // Until the seal of its reseed, the peer lists none of the snapshots that it retains.
        if (branch.awaitsAdoption() || (peer.atFork() && !peer.custody().isStandby())) {
            return null;
        }
        List<UUID> sealedIds = report.branch().sealedSnapshotIds();
        GroupCommand closure = branch.getFork() == null
                ? null
                : decideClosure(branch.isListedIn(peer.snapshotIds()), branch.isListedIn(sealedIds));
        closure = closure != null ? closure : decideFormerClosure(report);
        if (closure != null) {
            return closure;
        }
        // A peer that was restored or replaced numbers its new deltas lower, and they would be refused forever.
        Delta latest = branch.getLatestDelta();
        boolean isForgotten = latest != null
                && latest.epoch() >= peer.custody().epoch()
                && !peer.snapshotIds().contains(latest.targetId())
                && !sealedIds.contains(latest.targetId());
        return isForgotten ? new GroupCommand.DiscardBranchStaging(true) : null;
    }

    /** {@code isLive} and {@code isSealed} say in which history the peer retains the branch's newest snapshot. */
    private @Nullable GroupCommand decideClosure(boolean isLive, boolean isSealed) {
        PeerBranch.Content content = getBranch().findContent();
        if (content != null && !isLive && !isSealed) {
            return createKeepCommand(content);
        }
        boolean isNeeded = isSpaceShort() ? isMirroringSplit() && content == null : isMirroringSplit() || isSealed;
        return isNeeded ? null : new GroupCommand.DiscardBranch();
    }

    /** The rules are those of the open branch. */
    private @Nullable GroupCommand decideFormerClosure(PeerReport report) {
        for (PeerBranch.Content former : getBranch().listFormerBranches()) {
            UUID snapshotId = former.getSnapshotId();
            boolean isSealed = report.branch().sealedSnapshotIds().contains(snapshotId);
            if (!isSealed && !report.record().snapshotIds().contains(snapshotId)) {
                return createKeepCommand(former);
            }
            if (!isSealed || isSpaceShort()) {
                return new GroupCommand.DiscardFormerBranch(snapshotId);
            }
        }
        return null;
    }

    private GroupCommand createKeepCommand(PeerBranch.Content content) {
        return new GroupCommand.KeepBranch(
                null,
                content.deriveBackupId(),
                context.getRegions().peerRegion(),
                context.getLoop().getWallClockMillis(),
                true,
                true);
    }

    /** Returns whether the open branch only awaits the second copy of an earlier stand-down. */
    private boolean belongsToResolvedSplit(PeerReport report) {
        PeerBranch branch = getBranch();
        return context.getProposed().getCustody().demotion() == null
                && (branch.belongsToBackup()
                        || (branch.isListedIn(report.branch().sealedSnapshotIds())
                                && !branch.isListedIn(report.record().snapshotIds())
                                && !canCopyBegin(report.branch().offer())));
    }

    /** A copy that begins from the open branch sends only what that lacks. The branch is retired at the next report. */
    private boolean canCopyBegin(@Nullable CopyOffer offer) {
        return offer != null
                && getBranch().isListedIn(offer.historyIds())
                && getBranch().findStaging() == null
                && new StateLimits(context).allowsIncomingCopy(offer.layout().spec());
    }

    private boolean isMirroringSplit() {
        Retained fork = findSplitFork();
        return fork != null
                && getBranch().startsAt(fork.snapshot().id())
                && !getBranch().belongsToBackup();
    }

    /** Returns the fork of a split whose other side this region should store. */
    private @Nullable Retained findSplitFork() {
        GroupState state = context.getProposed();
        RegionCustody custody = state.getCustody();
        boolean isReseeding = custody.demotion() != null && custody.demotion().reseed();
        return custody.peer() != null && custody.isSplit() && !isReseeding && state.usesSplitMirroring()
                ? state.getChain()
                        .findSnapshot(custody.peer().findFork(state.getChain().listSnapshotIds()))
                : null;
    }

    private boolean isSpaceShort() {
        return context.getSpace().isShort();
    }

    private Position getPosition() {
        return new Position(getBranch().findNewestId(), getBranch().getLatestDelta());
    }

    private PeerBranch getBranch() {
        return context.getProposed().getBranch();
    }
}
