package dev.custody.group;

import dev.custody.custody.RegionCustody;
import dev.custody.mirror.link.RateHistory;
import dev.custody.mirror.link.SlidingSum;
import java.util.function.Consumer;

/** Changes the priority of a resync, and reports its progress, on the losing side. */
record ResyncRequests(PrimaryContext context, GroupMirror mirror, SlidingSum resyncDataBytes) {
    /** The survivor learns of the change from the next report, which its commit triggers. */
    void setPriority(GroupRequest.PrioritizeResync request, Consumer<GroupReply> respond) {
        GroupState state = context.getProposed();
        RequestTable.Entry entry = state.getRequests().findEntry(request.requestId());
        // The group keeps one priority, which a job that has ended or has yet to begin must not take from a running
        // one.
        boolean isApplicable = isResyncing(state)
                ? state.getResync().isLatest(request.requestId())
                : entry == null || !entry.hasActed();
        if (isApplicable && !state.getResync().hasPriority(request.requestId(), request.version())) {
            context.propose(
                    new GroupCommand.SetResyncPriority(request.requestId(), request.priority(), request.version()));
        }
        context.publish(() -> respond.accept(new GroupReply.Acknowledged()));
    }

    GroupReply.ResyncProgress describeProgress(GroupRequest.GetResyncProgress request) {
        GroupState state = context.getCommitted();
        long ceilingBytesPerSecond = context.getShard().transfers().getCeilingBytesPerSecond();
        int peerNodeCount =
                context.getShard().context().linkNetwork().listNodes().size();
        if (!state.getResync().isLatest(request.requestId())) {
            return new GroupReply.ResyncProgress(
                    false,
                    false,
                    mirror.getPeerUnmirroredBytes(),
                    0,
                    RateHistory.EMPTY,
                    0,
                    ceilingBytesPerSecond,
                    peerNodeCount);
        }
        boolean isComplete = !isResyncing(state);
        long receivedBytes = state.getResync().getReceivedBytes();
        return new GroupReply.ResyncProgress(
                true,
                isComplete,
                isComplete ? receivedBytes : Math.max(receivedBytes, mirror.getPeerUnmirroredBytes()),
                receivedBytes,
                resyncDataBytes.computeHistory(context.getLoop().getMonotonicMillis()),
                mirror.getReceiver().countResyncLinkBytes(request.intervalMillis()),
                ceilingBytesPerSecond,
                peerNodeCount);
    }

    static boolean isResyncing(GroupState state) {
        RegionCustody custody = state.getCustody();
        return custody.demotion() != null || custody.atFork();
    }
}
