package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import java.util.List;

/**
 * Makes an in-sync member that has not restarted the primary when the present one fails. Any such member will do: it
 * holds every committed entry, and the old primary cannot commit without it. The compare-and-set picks one winner.
 */
final class Failover {
    private static final int RANK_DELAY_TICKS = 4;
    private static final int MAX_BACKOFF_EXPONENT = 8;
    private static final long NOT_SUSPECTING = -1;

    private final ReplicationContext context;
    private final Replica replica;
    private long suspicionStartTick = NOT_SUSPECTING;
    private long observedTerm;
    private long observedAppliedIndex;

    /** Terms led here since the last commit. Two members that cannot reach each other would otherwise alternate. */
    private int failedTermCount;

    Failover(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Requires that the placement names this boot as in sync. */
    void reconcileState() {
        Placement placement = replica.getPlacement();
        recordProgress(placement);
        if (!isTakeoverUseful(placement)) {
            suspicionStartTick = NOT_SUSPECTING;
            return;
        }
        if (suspicionStartTick == NOT_SUSPECTING) {
            suspicionStartTick = context.getTickCount();
        }
        List<NodeId> liveMembers = placement.inSync().stream()
                .filter(context.detector()::isAlive)
                .sorted(Placements.orderByPreference(placement))
                .toList();
        if (replica.getPendingProposal() == null
                && context.getTickCount() - suspicionStartTick >= computeDelayTicks(liveMembers)) {
            List<NodeId> inSync =
                    liveMembers.size() >= Placements.getMinInSyncCount(placement) ? liveMembers : placement.inSync();
            replica.proposePlacement(
                    isPrimaryRunning(placement)
                            ? Placements.replaceInSync(Placements.handOver(placement, context.localNode()), inSync)
                            : Placements.replaceTerm(
                                    placement, chooseTerm(placement, liveMembers), context.localNode(), inSync));
        }
    }

    /** If the others have restarted, the placement may be from old media, and they may have entries of its next terms. */
    private long chooseTerm(Placement placement, List<NodeId> liveMembers) {
        return liveMembers.size() == 1 && placement.inSync().stream().anyMatch(context.detector()::isReplaced)
                ? Placements.chooseResumedTerm(placement, placement.term(), context.localNode())
                : placement.term() + 1;
    }

    /** Only a crash interrupts the operator's commands. They continue if the primary is merely slow to receive. */
    private boolean isPrimaryRunning(Placement placement) {
        NodeId primary = placement.primary();
        return primary != null
                && !context.detector().isReplaced(primary)
                && context.detector().isSendingHeartbeats(primary);
    }

    private void recordProgress(Placement placement) {
        if (replica.getCopy().getAppliedIndex() != observedAppliedIndex) {
            observedAppliedIndex = replica.getCopy().getAppliedIndex();
            failedTermCount = 0;
        }
        if (placement.term() != observedTerm) {
            observedTerm = placement.term();
            suspicionStartTick = NOT_SUSPECTING;
            failedTermCount += context.localNode().equals(placement.primary()) ? 1 : 0;
        }
    }

    private boolean isTakeoverUseful(Placement placement) {
        NodeId primary = placement.primary();
        if (primary != null
                && placement.inSync().contains(primary)
                && context.detector().isAlive(primary)) {
            return false;
        }
        // An isolated member could not commit, and would only depose a primary that can.
        long reachableCount = Placements.listInvolvedNodes(placement).stream()
                .filter(context.detector()::hasRepliedRecently)
                .filter(name -> primary == null || context.detector().hasAnsweredDuringSilence(name, primary))
                .count();
        return placement.term() == replica.getCopy().getTerm()
                && reachableCount >= Placements.getMinInSyncCount(placement);
    }

    private long computeDelayTicks(List<NodeId> liveMembers) {
        int rank = liveMembers.indexOf(context.localNode()) + (replica.getCopy().isDamaged() ? liveMembers.size() : 0);
        long backoff = (1L << Math.min(failedTermCount, MAX_BACKOFF_EXPONENT)) - 1;
        return RANK_DELAY_TICKS * (rank + backoff);
    }
}
