package dev.custody.group.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final GroupChanges changes;
    private final List<Wait> waits = new ArrayList<>();

    public PeerSteps(PrimaryContext context, GroupMirror mirror, GroupChanges changes) {
        this.context = context;
        this.mirror = mirror;
        this.changes = changes;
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
        String requestId = UUID.nameUUIDFromBytes(("copy for restore:" + question.restoreRequestId()).getBytes(UTF_8))
                .toString();
        RequestTable requests = context.getProposed().getRequests();
        var attempt = new GroupRequest.Attempt(
                requestId,
                question.attemptNumber(),
                context.getLog().getTerm(),
                context.getProposed().getCustody().current().epoch(),
                requests.getRecordCount(),
                question.operator(),
                false);
        changes.runChange(
                new AttemptRun(context, attempt, JobAction.COPY_BACKUP, _ -> {}, () -> {}),
                JobTarget.selectBackupForRestore(question.backupId(), question.restoreRequestId()),
                false);
        RequestTable.Entry entry = requests.findEntry(requestId);
        return new BackupReply.CopyResult(
                entry != null
                                && entry.answersAttempt(attempt.number())
                                && entry.result().outcome() != Outcome.RUNNING
                        ? entry.result()
                        : null);
    }

    static BackupQuestion.CopyForRestore createCopyQuestion(GroupRequest.Attempt restore, String backupId) {
        return new BackupQuestion.CopyForRestore(backupId, restore.requestId(), restore.number(), restore.operator());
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
