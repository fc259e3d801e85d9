package dev.custody.group.command;

import dev.custody.custody.RegionCustody;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.Reprotection;
import dev.custody.runtime.flow.RateEstimator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the priority of a resync, and reports its progress, on the losing side. */
public final class ResyncRequests {
    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final GroupMirror mirror;
    private final RateEstimator resyncDataBytes;

    /** The last resync after which this primary has seen the group protected. The job's log records it durably. */
    private @Nullable String protectedRequestId;

    /** The deltas after {@code protectionMillis} are no part of the resync. */
    private RateHistory historyAtProtection = RateHistory.EMPTY;

    private long protectionMillis;

    public ResyncRequests(
            PrimaryContext context, GroupMirror mirror, RateEstimator resyncDataBytes, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.mirror = mirror;
        this.resyncDataBytes = resyncDataBytes;
    }

    /** Notices protection that ends again before the job's next poll. Call it after each of the peer's reports too. */
    public void recordProtection() {
        String requestId = context.getCommitted().getResync().findRequestId();
        if (requestId != null && computeReprotection(requestId) == Reprotection.PROTECTED) {
            if (!requestId.equals(protectedRequestId)) {
                protectionMillis = context.getLoop().getMonotonicMillis();
                historyAtProtection = RateHistory.fromEstimator(resyncDataBytes, protectionMillis);
            }
            protectedRequestId = requestId;
        }
    }

    /** Also removes an ended resync's priority. */
    public void advance() {
        recordProtection();
        String requestId = context.getCommitted().getResync().findRequestId();
        GroupState state = context.getProposed();
        if (requestId != null
                && state.getResync().findPriority() != null
                && state.getResync().isLatest(requestId)
                && !isAwaitingProtection(requestId)) {
            context.propose(new GroupCommand.SetResyncPriority(requestId, null, Integer.MAX_VALUE));
        }
    }

    /** The survivor learns of the change from the next report, which its commit triggers. */
    public void setPriority(GroupRequest.PrioritizeResync request, Consumer<GroupReply> respond) {
        GroupState state = context.getProposed();
        RequestTable.Entry entry = state.getRequests().findEntry(request.requestId());
        // The group keeps one priority, which a job that has ended or has yet to begin must not take from a running
        // one.
        boolean isApplicable = state.getResync().isLatest(request.requestId())
                ? isAwaitingProtection(request.requestId())
                : !state.getCustody().isResyncing() && (entry == null || !entry.hasActed());
        if (isApplicable && !state.getResync().hasPriority(request.requestId(), request.version())) {
            context.propose(
                    new GroupCommand.SetResyncPriority(request.requestId(), request.priority(), request.version()));
        }
        context.publish(() -> respond.accept(new GroupReply.Acknowledged()));
    }

    public GroupReply.ResyncProgress describeProgress(GroupRequest.GetResyncProgress request) {
        GroupState state = context.getCommitted();
        long ceilingBytesPerSecond = transfers.getCeilingBytesPerSecond();
        if (!state.getResync().isLatest(request.requestId())) {
            return new GroupReply.ResyncProgress(
                    false,
                    false,
                    mirror.getPeerUnmirroredBytes(request.isReseed(), 0),
                    0,
                    RateHistory.EMPTY,
                    Arrivals.NONE,
                    ceilingBytesPerSecond,
                    computeReprotection(request.requestId()));
        }
        boolean isComplete = !state.getCustody().isResyncing();
        long receivedBytes = state.getResync().getReceivedBytes();
        long expectedBytes = mirror.getPeerUnmirroredBytes(
                request.isReseed(), state.getResync().getExpectedBytes());
        return new GroupReply.ResyncProgress(
                true,
                isComplete,
                isComplete ? receivedBytes : Math.max(receivedBytes, expectedBytes),
                receivedBytes,
                computeHistory(request.requestId()),
                mirror.getReceiver().describeArrivals(request.intervalMillis()),
                ceilingBytesPerSecond,
                computeReprotection(request.requestId()),
                request.includesBacklog() && isAwaitingProtection(request.requestId())
                        ? estimateBacklog(request.intervalMillis())
                        : null,
                request.includesBacklog() ? listNodes() : List.of());
    }

    private RateHistory computeHistory(String requestId) {
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (!requestId.equals(protectedRequestId)) {
            return RateHistory.fromEstimator(resyncDataBytes, nowMillis);
        }
        return nowMillis - protectionMillis > GroupRequest.GetResyncProgress.MAX_INTERVAL_MILLIS
                ? RateHistory.EMPTY
                : historyAtProtection.addSilence(nowMillis - protectionMillis);
    }

    /** Extrapolates the survivor's last report, and asks for a new one if that is older than half of {@code intervalMillis}. */
    private @Nullable DeltaBacklog estimateBacklog(long intervalMillis) {
        DeltaBacklog backlog = mirror.findPeerBacklog();
        var _ = mirror.getChannel().confirmContact(backlog == null ? 0 : intervalMillis / 2);
        long ageMillis = mirror.getChannel().measureReportAgeMillis();
        return backlog == null
                ? null
                : backlog.extrapolateBy(
                        ageMillis,
                        resyncDataBytes.countRecentBytes(context.getLoop().getMonotonicMillis(), ageMillis));
    }

    private List<String> listNodes() {
        return Stream.concat(
                        context.getLog().listEntryNodes().stream(),
                        mirror.getChannel().getPeerReplicaNodes().stream()
                                .limit(1)
                                .map(name -> "peer/" + name))
                .toList();
    }

    private boolean isAwaitingProtection(String latestRequestId) {
        RegionCustody custody = context.getProposed().getCustody();
        return custody.isResyncing()
                || (custody.current().isStandby() && computeReprotection(latestRequestId) != Reprotection.PROTECTED);
    }

    /** Only the survivor can judge protection, so this follows its last report. */
    private Reprotection computeReprotection(String requestId) {
        if (requestId.equals(protectedRequestId)) {
            return Reprotection.PROTECTED;
        }
        GroupState state = context.getCommitted();
        if (!state.getResync().isLatest(requestId)
                || !state.getCustody().current().isStandby()) {
            return Reprotection.SUPERSEDED;
        }
        GroupReply.PeerStatus peer = mirror.describePeer();
        if (peer == null || !peer.reachable()) {
            return Reprotection.PEER_UNREACHABLE;
        }
        // Until its seal, a reseeded standby is not at the fork, and the peer's last report still says protected.
        boolean isResyncing = state.getCustody().isResyncing();
        return switch (peer.protection()) {
            case PAUSED, STANDBY_FULL, SOURCE_DAMAGED, NO_COMMON_SNAPSHOT -> Reprotection.BLOCKED;
            case PROTECTED -> isResyncing ? Reprotection.RESYNCING : Reprotection.PROTECTED;
            default -> isResyncing ? Reprotection.RESYNCING : Reprotection.CATCHING_UP;
        };
    }
}
