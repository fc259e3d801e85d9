package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRules;
import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.PlanRules;
import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.GroupRequest.Attempt;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out takeovers, releases and stand-downs. {@link CustodyRules} decides whether they are allowed. */
final class CustodyCommands {
    /** A takeover only needs to know whether a peer that seemed reachable still is. */
    private static final Duration TAKEOVER_PROBE_TIMEOUT = Duration.ofSeconds(2);

    /** Long enough for connections to be re-established just after the link heals. */
    private static final Duration STAND_DOWN_CHECK_TIMEOUT = Duration.ofSeconds(4);

    private record WaitingCaller(String requestId, Consumer<GroupReply> respond) {}

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final List<WaitingCaller> waitingCallers = new ArrayList<>();
    private boolean isStoppingForSeal;
    private boolean hasReservation;

    CustodyCommands(PrimaryContext context, GroupMirror mirror, ServerControl servers) {
        this.context = context;
        this.mirror = mirror;
        this.servers = servers;
    }

    void takeOver(GroupRequest.TakeOver request, Consumer<GroupReply> respond) {
        AttemptRun run = createRun(request.attempt(), JobAction.TAKEOVER, respond);
        if (run.answerIfClosed() || run.refuseIfPresent(new ChangeRules(context).checkNotDrill(), null)) {
            return;
        }
        if (request.planned() != null) {
            takeOverAsPlanned(run, new PlanRules(context.getRules(), request.planned()));
        } else if (getCustody().current().isStandby() && !request.force() && mirror.isLinkUp()) {
            mirror.readFreshReport(TAKEOVER_PROBE_TIMEOUT, report -> {
                if (!run.answerIfClosed()) {
                    decideTakeover(run, report == null ? null : report.record(), false);
                }
            });
        } else {
            decideTakeover(run, null, request.force());
        }
    }

    void release(GroupRequest.Release request, Consumer<GroupReply> respond) {
        AttemptRun run = createRun(request.attempt(), JobAction.RELEASE, respond);
        if (!isReleaseAllowed(run)) {
            return;
        }
        Consumer<List<String>> logRelease = unstoppedServers -> {
            if (isReleaseAllowed(run)) {
                long epoch = getCustody().current().epoch();
                run.finish(
                        CommandResults.createDone(
                                "released at epoch " + epoch + CommandResults.describeUnstopped(unstoppedServers),
                                epoch),
                        entry -> new GroupCommand.Release(entry, context.generateId()));
            }
        };
        if (request.attempt().dryRun()) {
            logRelease.accept(List.of());
        } else {
            context.publish(() -> servers.stopServers(logRelease));
        }
    }

    void standDown(GroupRequest.StandDown request, Consumer<GroupReply> respond) {
        AttemptRun run = createRun(request.attempt(), JobAction.RESYNC, respond);
        if (!isStandDownAllowedLocally(run, request)) {
            return;
        }
        mirror.readFreshReport(STAND_DOWN_CHECK_TIMEOUT, report -> {
            if (!isStandDownAllowedLocally(run, request)) {
                return;
            }
            if (report == null) {
                run.refuseIfPresent(context.getRules().refuseUnreachablePeer(), null);
            } else {
                decideStandDown(run, request, report);
            }
        });
    }

    void abortAttempt(GroupRequest.AbortAttempt request, Consumer<GroupReply> respond) {
        RequestTable requests = context.getProposed().getRequests();
        RequestTable.Entry entry = requests.findEntry(request.requestId());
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
                            request.requestId(), getCustody().current().epoch()))));
        }
        answerFromTable(request.requestId(), respond);
    }

    /** Completes a stand-down whose point of no return has committed, in this term or an earlier one. */
    void advance() {
        if (context.getCommitted().getCustody().demotion() != null
                && getCustody().demotion() != null
                && !isStoppingForSeal) {
            isStoppingForSeal = true;
            servers.stopServers(this::sealWhenPeerKnows);
        }
        if (hasReservation && getCustody().demotion() == null && !getCustody().atFork()) {
            hasReservation = false;
            context.getShard().reservations().releaseSpace(context.getGroupId());
        }
        if (!waitingCallers.isEmpty()) {
            waitingCallers.removeIf(this::answerIfFinished);
        }
    }

    private void takeOverAsPlanned(AttemptRun run, PlanRules plan) {
        mirror.readFreshReport(STAND_DOWN_CHECK_TIMEOUT, report -> {
            if (!run.answerIfClosed()
                    && !run.refuseIfPresent(plan.checkLocal(getCustody().current()), null)
                    && !run.refuseIfPresent(plan.checkPeer(report == null ? null : report.record()), null)) {
                decideTakeover(run, null, false);
            }
        });
    }

    private void decideTakeover(AttemptRun run, @Nullable PeerRecord reachablePeer, boolean force) {
        RegionCustody custody = getCustody();
        Snapshot newest = context.getProposed().getChain().getNewest().snapshot();
        Refusal refusal = context.getRules()
                .checkTakeover(custody, run.attempt().expectedEpoch(), !newest.isInitial(), reachablePeer, force);
        if (run.refuseIfPresent(refusal, null)) {
            return;
        }
        long epoch = custody.computeNextEpoch(context.getRegions().issuesOddEpochs());
        String message = "active at epoch " + epoch;
        if (custody.holdsFinalSnapshot(newest.id())) {
            message += ", recovered from the final snapshot of the release, which holds every write";
        } else if (custody.current().isStandby()) {
            long ageMillis = Math.max(0, context.getLoop().getWallClockMillis() - newest.timeMillis());
            message +=
                    String.format(Locale.ROOT, ", recovered from a snapshot taken %.1f s earlier", ageMillis / 1000.0);
        }
        run.finish(
                CommandResults.createDone(message, epoch),
                entry -> new GroupCommand.TakeOver(entry, context.generateId()));
    }

    private boolean isReleaseAllowed(AttemptRun run) {
        return !run.answerIfClosed()
                && !run.refuseIfPresent(
                        new ChangeRules(context).checkOwnership(run.attempt().expectedEpoch()), null);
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
                && !run.refuseIfPresent(new ChangeRules(context).checkIndependence(), null);
    }

    private void decideStandDown(AttemptRun run, GroupRequest.StandDown request, PeerReport report) {
        CustodyRules rules = context.getRules();
        PlanRules plan = findPlanRules(request);
        PeerRecord peer =
                plan != null && run.attempt().dryRun() ? plan.assumeTakeover(report.record()) : report.record();
        // The peer's takeover ID is not recorded yet, because the plan's own takeover may still replace it.
        if (plan != null && run.refuseIfPresent(plan.checkPeer(peer), null)) {
            return;
        }
        UUID peerTakeoverId = peer.custody().takeoverId();
        UUID forkSnapshotId = request.reseed()
                ? Snapshot.INITIAL.id()
                : peer.findFork(context.getProposed().getChain().listSnapshotIds());
        long requiredBytes = request.reseed() ? report.storedBytes() : report.unmirroredBytes();
        if (run.refuseIfPresent(
                        rules.checkStandDownAgainstPeer(
                                getCustody(), forkSnapshotId, peer, request.expectedPeerTakeoverId()),
                        peerTakeoverId)
                || run.refuseIfPresent(rules.checkSpace(requiredBytes, countUnreservedBytes()), peerTakeoverId)) {
            return;
        }
        Attempt attempt = run.attempt();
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
        if (!attempt.dryRun()) {
            hasReservation = true;
            context.getShard().reservations().reserveSpace(context.getGroupId(), requiredBytes);
        }
        run.finish(result, entry -> new GroupCommand.BeginStandDown(entry, demotion));
    }

    /**
     * A reseed erases what the peer counts as mirrored. The peer must log that first, or it would understate its lag
     * for as long as a link cut lasted. It answers a query only after logging the report that the query carries.
     */
    private void sealWhenPeerKnows(List<String> unstoppedServers) {
        if (!requireNonNull(getCustody().demotion()).reseed()) {
            seal(unstoppedServers);
            return;
        }
        mirror.readFreshReport(STAND_DOWN_CHECK_TIMEOUT, report -> {
            if (report == null) {
                sealWhenPeerKnows(unstoppedServers);
            } else {
                seal(unstoppedServers);
            }
        });
    }

    private void seal(List<String> unstoppedServers) {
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
        context.propose(new GroupCommand.Seal(finished, context.getRegions().localRegion()), SnapshotChain.ERASURE);
    }

    private @Nullable PlanRules findPlanRules(GroupRequest.StandDown request) {
        return request.planned() == null ? null : new PlanRules(context.getRules(), request.planned());
    }

    private long countUnreservedBytes() {
        return Math.max(
                0,
                context.getLog().getAvailableBytes()
                        - context.getShard().reservations().getTotalBytes());
    }

    AttemptRun createRun(Attempt attempt, JobAction action, Consumer<GroupReply> respond) {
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
        // A release waits for its final snapshot to be mirrored, so that a takeover that follows it loses nothing.
        boolean isRelease = entry.action() == JobAction.RELEASE || entry.action() == JobAction.DELETE_GROUP;
        if (entry.result().outcome() == Outcome.RUNNING
                || (isRelease && entry.hasActed() && mirror.isSendingFinalSnapshot())) {
            return false;
        }
        caller.respond().accept(new GroupReply.Command(entry.result()));
        return true;
    }

    private RegionCustody getCustody() {
        return context.getProposed().getCustody();
    }
}
