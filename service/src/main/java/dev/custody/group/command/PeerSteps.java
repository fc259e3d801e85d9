package dev.custody.group.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.delta.CopyQueue;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.Layout;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import dev.custody.model.RefusalReason;
import dev.custody.model.RestoreChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The steps in the peer region that a queued row of a job waits for: a plan's takeover, and the copy for a restore. A wait decides
 * nothing. It ends with the step or after a timeout, and the row's command then makes all its checks.
 */
public final class PeerSteps {
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

    /** A copy can take hours, so only the peer's silence is limited. */
    private static final Duration COPY_SILENCE_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration COPY_POLL_INTERVAL = Duration.ofMillis(500);

    private static final class Wait {
        final GroupRequest.AwaitPeerStep request;
        final Runnable respond;
        long deadlineMillis;
        long nextPollMillis;

        Wait(GroupRequest.AwaitPeerStep request, Runnable respond, long deadlineMillis) {
            this.request = request;
            this.respond = respond;
            this.deadlineMillis = deadlineMillis;
            nextPollMillis = Long.MIN_VALUE;
        }
    }

    /**
     * A restore in place whose backup is only in the peer region. For the command, the wait has ended without
     * the copy, so the peer is asked for the reason. A dry run precedes the copy.
     *
     * @param restore runs the restore, if the backup has arrived after all
     */
    record RestoreAfterCopyAction(
            PrimaryContext context,
            GroupMirror mirror,
            ServerControl servers,
            UnmanagedClientCheck clientCheck,
            String backupId,
            boolean force,
            Runnable restore)
            implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return rules.checkOwnership(expectedEpoch);
        }

        @Override
        public void execute(AttemptRun run) {
            mirror.askPeer(createCopyQuestion(run.attempt(), backupId), reply -> {
                if (context.getProposed().findBackupOrFork(backupId) != null) {
                    restore.run();
                } else if (run.attempt().dryRun() && reply != null && reply.result() == null) {
                    predictRestore(run, reply.spec());
                } else if (!run.answerIfClosed()) {
                    run.refuseIfPresent(refuseMissingCopy(reply));
                }
            });
        }

        private void predictRestore(AttemptRun run, @Nullable GroupSpec spec) {
            var limits = new StateLimits(context);
            Layout layout = context.getProposed().getChain().getLayout();
            String message = "backup %s is copied from %s, and then restored"
                            .formatted(backupId, context.getRegions().peerRegion())
                    + (spec == null || layout == null ? "" : new RestoreChanges(layout.spec(), spec).formatSuffix());
            mirror.awaitFreshReport(null, report -> {
                if (run.isAllowed(
                        () -> limits.checkChange(run.action()),
                        limits::checkCopyAndRestore,
                        () -> spec == null || layout == null
                                ? null
                                : new ServerCheck(servers.describeHosts())
                                        .checkAppliedSpec(
                                                new RestoredHosts(
                                                                servers.describeHosts(),
                                                                context.getRegions()
                                                                        .peerRegion(),
                                                                null,
                                                                layout.spec(),
                                                                spec)
                                                        .computeSpec(),
                                                null),
                        () -> new ChangeRules(context).checkRestoreAgainstPeer(report))) {
                    clientCheck.runWithoutClients(
                            run, force, () -> run.finishAsDone(message, GroupCommand.CloseAttempt::new));
                }
            });
        }

        /** Says why the peer's copy for a restore has not arrived. {@code reply} is null if the peer did not answer. */
        private Refusal refuseMissingCopy(BackupReply.@Nullable CopyResult reply) {
            CommandResult copy = reply == null ? null : reply.result();
            if (copy == null) {
                return context.getRules()
                        .refuse(
                                reply == null ? RefusalReason.PEER_UNREACHABLE : RefusalReason.COPY_IN_PROGRESS,
                                "nothing was restored, because {peer} stopped answering before backup " + backupId
                                        + " had arrived. A copy that has begun continues. Next: repeat this command");
            }
            return copy.outcome() == Outcome.DONE
                    ? context.getRules()
                            .refuse(
                                    RefusalReason.UNKNOWN_BACKUP,
                                    "the copy of backup " + backupId
                                            + " in {local} has been deleted. Next: repeat this command with a new request ID")
                    : new Refusal(
                            Objects.requireNonNullElse(
                                    copy.reason(),
                                    copy.message().contains(CopyQueue.NO_SPACE_PHRASE)
                                            ? RefusalReason.INSUFFICIENT_SPACE
                                            : RefusalReason.UNKNOWN_BACKUP),
                            "nothing was restored, because the backup was not copied: " + copy.message());
        }
    }

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final GroupActions actions;
    private final List<Wait> waits = new ArrayList<>();

    public PeerSteps(PrimaryContext context, GroupMirror mirror, GroupActions actions) {
        this.context = context;
        this.mirror = mirror;
        this.actions = actions;
    }

    public void awaitStep(GroupRequest.AwaitPeerStep request, Runnable respond) {
        long nowMillis = context.getLoop().getMonotonicMillis();
        Duration timeout = request.planned() != null ? TAKEOVER_TIMEOUT : COPY_SILENCE_TIMEOUT;
        waits.add(new Wait(request, respond, nowMillis + timeout.toMillis()));
        advance(nowMillis);
    }

    public void advance(long nowMillis) {
        for (Wait wait : List.copyOf(waits)) {
            String backupId = wait.request.backupId();
            if (nowMillis >= wait.deadlineMillis || !isStepPending(wait.request)) {
                waits.remove(wait);
                wait.respond.run();
            } else if (backupId != null && nowMillis >= wait.nextPollMillis) {
                pollCopy(wait, backupId);
            }
        }
    }

    /** The peer's side: runs the copy like an operator's, under an ID that a repeated question and a retried restore join. */
    public BackupReply answerCopyQuestion(BackupQuestion.CopyForRestore question) {
        if (question.dryRun()) {
            StoredBackup backup = context.getProposed().findBackupOrFork(question.backupId());
            return new BackupReply.CopyResult(
                    predictRefusal(question),
                    backup == null ? null : backup.layout().spec());
        }
        String requestId = UUID.nameUUIDFromBytes(("copy for restore:" + question.restoreRequestId()).getBytes(UTF_8))
                .toString();
        var attempt = context.createAttempt(requestId, question.attemptNumber(), question.operator());
        actions.runChange(
                new AttemptRun(context, attempt, JobAction.COPY_BACKUP, _ -> {}, () -> {}),
                JobTarget.selectBackupForRestore(question.backupId(), question.restoreRequestId()),
                false,
                RestoreConfirmation.NONE);
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(requestId);
        return new BackupReply.CopyResult(
                entry != null
                                && entry.answersAttempt(attempt.number())
                                && entry.result().outcome() != Outcome.RUNNING
                        ? entry.result()
                        : null,
                null);
    }

    private @Nullable CommandResult predictRefusal(BackupQuestion.CopyForRestore question) {
        var rules = new ChangeRules(context);
        long epoch = context.getProposedEpoch();
        var copy =
                new CopyBackupAction(mirror, Names.removeForkSuffix(question.backupId()), question.restoreRequestId());
        Refusal refusal = Refusal.findFirst(
                () -> actions.checkChange(JobAction.COPY_BACKUP, question.backupId()),
                () -> copy.checkPreconditions(rules, epoch),
                () -> rules.checkBackupCopy(true));
        return refusal == null ? null : CommandResults.createRefused(refusal, epoch, null);
    }

    private static BackupQuestion.CopyForRestore createCopyQuestion(GroupRequest.Attempt restore, String backupId) {
        return new BackupQuestion.CopyForRestore(
                backupId, restore.requestId(), restore.number(), restore.operator(), restore.dryRun());
    }

    private boolean isStepPending(GroupRequest.AwaitPeerStep request) {
        RegionCustody custody = context.getProposed().getCustody();
        if (custody.current().epoch() != request.attempt().expectedEpoch()) {
            return false;
        }
        return request.backupId() != null
                ? custody.current().isActive() && context.getProposed().findBackupOrFork(request.backupId()) == null
                : mirror.mayLinkBeUp() && isTakeoverPending(request.planned(), custody.peer());
    }

    /** The last record that this region has seen may be older than the plan. */
    private static boolean isTakeoverPending(@Nullable PlannedCustody planned, @Nullable PeerRecord peer) {
        return planned != null
                && (peer == null || peer.custody().epoch() <= planned.peer().epoch());
    }

    private void pollCopy(Wait wait, String backupId) {
        wait.nextPollMillis = Long.MAX_VALUE;
        mirror.askPeer(createCopyQuestion(wait.request.attempt(), backupId), reply -> {
            long nowMillis = context.getLoop().getMonotonicMillis();
            wait.nextPollMillis = nowMillis + COPY_POLL_INTERVAL.toMillis();
            if (reply != null) {
                wait.deadlineMillis = nowMillis + (reply.result() == null ? COPY_SILENCE_TIMEOUT.toMillis() : 0);
            }
        });
    }
}
