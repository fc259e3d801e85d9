package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRules;
import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.PlanRules;
import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.primary.StopResult;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.GroupRequest.Attempt;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.runtime.Failpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out takeovers, releases and stand-downs. {@link CustodyRules} decides whether they are allowed. */
public final class CustodyCommands {
    private record WaitingCaller(String requestId, Consumer<GroupReply> respond) {}

    /** {@code newestBranchId} is that of the peer branch when the peer was asked. */
    private record PeerCheck(
            @Nullable UUID newestBranchId,
            @Nullable UUID countedForkId,
            @Nullable Long grantedBytes) {}

    private final PrimaryContext context;
    private final ResyncSpace space;
    private final BranchBudget branchBudget;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final ReleaseCompletion releases;
    private final List<WaitingCaller> waitingCallers = new ArrayList<>();
    private boolean isStoppingForSeal;

    /** Set from the end of a stand-down's stop phase until its seal. */
    private @Nullable StopResult unstoppedServersAtSeal;

    public CustodyCommands(
            PrimaryContext context, GroupMirror mirror, ServerControl servers, BranchBudget branchBudget) {

        this.context = context;
        this.space = new ResyncSpace(context);
        this.branchBudget = branchBudget;
        this.mirror = mirror;
        this.servers = servers;
        this.releases = new ReleaseCompletion(context, mirror);
    }

    public void takeOver(GroupRequest.TakeOver request, Consumer<GroupReply> respond) {
        new TakeoverCommand(context, mirror, this).takeOver(request, respond);
    }

    public void release(GroupRequest.Release request, Consumer<GroupReply> respond) {
        AttemptRun run = createRun(request.attempt(), JobAction.RELEASE, respond);
        if (!isReleaseAllowed(run)) {
            return;
        }
        Consumer<StopResult> logRelease = unstoppedServers -> {
            if (!run.answerIfClosed() && !run.refuseIfPresent(servers.addStopEffects(run, checkRelease(run)), null)) {
                long epoch = getCustody().current().epoch();
                run.finish(
                        CommandResults.createRunning(
                                "released at epoch " + epoch + CommandResults.describeUnstopped(unstoppedServers),
                                epoch),
                        entry -> new GroupCommand.Release(entry, context.generateId()));
            }
        };
        if (request.attempt().dryRun()) {
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
                CommandResult failure = releases.predictFailure(report);
                if (failure == null) {
                    logRelease.accept(StopResult.CLEAN);
                } else {
                    run.finish(failure, GroupCommand.CloseAttempt::new);
                }
            });
        } else {
            context.publish(() -> servers.stopServers(run, logRelease));
        }
    }

    public void standDown(GroupRequest.StandDown request, Consumer<GroupReply> respond) {
        Failpoint.BEFORE_CHECK.notifyHandler(context.getGroupId());
        AttemptRun run = createRun(request.attempt(), JobAction.RESYNC, respond);
        if (!isStandDownAllowedLocally(run, request)) {
            return;
        }
        checkPeer(run, request, null, null);
    }

    /** {@code grantedBytes} is null until the members have said how much space they have. */
    private void checkPeer(
            AttemptRun run, GroupRequest.StandDown request, @Nullable UUID countedForkId, @Nullable Long grantedBytes) {
        branchBudget.recordStandDown();
        var check = new PeerCheck(context.getProposed().getBranch().findNewestId(), countedForkId, grantedBytes);
        mirror.awaitFreshReport(countedForkId, report -> handlePeerReport(run, request, report, check));
    }

    /** An answer that a snapshot of the branch has overtaken cannot list it, so the query is repeated. */
    private void handlePeerReport(
            AttemptRun run, GroupRequest.StandDown request, @Nullable PeerReport report, PeerCheck check) {
        PeerBranch branch = context.getProposed().getBranch();
        if (report != null
                && !Objects.equals(check.newestBranchId(), branch.findNewestId())
                && !branch.isListedIn(report.record().snapshotIds())) {
            checkPeer(run, request, check.countedForkId(), check.grantedBytes());
            return;
        }
        if (!isStandDownAllowedLocally(run, request)) {
            return;
        }
        if (report == null) {
            run.refuseIfPresent(context.getRules().refuseUnreachablePeer(), null);
        } else {
            decideStandDown(run, request, report, check);
        }
    }

    public void abortAttempt(GroupRequest.AbortAttempt request, Consumer<GroupReply> respond) {
        RequestTable requests = context.getProposed().getRequests();
        RequestTable.Entry entry = requests.findEntry(request.requestId());
        if (entry != null && entry.conflictsWith(request.action())) {
            CommandResult conflict = CommandResults.createConflict(
                    request.requestId(), getCustody().current().epoch());
            context.publish(() -> respond.accept(new GroupReply.Command(conflict)));
            return;
        }
        if (entry == null
                ? !requests.hasExpired(request.requestId(), request.requestRecordCount())
                : !entry.answersAttempt(request.attemptNumber())) {
            context.propose(new GroupCommand.CloseAttempt(new RequestTable.Entry(
                    request.requestId(),
                    entry == null ? null : entry.action(),
                    request.attemptNumber(),
                    "",
                    context.getLoop().getWallClockMillis(),
                    CommandResults.createInterrupted(
                            request.requestId(),
                            getCustody().current().epoch(),
                            context.getProposed().getServerStops()))));
        }
        answerFromTable(request.requestId(), respond);
    }

    /** Completes a stand-down whose point of no return has committed, in this term or an earlier one. */
    public void advance() {
        if (context.getCommitted().getCustody().demotion() != null
                && getCustody().demotion() != null
                && !isStoppingForSeal) {
            isStoppingForSeal = true;
            servers.stopServers(unstoppedServers -> {
                unstoppedServersAtSeal = unstoppedServers;
                sealWhenPeerKnows();
            });
        }
        space.advance();
        releases.advance();
        if (!waitingCallers.isEmpty()) {
            waitingCallers.removeIf(this::answerIfFinished);
        }
    }

    private boolean isReleaseAllowed(AttemptRun run) {
        return !run.answerIfClosed() && !run.refuseIfPresent(checkRelease(run), null);
    }

    private @Nullable Refusal checkRelease(AttemptRun run) {
        return new ChangeRules(context).checkOwnership(run.attempt().expectedEpoch());
    }

    private boolean isStandDownAllowedLocally(AttemptRun run, GroupRequest.StandDown request) {
        boolean reseedsSnapshot =
                request.reseed() && context.getProposed().getChain().getLayout() != null;
        PlanRules plan = findPlanRules(request);
        return !run.answerIfClosed()
                && (plan == null
                        || !run.refuseIfPresent(plan.checkLocal(getCustody().current()), null))
                && !run.refuseIfPresent(
                        context.getRules()
                                .checkStandDownLocally(
                                        getCustody(), run.attempt().expectedEpoch(), reseedsSnapshot),
                        null)
                && !run.refuseIfPresent(new ChangeRules(context).checkIndependence(), null)
                && !run.refuseIfPresent(new StateLimits(context).checkStandDown(), null);
    }

    private void decideStandDown(AttemptRun run, GroupRequest.StandDown request, PeerReport report, PeerCheck check) {
        if (check.grantedBytes() == null) {
            Failpoint.BEFORE_POINT_OF_NO_RETURN.notifyHandler(context.getGroupId());
        }
        CustodyRules rules = context.getRules();
        PlanRules plan = findPlanRules(request);
        PeerRecord peer =
                plan != null && run.attempt().dryRun() ? plan.assumeTakeover(report.record()) : report.record();
        // The peer's takeover ID is not recorded yet, because the plan's own takeover may still replace it.
        if (plan != null && run.refuseIfPresent(plan.checkPeer(peer), null)) {
            return;
        }
        UUID peerTakeoverId = peer.custody().takeoverId();
        if (run.refuseIfPresent(rules.checkPeerEpoch(peer, request.expectedPeerEpoch()), peerTakeoverId)) {
            return;
        }
        UUID forkSnapshotId = request.reseed()
                ? Snapshot.INITIAL.id()
                : peer.findFork(context.getProposed().getChain().listSnapshotIds());
        var size = ResyncSize.compute(context, report, forkSnapshotId, request.reseed());
        if (run.refuseIfPresent(
                rules.checkStandDownAgainstPeer(getCustody(), forkSnapshotId, peer, request.expectedPeerTakeoverId()),
                peerTakeoverId)) {
            return;
        }
        Refusal spaceRefusal = rules.checkSpace(
                size.requiredBytes(),
                check.grantedBytes() == null ? space.estimateUsableBytes(size) : check.grantedBytes());
        if (spaceRefusal != null && check.countedForkId() == null) {
            // The peer's estimate includes data that was overwritten or trimmed later.
            checkPeer(run, request, requireNonNull(forkSnapshotId), null);
            return;
        }
        if (run.refuseIfPresent(spaceRefusal, peerTakeoverId)) {
            return;
        }
        Attempt attempt = run.attempt();
        if (check.grantedBytes() == null && size.requiredBytes() > 0 && !attempt.dryRun()) {
            space.requestSpace(
                    size,
                    grantedBytes -> handlePeerReport(
                            run,
                            request,
                            report,
                            new PeerCheck(check.newestBranchId(), check.countedForkId(), grantedBytes)));
            return;
        }
        long epoch = getCustody().current().epoch();
        Demotion demotion = new Demotion(
                attempt.requestId(),
                attempt.operator(),
                peer.custody().epoch(),
                requireNonNull(forkSnapshotId),
                Names.formatBackupId(
                        context.getGroupName(),
                        epoch,
                        context.getLoop().getRandom().nextInt()),
                request.reseed());
        String message = "epoch %d yields to epoch %d %s"
                .formatted(
                        epoch,
                        demotion.peerEpoch(),
                        request.reseed() ? "for a full copy" : "at fork " + forkSnapshotId);
        CommandResult result = attempt.dryRun()
                ? new CommandResult(Outcome.DONE, null, message, demotion.peerEpoch(), peerTakeoverId, null)
                : new CommandResult(Outcome.RUNNING, null, message, epoch, peerTakeoverId, demotion.backupId());
        // A reseed adopts nothing. By the time of another answer, the peer may have mirrored and dropped the snapshot.
        if (request.reseed()
                && !attempt.dryRun()
                && context.getProposed().getBranch().isListedIn(peer.snapshotIds())) {
            context.propose(new GroupCommand.DiscardBranch());
        }
        run.finish(
                result,
                entry -> new GroupCommand.BeginStandDown(entry, demotion, size.deltaBytes(), size.adoptsBranch()));
    }

    /**
     * A reseed erases what the peer counts as mirrored. A peer that answers logs that first, so it no longer reports the group
     * as protected once the job is done. For one that does not, the backup stands in for the snapshot.
     */
    private void sealWhenPeerKnows() {
        Demotion demotion = requireNonNull(getCustody().demotion());
        if (!demotion.reseed()) {
            sealStandDown();
            return;
        }
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, _ -> {
            if (demotion.equals(getCustody().demotion())) {
                sealStandDown();
            }
        });
    }

    /** A forced takeover may end this wait, because it recovers everything that the seal erases from the backup. */
    boolean isSealAwaitingPeer() {
        return unstoppedServersAtSeal != null;
    }

    void sealStandDown() {
        Failpoint.BEFORE_SEAL.notifyHandler(context.getGroupId());
        // A resync can end with its seal, after which a running release could not tell it from a handover.
        releases.advance();
        StopResult unstoppedServers = requireNonNull(unstoppedServersAtSeal);
        unstoppedServersAtSeal = null;
        isStoppingForSeal = false;
        Demotion demotion = requireNonNull(getCustody().demotion());
        RequestTable.Entry begun =
                requireNonNull(context.getProposed().getRequests().findEntry(demotion.requestId()));
        CommandResult result = new CommandResult(
                Outcome.DONE,
                null,
                begun.result().message() + CommandResults.describeUnstopped(unstoppedServers),
                demotion.peerEpoch(),
                begun.result().peerTakeoverId(),
                demotion.backupId());
        RequestTable.Entry finished = begun.withResult(result, context.getLoop().getWallClockMillis());
        branchBudget.recordStandDown();
        mirror.getCopyQueue().deferNextOffer();
        UUID copyId = context.getProposed().usesSplitMirroring() ? context.generateId() : null;
        context.propose(
                new GroupCommand.Seal(finished, context.getRegions().localRegion(), copyId, true, true),
                SnapshotChain.ERASURE);
    }

    private @Nullable PlanRules findPlanRules(GroupRequest.StandDown request) {
        return request.planned() == null ? null : new PlanRules(context.getRules(), request.planned());
    }

    public AttemptRun createRun(Attempt attempt, JobAction action, Consumer<GroupReply> respond) {
        return new AttemptRun(context, attempt, action, respond, () -> answerFromTable(attempt.requestId(), respond));
    }

    private void answerFromTable(String requestId, Consumer<GroupReply> respond) {
        context.getLog().runAfterCommit(() -> {
            WaitingCaller caller = new WaitingCaller(requestId, respond);
            if (!answerIfFinished(caller)) {
                waitingCallers.add(caller);
            }
        });
    }

    private boolean answerIfFinished(WaitingCaller caller) {
        GroupState state = context.getCommitted();
        RequestTable.Entry entry = state.getRequests().findEntry(caller.requestId());
        if (entry == null) {
            caller.respond()
                    .accept(new GroupReply.Command(CommandResults.createExpired(
                            caller.requestId(), state.getCustody().current().epoch())));
            return true;
        }
        if (entry.result().outcome() == Outcome.RUNNING) {
            return false;
        }
        caller.respond().accept(new GroupReply.Command(entry.result()));
        return true;
    }

    private RegionCustody getCustody() {
        return context.getProposed().getCustody();
    }
}
