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
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.primary.StopResult;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.GroupRequest.Attempt;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.PeerBranch;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.CommandResult;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.runtime.Failpoint;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Carries out resyncs and reseeds. {@link CustodyRules} decides whether they are allowed. */
final class StandDowns {
    /** A report that takes longer makes the peer's takeover seem later, which can only refuse a resync. */
    private static final long MAX_REPORT_DELAY_MILLIS = 1_000;

    /** {@code newestBranchId} is that of the peer branch when the peer was asked. */
    private record PeerCheck(
            @Nullable UUID newestBranchId,
            @Nullable UUID countedForkId,
            @Nullable Long grantedBytes) {}

    private final ResyncSpace space;
    private final PrimaryContext context;
    private final BranchBudget branchBudget;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final ReleaseCompletion releases;
    private boolean isStoppingForSeal;

    /** Set from the end of a stand-down's stop phase until its seal. */
    private @Nullable StopResult unstoppedServersAtSeal;

    /** A takeover of the peer, and the number of request records when this primary first read it. */
    private record SeenTakeover(UUID takeoverId, long requestRecordCount) {}

    private @Nullable SeenTakeover seenTakeover;

    StandDowns(
            PrimaryContext context,
            GroupMirror mirror,
            ServerControl servers,
            BranchBudget branchBudget,
            ReleaseCompletion releases) {
        this.context = context;
        this.space = new ResyncSpace(context);
        this.branchBudget = branchBudget;
        this.mirror = mirror;
        this.servers = servers;
        this.releases = releases;
    }

    /** Takes a stand-down to its point of no return. */
    final class StandDownAction implements GroupAction {
        private final GroupRequest.StandDown request;

        /** The earliest time, by this node's clock, at which the peer is assumed to have made its latest report. */
        private long reportTimeMillis;

        private boolean hasRepeatedQuery;

        StandDownAction(GroupRequest.StandDown request) {
            this.request = request;
        }

        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            boolean reseedsSnapshot =
                    request.reseed() && context.getProposed().getChain().getLayout() != null;
            PlanRules plan = findPlanRules();
            return Refusal.findFirst(
                    () -> plan == null ? null : plan.checkLocal(getCustody().current()),
                    () -> context.getRules().checkStandDownLocally(getCustody(), expectedEpoch, reseedsSnapshot),
                    rules::checkIndependence,
                    new StateLimits(context)::checkStandDown);
        }

        @Override
        public void execute(AttemptRun run) {
            checkPeer(run, null, null);
        }

        /** {@code grantedBytes} is null until the members have said how much space they have. */
        private void checkPeer(AttemptRun run, @Nullable UUID countedForkId, @Nullable Long grantedBytes) {
            branchBudget.recordStandDown();
            var check = new PeerCheck(context.getProposed().getBranch().findNewestId(), countedForkId, grantedBytes);
            long queryMillis = context.getLoop().getWallClockMillis();
            mirror.awaitFreshReport(countedForkId, report -> {
                reportTimeMillis =
                        Math.max(queryMillis, context.getLoop().getWallClockMillis() - MAX_REPORT_DELAY_MILLIS);
                handlePeerReport(run, report, check);
            });
        }

        /** An answer that a snapshot of the branch has overtaken cannot list it, so the query is repeated. */
        private void handlePeerReport(AttemptRun run, @Nullable PeerReport report, PeerCheck check) {
            PeerBranch branch = context.getProposed().getBranch();
            if (report != null
                    && !Objects.equals(check.newestBranchId(), branch.findNewestId())
                    && !branch.isListedIn(report.record().snapshotIds())) {
                checkPeer(run, check.countedForkId(), check.grantedBytes());
                return;
            }
            if (!run.isAllowed()) {
                return;
            }
            if (report == null) {
                run.refuseIfPresent(context.getRules().refuseUnreachablePeer());
            } else {
                decideStandDown(run, report, check);
            }
        }

        private void decideStandDown(AttemptRun run, PeerReport report, PeerCheck check) {
            if (check.grantedBytes() == null) {
                Failpoint.BEFORE_POINT_OF_NO_RETURN.notifyHandler(context.getGroupId());
            }
            CustodyRules rules = context.getRules();
            PlanRules plan = findPlanRules();
            PeerRecord peer =
                    plan != null && run.attempt().dryRun() ? plan.assumeTakeover(report.record()) : report.record();
            // The peer's takeover ID is not recorded yet, because the plan's own takeover may still replace it.
            if (plan != null && run.refuseIfPresent(plan.checkPeer(peer))) {
                return;
            }
            UUID peerTakeoverId = peer.custody().takeoverId();
            if (run.refuseIfPresent(rules.checkPeerEpoch(peer, request.expectedPeerEpoch()), peerTakeoverId)) {
                return;
            }
            boolean mayBeLater = plan == null && !wasSeenBeforeSubmission(peerTakeoverId);
            boolean isLaterCustody = mayBeLater && isActiveSinceSubmission(report, reportTimeMillis);
            if (mayBeLater
                    && !isLaterCustody
                    && !hasRepeatedQuery
                    && isActiveSinceSubmission(report, context.getLoop().getWallClockMillis())) {
                // The query may have waited for the link. A second one dates the report to within a round trip.
                hasRepeatedQuery = true;
                checkPeer(run, check.countedForkId(), check.grantedBytes());
                return;
            }
            if (isLaterCustody) {
                run.refuseIfPresent(rules.refuseLaterTakeover(peer), peerTakeoverId);
                return;
            }
            UUID forkSnapshotId = request.reseed()
                    ? Snapshot.INITIAL.id()
                    : peer.findFork(context.getProposed().getChain().listSnapshotIds());
            var size = ResyncSize.compute(context, report, forkSnapshotId, request.reseed());
            if (run.refuseIfPresent(
                    rules.checkStandDownAgainstPeer(
                            getCustody(), forkSnapshotId, peer, request.expectedPeerTakeoverId()),
                    peerTakeoverId)) {
                return;
            }
            Refusal spaceRefusal = rules.checkSpace(
                    size.requiredBytes(),
                    check.grantedBytes() == null ? space.estimateUsableBytes(size) : check.grantedBytes());
            if (spaceRefusal != null && check.countedForkId() == null) {
                // The peer's estimate includes data that was overwritten or trimmed later.
                checkPeer(run, requireNonNull(forkSnapshotId), null);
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
                                report,
                                new PeerCheck(check.newestBranchId(), check.countedForkId(), grantedBytes)));
                return;
            }
            long epoch = getCustody().current().epoch();
            int suffix = context.getLoop().getRandom().nextInt();
            String backupId = Names.formatBackupId(context.getGroupName(), epoch, suffix);
            long peerEpoch = peer.custody().epoch();
            UUID forkId = requireNonNull(forkSnapshotId);
            var demotion = new Demotion(
                    attempt.requestId(), attempt.operator(), peerEpoch, forkId, backupId, request.reseed());
            String extent = request.reseed() ? "for a full copy" : "at fork " + forkId;
            String message = "epoch %d yields to epoch %d %s".formatted(epoch, peerEpoch, extent);
            CommandResult result = attempt.dryRun()
                    ? new CommandResult(Outcome.DONE, null, message, peerEpoch, peerTakeoverId, null)
                    : new CommandResult(Outcome.RUNNING, null, message, epoch, peerTakeoverId, backupId);
            // A reseed adopts nothing. By the time of another answer, the peer may have mirrored and dropped the
            // snapshot.
            if (request.reseed()
                    && !attempt.dryRun()
                    && context.getProposed().getBranch().isListedIn(peer.snapshotIds())) {
                context.propose(new GroupCommand.DiscardBranch());
            }
            run.finish(
                    result,
                    entry -> new GroupCommand.BeginStandDown(entry, demotion, size.deltaBytes(), size.adoptsBranch()));
        }

        /** Reads no clock, so a clock that has stepped cannot refuse one new request after another. */
        private boolean wasSeenBeforeSubmission(UUID peerTakeoverId) {
            if (seenTakeover == null || !seenTakeover.takeoverId().equals(peerTakeoverId)) {
                seenTakeover = new SeenTakeover(
                        peerTakeoverId, context.getProposed().getRequests().getRecordCount());
            }
            return seenTakeover.requestRecordCount() < request.submitRecordCount();
        }

        /** A job that was submitted during a cut has recorded no custody of the peer. Each age comes from one region's clocks. */
        private boolean isActiveSinceSubmission(PeerReport report, long answerMillis) {
            Long custodyAgeMillis = report.custodyAgeMillis();
            return request.expectedPeerEpoch() == null
                    && request.expectedPeerTakeoverId() == null
                    && request.submitTimeMillis() != 0
                    && report.record().custody().isActive()
                    && report.record().custody().epoch() > request.attempt().expectedEpoch()
                    && custodyAgeMillis != null
                    && answerMillis - custodyAgeMillis > request.submitTimeMillis();
        }

        private @Nullable PlanRules findPlanRules() {
            return request.planned() == null ? null : new PlanRules(context.getRules(), request.planned());
        }
    }

    /** Completes a stand-down whose point of no return has committed, in this term or an earlier one. */
    void advance() {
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
        String message = begun.result().message() + CommandResults.describeUnstopped(unstoppedServers);
        var result = new CommandResult(
                Outcome.DONE,
                null,
                message,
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

    private RegionCustody getCustody() {
        return context.getProposed().getCustody();
    }
}
