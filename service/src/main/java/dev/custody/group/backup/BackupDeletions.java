package dev.custody.group.backup;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import java.util.ArrayList;
import java.util.List;

/** Deletes backups on an operator's request, and those of deleted groups when they expire. */
public record BackupDeletions(PrimaryContext context, GroupMirror mirror) {

    /**
     * A conditional deletion withdraws the backup from this region's reports before it asks the peer. Of two that
     * overlap in the two regions, at least one therefore finds the other's copy withdrawn.
     */
    public void deleteBackup(AttemptRun run, String backupId, boolean requiresPeerCopy) {
        if (!isAllowed(run, backupId)) {
            return;
        }
        if (!requiresPeerCopy) {
            logDeletion(run, backupId, "");
            return;
        }
        List<String> pendingIds = run.attempt().dryRun() ? new ArrayList<>() : context.getPendingDeletionIds();
        pendingIds.add(backupId);
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (isAllowed(run, backupId)
                    && !run.refuseIfPresent(new ChangeRules(context).checkPeerCopy(backupId, report), null)) {
                logDeletion(
                        run,
                        backupId,
                        "; %s keeps its copy".formatted(context.getRegions().peerRegion()));
            }
            pendingIds.remove(backupId);
        });
    }

    /** A backup outlasts its expiry time while a restore or a copy reads it. */
    public void expireBackups() {
        GroupState state = context.getProposed();
        for (StoredBackup backup : state.listBackups()) {
            String backupId = backup.label().id();
            if (backup.label().hasExpired(context.getLoop().getWallClockMillis())
                    && new ChangeRules(context).checkBackupDeletion(backup) == null
                    && state.getCopies().listOutgoing().stream()
                            .noneMatch(copy -> copy.backupId().equals(backupId))) {
                context.propose(new GroupCommand.ExpireBackup(
                        backupId, context.getLoop().getWallClockMillis()));
            }
        }
    }

    private boolean isAllowed(AttemptRun run, String backupId) {
        ChangeRules rules = new ChangeRules(context);
        StoredBackup backup = context.getProposed().findBackup(backupId);
        return !run.answerIfClosed()
                && !run.refuseIfPresent(
                        backup == null ? rules.checkBackupExists(backupId) : rules.checkBackupDeletion(backup), null);
    }

    private void logDeletion(AttemptRun run, String backupId, String messageSuffix) {
        if (!run.attempt().dryRun()) {
            mirror.getCopyQueue().cancelCopies(backupId);
        }
        run.finish(
                CommandResults.createDone(
                        "backup " + backupId + " is deleted" + messageSuffix,
                        context.getProposed().getCustody().current().epoch()),
                entry -> new GroupCommand.DeleteBackup(entry, backupId));
    }
}
