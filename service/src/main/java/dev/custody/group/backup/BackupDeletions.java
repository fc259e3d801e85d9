package dev.custody.group.backup;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.BackupTable.DeletionVote;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.CopyCapacity;
import dev.custody.mirror.DeletionNotice;
import dev.custody.model.Backup;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.PointSchedule;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deletes backups on an operator's request, and answers the peer's questions about its own deletions. */
public final class BackupDeletions {
    /** How long a {@link DeletionVote} lasts. The job reaches the other region meanwhile. */
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(30);

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final ChangeRules rules;

    /** One backup ID for each deletion that awaits the peer's answer. Such a deletion ends with the term. */
    private final List<String> pendingBackupIds = new ArrayList<>();

    private final Map<String, Long> voteMillisByBackupId = new HashMap<>();

    BackupDeletions(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
        this.rules = new ChangeRules(context);
    }

    /** It has no preconditions of its own, because a refusal of all copies is also a vote, which is logged. */
    public record DeleteAction(BackupDeletions deletions, String backupId, boolean allCopies, boolean requiresPeerCopy)
            implements GroupAction {
        @Override
        public void execute(AttemptRun run) {
            deletions.runUnlessPeerReliesOnBackup(run, backupId, () -> {
                if (allCopies) {
                    deletions.deleteAfterPeerVote(run, backupId);
                } else if (run.isAllowed(() -> deletions.checkLocalCopy(backupId))) {
                    if (requiresPeerCopy) {
                        deletions.deleteIfPeerKeepsCopy(run, backupId);
                    } else {
                        deletions.logDeletion(run, backupId, "", null);
                    }
                }
            });
        }
    }

    /**
     * A sender that has not heard of a reseed counts the content of its backup as mirrored, which is true while a takeover can
     * recover from it. The sender answers a query only after logging the report that the query carries.
     */
    private void runUnlessPeerReliesOnBackup(AttemptRun run, String backupId, Runnable deletion) {
        if (!isRecoveryBackup(backupId)) {
            deletion.run();
            return;
        }
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (report != null) {
                deletion.run();
            } else if (run.isAllowed()) {
                run.refuseIfPresent(refuse(
                        RefusalReason.PEER_UNREACHABLE,
                        "{peer} did not answer, and backup {backup} is the only state of {group} that {local} can take over from. Next: restore the link and repeat this command",
                        backupId));
            }
        });
    }

    /**
     * The peer may already have deleted its copy, in the belief that nothing protects this one. A use that begins and ends during
     * this region's own deletion could make only the peer refuse, whereas a hold lasts.
     */
    public @Nullable Refusal checkNotBeingDeleted(String backupId, boolean isHold) {
        DeletionVote vote = findVote(backupId);
        boolean isBeingDeleted = (vote != null && vote.accepted()) || (!isHold && pendingBackupIds.contains(backupId));
        return isBeingDeleted && !isScheduledPoint(backupId) && checkLocalCopy(backupId) == null
                ? refuse(
                        RefusalReason.UNKNOWN_BACKUP,
                        "backup {backup} is being deleted. Next: custody backup list {group}",
                        backupId)
                : null;
    }

    BackupReply voteOnDeletion(BackupQuestion.VoteOnDeletion question) {
        String backupId = question.backupId();
        Refusal objection = null;
        if (context.getProposed().findBackup(backupId) != null) {
            objection = findObjection(backupId, question.jobRequestId());
            if (!question.dryRun()) {
                logVote(backupId, new DeletionVote(question.jobRequestId(), objection == null));
            }
        }
        return objection == null
                ? new BackupReply.Vote(null, "")
                : new BackupReply.Vote(objection.reason(), objection.message());
    }

    /** A backup from which a takeover would recover stays until that has ended, and so does its notice. */
    BackupReply completeDeletions(BackupQuestion.CompleteDeletions question) {
        List<DeletionNotice> notices = question.notices().stream()
                .filter(notice -> !isRecoveryBackup(notice.backupId()))
                .toList();
        notices.forEach(this::completeDeletion);
        return new BackupReply.DeletionsCompleted(
                notices.stream().map(DeletionNotice::backupId).toList());
    }

    private void completeDeletion(DeletionNotice notice) {
        String backupId = notice.backupId();
        StoredBackup backup = context.getProposed().findBackup(backupId);
        if (backup == null || backup.awaitsDeletion() || checkLocalCopy(backupId) != null) {
            return;
        }
        cancelCopies(backupId);
        String message = "%s, like the copy in %s"
                .formatted(describeDeletion(backupId), context.getRegions().peerRegion());
        RequestTable.Entry entry = context.createEntry(
                notice.jobRequestId() + "/" + backupId,
                JobAction.DELETE_BACKUP,
                1,
                notice.operator(),
                CommandResults.createDone(message, context.getProposedEpoch()));
        context.propose(new GroupCommand.DeleteBackup(entry, backupId, null));
    }

    /** Ends a row whose backup the peer's notice has deleted first, and returns whether it did. */
    public boolean finishIfDeleted(AttemptRun run, String backupId) {
        if (context.getProposed().findBackup(backupId) != null
                || !context.getProposed().getRequests().hasDeletedBackup(parseJobId(run))) {
            return false;
        }
        if (!run.answerIfClosed()) {
            run.closeAttempt(CommandResults.createDone(
                    "backup %s had already been deleted".formatted(backupId), run.getEpoch()));
        }
        return true;
    }

    BackupReply describeCopy(String backupId) {
        StoredBackup backup = context.getProposed().findBackup(backupId);
        if (backup == null) {
            var capacity = new CopyCapacity(
                    context.getLog().getAvailableBytes(),
                    new StateLimits(context).computeMaxIncomingSpecBytes(),
                    context.listInSyncMembers().stream().map(NodeId::name).toList());
            return new BackupReply.CopyStatus(false, false, false, capacity, true);
        }
        boolean isDamaged = !backup.label().lostRanges().isEmpty();
        Backup.Fork fork = backup.label().fork();
        return new BackupReply.CopyStatus(
                !isDamaged && !backup.awaitsDeletion() && !pendingBackupIds.contains(backupId),
                isDamaged,
                rules.checkBackupUnused(backupId) != null,
                null,
                fork == null || fork.losses() != null);
    }

    /** A new primary counts the timeout of an inherited vote from its own start. */
    void removeExpiredVotes(long nowMillis) {
        List<String> backupIds = List.copyOf(
                context.getProposed().getBackups().getDeletionVotes().keySet());
        voteMillisByBackupId.keySet().removeIf(backupId -> findVote(backupId) == null);
        for (String backupId : backupIds) {
            if (nowMillis - voteMillisByBackupId.computeIfAbsent(backupId, _ -> nowMillis) >= VOTE_TIMEOUT.toMillis()) {
                context.propose(new GroupCommand.SetDeletionVote(backupId, null));
            }
        }
    }

    /** A hold or a restore in the peer region either precedes its vote and refuses the deletion, or is itself refused. */
    private void deleteAfterPeerVote(AttemptRun run, String backupId) {
        if (!isAllowedInBothRegions(run, backupId)) {
            return;
        }
        Refusal silence = refuse(
                RefusalReason.PEER_UNREACHABLE,
                "{peer} did not answer, and may hold a copy of backup {backup}. Next: restore the link and repeat this command, or delete only the copies in {local} with --created-by REQUEST_ID --region {local}",
                backupId);
        if (!mirror.mayLinkBeUp()) {
            run.refuseIfPresent(silence);
            return;
        }
        var question = new BackupQuestion.VoteOnDeletion(
                backupId, parseJobId(run), run.attempt().dryRun());
        askPeer(run, backupId, question, vote -> {
            Refusal objection = vote == null
                    ? silence
                    : vote.objection() == null ? null : new Refusal(vote.objection(), vote.message());
            if (isAllowedInBothRegions(run, backupId) && !refuseInBothRegions(run, backupId, objection)) {
                var notice = new DeletionNotice(
                        backupId, parseJobId(run), run.attempt().operator());
                logDeletion(run, backupId, "", context.hasFeatureLevel(FeatureLevels.SECOND) ? notice : null);
            }
        });
    }

    /** Of two such deletions that overlap in the two regions, at least one finds the other pending. */
    private void deleteIfPeerKeepsCopy(AttemptRun run, String backupId) {
        askPeer(run, backupId, new BackupQuestion.DescribeCopy(backupId), peerCopy -> {
            if (run.isAllowed(() -> checkLocalCopy(backupId), () -> checkPeerCopy(backupId, peerCopy))) {
                logDeletion(
                        run,
                        backupId,
                        "; %s keeps its copy".formatted(context.getRegions().peerRegion()),
                        null);
            }
        });
    }

    private <R extends BackupReply> void askPeer(
            AttemptRun run, String backupId, BackupQuestion<R> question, Consumer<@Nullable R> callback) {
        List<String> pendingIds = run.attempt().dryRun() ? new ArrayList<>() : pendingBackupIds;
        pendingIds.add(backupId);
        mirror.askPeer(question, reply -> {
            callback.accept(reply);
            pendingIds.remove(backupId);
        });
    }

    private @Nullable Refusal checkPeerCopy(String backupId, BackupReply.@Nullable CopyStatus peerCopy) {
        if (peerCopy == null) {
            return refuse(
                    RefusalReason.PEER_UNREACHABLE,
                    "{peer} did not confirm its copy of backup {backup}. Next: restore the link and repeat this command",
                    backupId);
        }
        StoredBackup backup = context.getProposed().findBackup(backupId);
        boolean hasFork = backup != null && backup.label().fork() != null;
        return peerCopy.kept() && !(hasFork && peerCopy.lacksIntactFork())
                ? null
                : refuse(
                        RefusalReason.NO_PEER_COPY,
                        "{peer} has no complete copy of backup {backup}, or is deleting it. Next: custody backup list {group}",
                        backupId);
    }

    private boolean isAllowedInBothRegions(AttemptRun run, String backupId) {
        return !finishIfDeleted(run, backupId)
                && !run.answerIfClosed()
                && !refuseInBothRegions(run, backupId, findObjection(backupId, parseJobId(run)))
                && !run.refuseIfPresent(mirror.getCopyQueue().checkNoCopyInProgress(backupId, mirror.findPeerReport()));
    }

    /** The hold or restore for which either region has refused the job may have ended since. */
    private @Nullable Refusal findObjection(String backupId, String jobRequestId) {
        Refusal refusal = checkLocalCopy(backupId);
        return refusal == null && new DeletionVote(jobRequestId, false).equals(findVote(backupId))
                ? refuse(
                        RefusalReason.BACKUP_IN_USE,
                        "{local} has refused this deletion, because backup {backup} was held or being restored. Next: repeat this command with a new request ID",
                        backupId)
                : refusal;
    }

    /** Like {@link AttemptRun#refuseIfPresent}, and votes against the job if a hold or a use refuses it. */
    private boolean refuseInBothRegions(AttemptRun run, String backupId, @Nullable Refusal refusal) {
        if (refusal != null
                && !run.attempt().dryRun()
                && (refusal.reason() == RefusalReason.BACKUP_HELD || refusal.reason() == RefusalReason.BACKUP_IN_USE)) {
            logVote(backupId, new DeletionVote(parseJobId(run), false));
        }
        return run.refuseIfPresent(refusal);
    }

    private void logVote(String backupId, DeletionVote vote) {
        voteMillisByBackupId.put(backupId, context.getLoop().getMonotonicMillis());
        if (!vote.equals(findVote(backupId))) {
            context.propose(new GroupCommand.SetDeletionVote(backupId, vote));
        }
    }

    private @Nullable DeletionVote findVote(String backupId) {
        return context.getProposed().getBackups().getDeletionVotes().get(backupId);
    }

    private static String parseJobId(AttemptRun run) {
        return Names.removeJobNumber(Names.parseJobRequestId(run.attempt().requestId()));
    }

    private @Nullable Refusal checkLocalCopy(String backupId) {
        StoredBackup backup = context.getProposed().findBackup(backupId);
        return backup == null ? rules.checkBackupExists(backupId) : rules.checkBackupDeletion(backup);
    }

    private void logDeletion(AttemptRun run, String backupId, String messageSuffix, @Nullable DeletionNotice notice) {
        if (!run.attempt().dryRun()) {
            cancelCopies(backupId);
        }
        run.finishAsDone(
                describeDeletion(backupId) + messageSuffix,
                entry -> new GroupCommand.DeleteBackup(entry, backupId, notice));
    }

    private void cancelCopies(String backupId) {
        if (!isScheduledPoint(backupId)) {
            mirror.getCopyQueue().cancelCopies(backupId);
        }
    }

    private String describeDeletion(String backupId) {
        return isScheduledPoint(backupId)
                ? "scheduled point %s will be deleted in %d hours, unless it is held then"
                        .formatted(backupId, PointSchedule.REMOVAL_DELAY.toHours())
                : RequestTable.formatBackupDeletion(backupId);
    }

    private boolean isRecoveryBackup(String backupId) {
        StoredBackup recoveryBackup = context.getProposed().findRecoveryBackup();
        return recoveryBackup != null && recoveryBackup.label().id().equals(backupId);
    }

    /** Such a point outlasts its deletion, which therefore hinders no hold, restore or copy. */
    private boolean isScheduledPoint(String backupId) {
        StoredBackup backup = context.getProposed().findBackup(backupId);
        return backup != null && backup.isScheduled();
    }

    private Refusal refuse(RefusalReason reason, String template, String backupId) {
        return context.getRules().refuse(reason, template.replace("{backup}", backupId));
    }
}
