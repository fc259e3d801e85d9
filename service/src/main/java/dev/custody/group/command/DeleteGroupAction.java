package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import org.jspecify.annotations.Nullable;

/** Deletes a group or stops a drill. Unless it {@code purges}, the final state stays as a backup. {@link ReleaseCompletion} ends the deletion of a group that is mirrored. */
record DeleteGroupAction(PrimaryContext context, GroupMirror mirror, ServerControl servers, boolean purges)
        implements GroupAction {
    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return Refusal.findFirst(
                () -> rules.checkActive(expectedEpoch),
                rules::checkNotFlagged,
                () -> purges ? null : checkFinalBackup(rules));
    }

    @Override
    public void execute(AttemptRun run) {
        // A drill exists in one region only.
        if (Names.isDrillName(context.getGroupName())) {
            servers.runAfterStop(run, stop -> logDeletion(stop, Outcome.DONE));
            return;
        }
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (!run.answerIfClosed()
                    && !run.refuseIfPresent(new ChangeRules(context).checkDeletionAgainstPeer(report))
                    && run.isAllowed()) {
                servers.runAfterStop(run, stop -> logDeletion(stop, Outcome.RUNNING));
            }
        });
    }

    private @Nullable Refusal checkFinalBackup(ChangeRules rules) {
        Refusal refusal = Refusal.findFirst(rules::checkIndependence, new StateLimits(context)::checkNewBackup);
        return refusal == null
                ? null
                : new Refusal(refusal.reason(), refusal.message() + ", or delete it with --purge");
    }

    private void logDeletion(ServerControl.Stop stop, Outcome outcome) {
        AttemptRun run = stop.run();
        String backupId = purges ? null : run.generateBackupId();
        String retention = "the final state for %d hours".formatted(Backup.DELETED_GROUP_RETENTION.toHours());
        String message = run.attempt().dryRun()
                ? "would be deleted" + (purges ? " without a backup" : "; a backup would keep " + retention)
                : "deleted" + (purges ? "" : "; backup %s keeps %s".formatted(backupId, retention));
        message += UnmanagedClientCheck.formatWarning(context) + CommandResults.describeUnstopped(stop.result());
        run.finish(
                new CommandResult(outcome, null, message, run.getEpoch(), null, backupId),
                entry -> new GroupCommand.DeleteGroup(
                        entry, context.generateId(), context.getRegions().localRegion()),
                SnapshotChain.ERASURE);
    }
}
