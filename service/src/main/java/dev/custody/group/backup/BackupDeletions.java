package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.Names;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes backups on an operator's request. */
public record BackupDeletions(PrimaryContext context, GroupMirror mirror) {
    /** How long the peer refuses to hold or restore its copy after this one is deleted. Its own job arrives meanwhile. */
    private static final Duration PEER_DELETION_TIMEOUT = Duration.ofSeconds(30);

    /**
     * Deletes this region's copy as part of a deletion in both regions. The query tells the peer of the deletion, so a
     * hold or a restore there is either in the answer or refused.
     */
    public void deleteWithPeerCopy(AttemptRun run, String backupId) {
        if (!isAllowedWithPeerCopy(run, backupId)) {
            return;
        }
        var rules = new ChangeRules(context);
        if (!mirror.mayLinkBeUp()) {
            run.refuseIfPresent(rules.checkPeerBackupDeletion(backupId, null), null);
            return;
        }
        List<String> deletingIds = run.attempt().dryRun() ? new ArrayList<>() : context.getAllCopiesDeletionIds();
        deletingIds.add(backupId);
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (isAllowedWithPeerCopy(run, backupId)
                    && !refuseInBothRegions(run, backupId, rules.checkPeerBackupDeletion(backupId, report))
                    && !run.refuseIfPresent(
                            rules.checkDeletionNotRefusedByPeer(backupId, parseJobId(run), requireNonNull(report)),
                            null)) {
                logDeletion(run, backupId, "");
                context.getLoop().schedule(PEER_DELETION_TIMEOUT, () -> deletingIds.remove(backupId));
            } else {
                deletingIds.remove(backupId);
            }
        });
    }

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

    private boolean isAllowedWithPeerCopy(AttemptRun run, String backupId) {
        return !run.answerIfClosed()
                && !refuseInBothRegions(run, backupId, checkLocalCopy(backupId))
                && !run.refuseIfPresent(mirror.getCopyQueue().checkNoCopyInProgress(backupId), null);
    }

    /** Like {@link AttemptRun#refuseIfPresent}, and reports a hold or a use to the peer's job, which may ask after it has ended. */
    private boolean refuseInBothRegions(AttemptRun run, String backupId, @Nullable Refusal refusal) {
        if (refusal != null
                && !run.attempt().dryRun()
                && (refusal.reason() == RefusalReason.BACKUP_HELD || refusal.reason() == RefusalReason.BACKUP_IN_USE)) {
            String jobId = parseJobId(run);
            context.getRefusedDeletions().put(backupId, jobId);
            context.getLoop()
                    .schedule(
                            PEER_DELETION_TIMEOUT,
                            () -> context.getRefusedDeletions().remove(backupId, jobId));
        }
        return run.refuseIfPresent(refusal, null);
    }

    private static String parseJobId(AttemptRun run) {
        return Names.parseJobRequestId(run.attempt().requestId());
    }

    private boolean isAllowed(AttemptRun run, String backupId) {
        return !run.answerIfClosed() && !run.refuseIfPresent(checkLocalCopy(backupId), null);
    }

    private @Nullable Refusal checkLocalCopy(String backupId) {
        var rules = new ChangeRules(context);
        StoredBackup backup = context.getProposed().findBackup(backupId);
        return backup == null ? rules.checkBackupExists(backupId) : rules.checkBackupDeletion(backup);
    }

    private void logDeletion(AttemptRun run, String backupId, String messageSuffix) {
        if (!run.attempt().dryRun()) {
            mirror.getCopyQueue().cancelCopies(backupId);
        }
        run.finish(
                CommandResults.createDone(
                        RequestTable.formatBackupDeletion(backupId) + messageSuffix,
                        context.getProposed().getCustody().current().epoch()),
                entry -> new GroupCommand.DeleteBackup(entry, backupId));
    }
}
