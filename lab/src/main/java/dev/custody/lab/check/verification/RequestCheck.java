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
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that a request which is reported as done acted exactly once, and that any other did not act. */
final class RequestCheck {
    private RequestCheck() {}

    static void checkRequests(GroupRecord record) {
        Collection<List<JobAnswer>> requests = record.listEvents(JobAnswer.class).stream()
                .collect(Collectors.groupingBy(GroupRecord::getRequestKey, LinkedHashMap::new, Collectors.toList()))
                .values();
        requests.forEach(answers -> checkAnswersAgree(record, answers));
        requests.stream()
                .map(List::getLast)
                .collect(Collectors.groupingBy(JobAnswer::requestId, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(lastAnswers -> checkRequestId(record, lastAnswers));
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

    /** {@code lastAnswers} has the last answer to each request with one ID. */
    private static void checkRequestId(GroupRecord record, List<JobAnswer> lastAnswers) {
        if (lastAnswers.stream().allMatch(answer -> answer.result().reason() == RefusalReason.REQUEST_ID_CONFLICT)) {
            record.reportViolation(Promise.REQUEST_ACTS_ONCE, "no other request has the ID of %s", lastAnswers);
        }
        if (record.isAudited()) {
            record.listEvents(CustodyLog.class).forEach(log -> checkEffects(record, log, lastAnswers));
        }
    }

    private static void checkEffects(GroupRecord record, CustodyLog log, List<JobAnswer> lastAnswers) {
        String requestId = lastAnswers.getFirst().requestId();
        List<JobAnswer> actingRequests = lastAnswers.stream()
                .filter(answer -> isDone(answer) || isFailedHandover(answer))
                .toList();
        List<JobAnswer> localRequests = actingRequests.stream()
                .filter(answer -> answer.region().equals(log.region()))
                .toList();
        List<GroupHistory.Event> changes = log.changes().stream()
                .filter(change -> change.requestId().equals(requestId))
                .collect(Collectors.toCollection(ArrayList::new));
        actingRequests.stream()
                .filter(answer -> answer.action() == JobAction.FAILOVER
                        && !answer.region().equals(log.region()))
                .findFirst()
                .flatMap(failover -> findTakeover(failover, changes, localRequests))
                .ifPresent(changes::remove);
        List<String> backupIds = record.listOriginalBackups().stream()
                .filter(backup -> backup.region().equals(log.region()))
                .map(BackupImage::label)
                .filter(label -> label.requestId().equals(requestId))
                .map(BackupView::id)
                .toList();
        List<String> expectedBackupIds = localRequests.stream()
                .filter(GroupRecord::createsBackup)
                .map(answer -> String.valueOf(answer.result().backupId()))
                .toList();
        long minChangeCount = localRequests.stream()
                .filter(answer -> isDone(answer) || answer.action() != JobAction.FAILOVER)
                .count();
        if (localRequests.size() > 1
                || changes.size() < minChangeCount
                || changes.size() > localRequests.size()
                || !backupIds.equals(expectedBackupIds)) {
            record.reportViolation(
                    Promise.REQUEST_ACTS_ONCE,
                    "changes=%s and backups=%s in region=%s do not match %s",
                    changes,
                    backupIds,
                    log.region(),
                    lastAnswers);
        }
    }

    /** Finds the takeover that the peer's {@code failover} caused. Only a failover that is done reports its epoch. */
    private static Optional<GroupHistory.Event> findTakeover(
            JobAnswer failover, List<GroupHistory.Event> changes, List<JobAnswer> localRequests) {
        return changes.stream()
                .filter(change -> change.action().equals("takeover"))
                .filter(change -> hasEpoch(failover, change.epoch())
                        || localRequests.stream()
                                .noneMatch(answer ->
                                        answer.action() == JobAction.TAKEOVER && hasEpoch(answer, change.epoch())))
                .findFirst();
    }

    private static boolean hasEpoch(JobAnswer answer, long epoch) {
        return Objects.equals(answer.result().epoch(), epoch);
    }

    private static boolean isDone(JobAnswer answer) {
        return answer.result().outcome() == Outcome.DONE;
    }
}
