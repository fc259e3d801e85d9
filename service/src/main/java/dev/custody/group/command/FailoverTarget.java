package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.model.JobAction;
import dev.custody.model.RecoveryTimeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The standby's side of a planned failover: takes over once it holds the final snapshot of a release that asks it to. */
final class FailoverTarget {
    private final PrimaryContext context;
    private final GroupMirror mirror;
    private boolean isCheckingPeer;

    FailoverTarget(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
    }

    /** The logged record may be old, and the peer may have taken custody back since, so it is read afresh. */
    void advance() {
        if (isCheckingPeer || findCompleteRelease() == null) {
            return;
        }
        isCheckingPeer = true;
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            isCheckingPeer = false;
            CustodyRecord release = findCompleteRelease();
            if (release != null && report != null && report.record().custody().equals(release)) {
                UnmanagedClientCheck.clearUnguardedWriters(context);
                takeOver(release, report.timeline());
            }
        });
    }

    /** Returns the peer's release if it belongs to a failover and this region holds its final snapshot. */
    private @Nullable CustodyRecord findCompleteRelease() {
        GroupState state = context.getProposed();
        RegionCustody custody = state.getCustody();
        CustodyRecord peer = custody.peer() == null ? null : custody.peer().custody();
        boolean isComplete = peer != null
                && peer.failoverOperator() != null
                && custody.demotion() == null
                && custody.holdsFinalSnapshot(
                        state.getChain().getNewest().snapshot().id());
        return isComplete ? peer : null;
    }

    private void takeOver(CustodyRecord release, @Nullable RecoveryTimeline peerTimeline) {
        GroupState state = context.getProposed();
        long epoch = state.getCustody().computeNextEpoch(context.getRegions());
        // Each region has its own request IDs, and an unrelated request must keep its entry. No job's ID has a slash.
        String requestId = state.getRequests().findEntry(release.requestId()) == null
                ? release.requestId()
                : release.requestId() + "/" + epoch;
        var result = CommandResults.createDone("active at epoch " + epoch + RequestTable.PEER_FAILOVER_SUFFIX, epoch);
        var entry = context.createEntry(
                requestId, JobAction.TAKEOVER, 1, requireNonNull(release.failoverOperator()), result);
        var timeline = RecoveryTimeline.createForActivation(
                release.requestId(),
                epoch,
                peerTimeline == null ? List.of() : peerTimeline.jobDependencies(),
                0L,
                entry.timeMillis());
        context.propose(new GroupCommand.TakeOver(entry, context.generateId(), null, true, timeline));
    }
}
