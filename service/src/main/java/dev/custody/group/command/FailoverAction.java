package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.PeerReport;
import dev.custody.model.FeatureLevels;
import dev.custody.model.FencedHostText;
import dev.custody.model.NameLists;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The active side of a planned failover. Its point of no return is a release that asks the peer to take over, which
 * {@link FailoverTarget} then does unaided. {@link ReleaseCompletion} ends the request. {@code force} ignores the clients that could write stale data in the peer region.
 */
record FailoverAction(PrimaryContext context, GroupMirror mirror, ServerControl servers, boolean force)
        implements GroupAction {
    /** The servers are down while the backlog crosses the link, so a long RPO does not raise this limit. */
    private static final long MAX_AGE_MILLIS = 30_000;

    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return Refusal.findFirst(() -> rules.checkOwnership(expectedEpoch), rules::checkNotFlagged);
    }

    @Override
    public void execute(AttemptRun run) {
        List<UUID> snapshotIdsAtQuery = context.getProposed().getChain().listSnapshotIds();
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (!run.isAllowed(
                    () -> checkPeer(report != null),
                    this::checkBacklog,
                    () -> checkDeltaBase(requireNonNull(report), snapshotIdsAtQuery),
                    () -> checkPeerHosts(requireNonNull(report)),
                    () -> force ? null : checkPeerClients(requireNonNull(report)))) {
                return;
            }
            if (run.attempt().dryRun()) {
                run.finishAsDone(
                        "would fail over to " + context.getRegions().peerRegion() + describeFencedHosts(run),
                        GroupCommand.CloseAttempt::new);
            } else {
                servers.runAfterStop(run, stop -> logRelease(stop, requireNonNull(report)));
            }
        });
    }

    /** A refusal now restarts the servers, which is better than a release that the peer cannot follow. A spec may have been applied during the stop. */
    private void logRelease(ServerControl.Stop stop, PeerReport report) {
        AttemptRun run = stop.run();
        if (!run.isAllowed(() -> checkPeer(mirror.isPeerReachable()), () -> checkPeerHosts(report))) {
            return;
        }
        run.finish(
                CommandResults.createRunning(
                                describeFencedHosts(run) + CommandResults.describeUnstopped(stop.result()),
                                run.getEpoch())
                        .withDowntime(stop.durationMillis()),
                entry -> new GroupCommand.Release(
                        entry,
                        context.generateId(),
                        RecoveryTimeline.createForRelease(
                                entry.requestId(),
                                run.attempt().jobDependencies(),
                                entry.timeMillis() - stop.durationMillis(),
                                entry.timeMillis())));
    }

    /** Returns a clause that names the hosts whose fences the peer inherits, or an empty string. Before the failover, a local clear prevents that. */
    private String describeFencedHosts(AttemptRun run) {
        List<String> hosts = mirror.listStaleClientHosts();
        if (hosts.isEmpty() || !context.hasFeatureLevel(FeatureLevels.SECOND)) {
            return "";
        }
        String remedy = run.attempt().dryRun()
                ? "Next, before the failover: stop the clients that custody attachment list {group} names, and run custody attachment clear {group} --region {local}"
                : "Next: stop those clients, and run custody attachment clear {group} --region {peer}";
        return context.getRules()
                .formatMessage(
                        "; %s%s. {local} has a stale or fenced client of each, so {peer} refuses all their writes to {group}/DISK without @EPOCH. %s"
                                .formatted(FencedHostText.PREFIX, NameLists.abbreviateNames(hosts), remedy));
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

    private Refusal refuse(RefusalReason reason, String template) {
        return context.getRules().refuse(reason, template);
    }
}
