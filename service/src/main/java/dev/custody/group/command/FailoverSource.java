package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StopResult;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerReport;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The active side of a planned failover. Its point of no return is a release that asks the peer to take over, which
 * {@link FailoverTarget} then does unaided. The request stays running until this region has become the standby.
 */
public final class FailoverSource {
    /** The servers are down while the backlog crosses the link, so a long RPO does not raise this limit. */
    private static final long MAX_AGE_MILLIS = 30_000;

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private @Nullable String runningRequestId;

    public FailoverSource(PrimaryContext context, GroupMirror mirror, ServerControl servers) {
        this.context = context;
        this.mirror = mirror;
        this.servers = servers;
        this.runningRequestId = context.getProposed().getRequests().findRunningRequestId(JobAction.FAILOVER);
    }

    /** {@code force} ignores the clients that could write stale data in the peer region. */
    public void startFailover(AttemptRun run, boolean force) {
        if (!isOwner(run)) {
            return;
        }
        List<UUID> snapshotIdsAtQuery = context.getProposed().getChain().listSnapshotIds();
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (!isOwner(run)
                    || run.refuseIfPresent(checkPeer(report != null), null)
                    || run.refuseIfPresent(checkBacklog(), null)
                    || run.refuseIfPresent(checkDeltaBase(requireNonNull(report), snapshotIdsAtQuery), null)
                    || run.refuseIfPresent(checkPeerHosts(requireNonNull(report)), null)
                    || run.refuseIfPresent(force ? null : checkPeerClients(requireNonNull(report)), null)) {
                return;
            }
            if (run.attempt().dryRun()) {
                run.finish(
                        CommandResults.createDone(
                                "would fail over to " + context.getRegions().peerRegion(), getEpoch()),
                        GroupCommand.CloseAttempt::new);
            } else {
                context.publish(() -> stopServers(run, requireNonNull(report)));
            }
        });
    }

    /** Logs the result of a running failover once custody has settled, in whichever way. */
    public void advance() {
        RegionCustody custody = context.getProposed().getCustody();
        if (runningRequestId == null || (custody.current().isReleased() && !custody.splitBrainRisk())) {
            return;
        }
        RequestTable.Entry entry =
                requireNonNull(context.getProposed().getRequests().findEntry(runningRequestId));
        runningRequestId = null;
        long nowMillis = context.getLoop().getWallClockMillis();
        CommandResult result = custody.current().isStandby() && !custody.atFork()
                ? describeHandover(entry, nowMillis)
                : describeAbandonment(custody);
        context.propose(new GroupCommand.CloseAttempt(entry.withResult(result, nowMillis)));
    }

    private void stopServers(AttemptRun run, PeerReport report) {
        long startMillis = context.getLoop().getMonotonicMillis();
        servers.stopServers(run, unstoppedServers -> {
            // A refusal now restarts the servers, which is better than a release that the peer cannot follow.
            Refusal refusal = new ChangeRules(context)
                    .checkUnflaggedOwnership(run.attempt().expectedEpoch());
            if (refusal == null) {
                refusal = checkPeer(mirror.isPeerReachable());
            }
            if (refusal == null) {
                // A spec may have been applied during the stop.
                refusal = checkPeerHosts(report);
            }
            if (!run.answerIfClosed() && !run.refuseIfPresent(servers.addStopEffects(run, refusal), null)) {
                logRelease(run, unstoppedServers, context.getLoop().getMonotonicMillis() - startMillis);
            }
        });
    }

    private void logRelease(AttemptRun run, StopResult unstoppedServers, long stopMillis) {
        runningRequestId = run.attempt().requestId();
        run.finish(
                CommandResults.createRunning(CommandResults.describeUnstopped(unstoppedServers), getEpoch())
                        .withDowntime(stopMillis),
                entry -> new GroupCommand.Release(
                        entry,
                        context.generateId(),
                        RecoveryTimeline.createForRelease(
                                entry.requestId(),
                                run.attempt().jobDependencies(),
                                entry.timeMillis() - stopMillis,
                                entry.timeMillis())));
    }

    private boolean isOwner(AttemptRun run) {
        ChangeRules rules = new ChangeRules(context);
        return !run.answerIfClosed()
                && !run.refuseIfPresent(
                        rules.checkUnflaggedOwnership(run.attempt().expectedEpoch()), null);
    }

    private @Nullable Refusal checkPeer(boolean isReachable) {
        if (!isReachable) {
            return refuse(
                    RefusalReason.PEER_UNREACHABLE,
                    "{peer} did not answer, so {local} stays active. Next: restore the link and repeat this command");
        }
        return context.getProposed().isMirrorSuspended()
                ? refuse(RefusalReason.NOT_PROTECTED, "mirroring is paused. Next: custody mirror resume {group}")
                : null;
    }

    private @Nullable Refusal checkPeerClients(PeerReport report) {
        return report.unguardedWriters().isEmpty()
                ? null
                : UnmanagedClientCheck.refuseUnguardedWriters(
                        context, String.join(", ", report.unguardedWriters()), "{peer}");
    }

    private @Nullable Refusal checkPeerHosts(PeerReport report) {
        if (report.hosts() == null) {
            return refuse(
                    RefusalReason.NOT_PROTECTED,
                    "{peer} is not the standby of {local}. Next: custody group show {group}");
        }
        return new ServerCheck(report.hosts())
                .checkFailoverTarget(
                        requireNonNull(context.getProposed().getChain().getLayout())
                                .spec());
    }

    private @Nullable Refusal checkBacklog() {
        Protection protection = mirror.computeDeliveryState();
        long ageMillis = mirror.measureAgeMillis();
        if (protection == Protection.PROTECTED && ageMillis <= MAX_AGE_MILLIS) {
            return null;
        }
        String cause = protection == Protection.PROTECTED
                ? "{peer} is %d s behind, above the limit of %d s".formatted(ageMillis / 1000, MAX_AGE_MILLIS / 1000)
                : "the group's protection is " + protection.name().toLowerCase(Locale.ROOT);
        return refuse(
                RefusalReason.NOT_PROTECTED,
                cause + ". Next: custody group wait {group} --for protected, then repeat this command");
    }

    /** The protection comes from the logged record of the peer, which can predate a restore of either region from old media. */
    private @Nullable Refusal checkDeltaBase(PeerReport report, List<UUID> snapshotIdsAtQuery) {
        UUID baseId = report.record().findDeltaBaseId();
        return context.getProposed().getChain().findSnapshot(baseId) != null
                        || (baseId != null && snapshotIdsAtQuery.contains(baseId))
                ? null
                : refuse(
                        RefusalReason.NOT_PROTECTED,
                        "the snapshot that {peer} holds is not in the history of {local}. Next: custody group show {group}");
    }

    /** The running entry holds the time that the servers took to stop, and names those that did not. */
    private CommandResult describeHandover(RequestTable.Entry running, long nowMillis) {
        long downtimeMillis =
                requireNonNull(running.result().downtimeMillis()) + Math.max(0, nowMillis - running.timeMillis());
        String message = "active in %s at epoch %d with every write%s"
                .formatted(
                        context.getRegions().peerRegion(),
                        getEpoch(),
                        running.result().message());
        return CommandResults.createDone(message, getEpoch()).withDowntime(downtimeMillis);
    }

    private CommandResult describeAbandonment(RegionCustody custody) {
        String cause = custody.current().isActive()
                ? context.getRegions().localRegion() + " took custody back"
                : context.getRegions().peerRegion() + " took over without the final snapshot";
        String message = "%s before the failover had finished; no data was discarded. Next: custody group show %s"
                .formatted(cause, context.getGroupName());
        return new CommandResult(Outcome.FAILED, null, message, getEpoch(), null, null);
    }

    private Refusal refuse(RefusalReason reason, String template) {
        return context.getRules().refuse(reason, template);
    }

    private long getEpoch() {
        return context.getProposed().getCustody().current().epoch();
    }
}
