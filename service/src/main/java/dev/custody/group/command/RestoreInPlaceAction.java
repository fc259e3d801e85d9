package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.primary.StopResult;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerReport;
import dev.custody.model.CommandResult;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RestoreChanges;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an active group's disks and servers with those of {@code backup}. The rest of the spec stays.
 *
 * @param force ignores unmanaged clients
 * @param isPeerOptional whether the restore proceeds if the peer does not answer at its start
 * @param initialPeerEpoch that of the peer's last record when the attempt began
 */
record RestoreInPlaceAction(
        PrimaryContext context,
        GroupMirror mirror,
        ServerControl servers,
        UnmanagedClientCheck clientCheck,
        StoredBackup backup,
        boolean force,
        boolean isPeerOptional,
        long initialPeerEpoch,
        RestoreConfirmation confirmation)
        implements GroupAction {
    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        // A new epoch would make this side the survivor of a split that began during the attempt.
        RegionCustody custody = context.getProposed().getCustody();
        return Refusal.findFirst(
                () -> custody.isSplit() && custody.getPeerEpoch() > initialPeerEpoch ? rules.checkNotFlagged() : null,
                () -> rules.checkBackupExists(
                        Names.removeForkSuffix(backup.label().id())),
                () -> rules.checkBackupHasDisks(backup),
                () -> rules.checkOwnership(expectedEpoch),
                new StateLimits(context)::checkNewBackup,
                () -> new ServerCheck(servers.describeHosts())
                        .checkAppliedSpec(placeServers(null).computeSpec(), null));
    }

    private RestoredHosts placeServers(@Nullable PeerReport report) {
        Layout layout = requireNonNull(context.getProposed().getChain().getLayout(), "an active group has a spec");
        return new RestoredHosts(
                servers.describeHosts(),
                context.getRegions().peerRegion(),
                report == null ? null : report.hosts(),
                layout.spec(),
                backup.layout().spec());
    }

    /** The first checks of the peer and the clients avoid stopping the servers for a restore that will be refused. */
    @Override
    public void execute(AttemptRun run) {
        Consumer<@Nullable PeerReport> handleReport = report -> {
            if (run.isAllowed(() -> report == null && isPeerOptional ? null : checkPeer(report))) {
                clientCheck.runWithoutClients(run, force, () -> stopServers(run, report));
            }
        };
        if (!isPeerOptional) {
            mirror.awaitFreshReport(null, handleReport);
        } else if (mirror.mayLinkBeUp()) {
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, handleReport);
        } else {
            handleReport.accept(null);
        }
    }

    /** The confirmation is checked last, so that a restore that was shown as refused is refused for the same reason. */
    private void stopServers(AttemptRun run, @Nullable PeerReport firstReport) {
        if (run.isAllowed(() -> confirmation.checkRestore(context, backup))) {
            servers.runAfterStop(run, stop -> checkAfterStop(stop, firstReport));
        }
    }

    /** A peer that has answered the first check must answer again, because it can take over during any of the waits. */
    private void checkAfterStop(ServerControl.Stop stop, @Nullable PeerReport firstReport) {
        AttemptRun run = stop.run();
        Consumer<Set<Long>> checkPeerAndRestore = closedIds -> {
            if (!run.isAllowed()) {
                return;
            }
            if (firstReport == null || run.attempt().dryRun()) {
                logRestore(run, stop.result(), closedIds, firstReport);
                return;
            }
            mirror.awaitFreshReport(null, clientCheck.<@Nullable PeerReport>deferAttachesUntil(report -> {
                if (run.isAllowed(() -> checkPeer(report))) {
                    logRestore(run, stop.result(), closedIds, report);
                }
            }));
        };
        clientCheck.runWithoutClients(run, force, () -> clientCheck.findClosedConnections(checkPeerAndRestore));
    }

    private @Nullable Refusal checkPeer(@Nullable PeerReport report) {
        return new ChangeRules(context).checkRestoreAgainstPeer(report);
    }

    private void logRestore(
            AttemptRun run, StopResult unstoppedServers, Set<Long> closedConnectionIds, @Nullable PeerReport report) {
        if (run.refuseIfPresent(confirmation.checkRestore(context, backup))) {
            return;
        }
        String backupId = backup.label().id();
        RegionCustody custody = context.getProposed().getCustody();
        long epoch = custody.computeNextEpoch(context.getRegions());
        String newBackupId = run.generateBackupId();
        if (!run.attempt().dryRun()) {
            UnmanagedClientCheck.clearUnguardedWriters(context, closedConnectionIds);
        }
        Layout layout = requireNonNull(context.getProposed().getChain().getLayout(), "an active group has a spec");
        RestoredHosts hosts = placeServers(report);
        GroupSpec restored = hosts.computeSpec();

        String message = RestoreConfirmation.formatSource(backup)
                + epoch
                + new RestoreChanges(layout.spec(), backup.label().spec()).formatSuffix()
                + hosts.formatSuffix()
                + (newBackupId == null ? "" : "; what it replaced is backup " + newBackupId)
                + BackupLosses.describeLosses(backup)
                + (run.attempt().dryRun() ? "" : UnmanagedClientCheck.formatWarning(context))
                + UnmanagedClientCheck.formatPeerHostWarning(context)
                + CommandResults.describeUnstopped(unstoppedServers);
        boolean keepsPolicy = context.getRegions().featureLevel() >= FeatureLevels.SECOND;
        // A comparison pairs disks by number, and a group that was created again may number them differently.
        boolean isComparable = layout.hasSameDiskNumbers(backup.layout());
        String region = context.getRegions().localRegion();
        run.finish(
                new CommandResult(Outcome.DONE, null, message, epoch, null, newBackupId),
                entry -> new GroupCommand.RestoreInPlace(
                        entry,
                        backupId,
                        context.generateId(),
                        region,
                        isComparable,
                        true,
                        true,
                        keepsPolicy ? true : null,
                        keepsPolicy && !restored.equals(backup.layout().spec()) ? restored.servers() : null));
        if (run.attempt().dryRun()) {
            return;
        }
        long timeMillis = context.getLoop().getWallClockMillis();
        if (!keepsPolicy) {
            context.propose(new GroupCommand.ChangeSpec(
                    layout.spec().withRestoredServers(restored.servers()), timeMillis, null, null));
        } else if (backup.label().cause().isRecoveryPoint()) {
            // The standby can take a snapshot that equals the point from its own copy.
            context.propose(new GroupCommand.TakeSnapshot(context.generateId(), timeMillis));
        }
    }
}
