package dev.custody.lab.check.verification;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.JobView;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.CustodyLog;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Checks that a request which is reported as done acted exactly once, and that any other did not act. */
final class RequestCheck {
    private RequestCheck() {}

    static void checkRequests(GroupRecord record) {
        record.listEvents(JobAnswer.class).stream()
                .collect(Collectors.groupingBy(JobAnswer::requestId, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(answers -> {
                    checkAnswersAgree(record, answers);
                    if (record.isAudited()) {
                        checkEffects(record, answers.getLast());
                    }
                });
    }

    /** Such a request may have released custody, without the peer following. */
    static boolean isFailedHandover(JobAnswer answer) {
        return answer.result().outcome() == Outcome.FAILED
                && (answer.action() == JobAction.FAILOVER
                        || answer.result().reason() == RefusalReason.FINAL_SNAPSHOT_MISSING);
    }

    private static void checkAnswersAgree(GroupRecord record, List<JobAnswer> answers) {
        for (int index = 1; index < answers.size(); index++) {
            JobView.Result earlier = answers.get(index - 1).result();
            JobView.Result later = answers.get(index).result();
            boolean isRetryable = earlier.outcome() == Outcome.INTERRUPTED
                    || (earlier.reason() != null && earlier.reason().isRetryable());
            boolean isSame = earlier.outcome() == later.outcome()
                    && Objects.equals(earlier.epoch(), later.epoch())
                    && Objects.equals(earlier.backupId(), later.backupId());
            if (!isRetryable && !isSame) {
                record.reportViolation(
                        Promise.REQUEST_ACTS_ONCE, "a final answer changed from %s in %s", earlier, answers.get(index));
            }
        }
    }

    private static void checkEffects(GroupRecord record, JobAnswer lastAnswer) {
        String requestId = lastAnswer.requestId();
        boolean isDone = lastAnswer.result().outcome() == Outcome.DONE;
        List<GroupHistory.Event> changes = record.listEvents(CustodyLog.class).stream()
                // A failover's ID also names the peer's takeover.
                .filter(log -> lastAnswer.action() != JobAction.FAILOVER
                        || log.region().equals(lastAnswer.region()))
                .flatMap(log -> log.changes().stream())
                .filter(change -> change.requestId().equals(requestId))
                .toList();
        List<String> backupIds = record.listOriginalBackups().stream()
                .map(BackupImage::label)
                .filter(label -> label.requestId().equals(requestId))
                .map(BackupView::id)
                .toList();
        List<String> expectedBackupIds = isDone && GroupRecord.createsBackup(lastAnswer)
                ? List.of(String.valueOf(lastAnswer.result().backupId()))
                : List.of();
        boolean hasExpectedChanges = isFailedHandover(lastAnswer)
                ? changes.size() == 1 || (changes.isEmpty() && lastAnswer.action() == JobAction.FAILOVER)
                : changes.size() == (isDone ? 1 : 0);
        if (!hasExpectedChanges || !backupIds.equals(expectedBackupIds)) {
            record.reportViolation(
                    Promise.REQUEST_ACTS_ONCE,
                    "changes=%s and backups=%s do not match %s",
                    changes,
                    backupIds,
                    lastAnswer);
        }
    }
}
