package dev.custody.lab.check;

import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupView;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Event.Round;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.Write;
import dev.custody.lab.check.verification.HistoryChecker;
import dev.custody.lab.check.verification.Promise;
import dev.custody.lab.check.verification.Violation;
import dev.custody.model.AuditEvent;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What a history holds, the promises that it violates, and those that it cannot test. */
record CheckReport(Map<String, Long> counts, List<Violation> violations, List<Promise> skippedPromises) {
    private static final int MAX_PRINTED_PER_PROMISE = 5;

    static CheckReport checkHistory(List<Event> events) {
        Map<String, Long> counts = new LinkedHashMap<>();
        counts.put(
                "acknowledged_writes",
                HistoryChecker.selectEvents(events, Round.class)
                        .flatMap(round -> round.writes().stream())
                        .filter(Write::acknowledged)
                        .count());
        counts.put("reads", HistoryChecker.selectEvents(events, Read.class).count());
        counts.put(
                "sessions", HistoryChecker.selectEvents(events, Session.class).count());
        counts.put(
                "status_samples",
                HistoryChecker.selectEvents(events, StatusSample.class).count());
        counts.put(
                "job_answers",
                HistoryChecker.selectEvents(events, JobAnswer.class).count());
        counts.put(
                "backups",
                HistoryChecker.selectEvents(events, BackupImage.class)
                        .map(backup -> backup.label().id())
                        .distinct()
                        .count());
        counts.put(
                "largest_unprotected_delta_bytes",
                HistoryChecker.selectEvents(events, StatusSample.class)
                        .map(StatusSample::status)
                        .filter(status ->
                                status.state() != CustodyState.STANDBY && status.protection() != Protection.PROTECTED)
                        .mapToLong(GroupView.Status::remainingBytes)
                        .max()
                        .orElse(0));
        counts.put(
                "point_images",
                HistoryChecker.selectEvents(events, Event.PointImage.class).count());
        counts.put("faults", HistoryChecker.selectEvents(events, Fault.class).count());
        counts.put(
                "resizes",
                HistoryChecker.selectEvents(events, Event.Resize.class).count());
        counts.put(
                "handovers",
                HistoryChecker.selectEvents(events, Event.Handover.class).count());
        counts.put(
                "removed_disk_reads",
                HistoryChecker.selectEvents(events, Event.RemovedDiskRead.class).count());
        counts.put("abandoned_held_writes", countAbandonedWrites(events, true));
        counts.put("abandoned_delayed_writes", countAbandonedWrites(events, false));
        counts.put(
                "request_id_conflicts",
                HistoryChecker.selectEvents(events, JobAnswer.class)
                        .filter(answer -> answer.result().reason() == RefusalReason.REQUEST_ID_CONFLICT)
                        .count());
        counts.putAll(HistoryChecker.selectEvents(events, Event.CustodyLog.class)
                .flatMap(log -> log.changes().stream())
                .collect(Collectors.groupingBy(CheckReport::nameChange, TreeMap::new, Collectors.counting())));
        return new CheckReport(
                counts, HistoryChecker.findViolations(events), HistoryChecker.listSkippedPromises(events));
    }

    private static long countAbandonedWrites(List<Event> events, boolean held) {
        return HistoryChecker.selectEvents(events, Event.Reconnection.class)
                .flatMap(reconnection -> reconnection.abandonedWrites().stream())
                .filter(write -> write.held() == held)
                .count();
    }

    private static String nameChange(GroupHistory.Event change) {
        return "logged_" + (change.operator().equals(AuditEvent.AUTOMATIC_ACTOR) ? "automatic_" : "") + change.action();
    }

    String formatText() {
        List<String> lines = new ArrayList<>();
        counts.forEach((name, count) -> lines.add(name + ": " + count));
        for (Promise promise : Promise.values()) {
            List<Violation> matches = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            lines.add("%s: %s".formatted(promise, formatVerdict(promise, matches.size())));
            matches.stream()
                    .limit(MAX_PRINTED_PER_PROMISE)
                    .forEach(violation -> lines.add("  %s: %s".formatted(violation.subject(), violation.evidence())));
        }
        return String.join("\n", lines);
    }

    private String formatVerdict(Promise promise, int violationCount) {
        if (violationCount > 0) {
            return "VIOLATED, count=" + violationCount;
        }
        return skippedPromises.contains(promise)
                ? "skipped, the history lacks the faults or operations that test it"
                : "ok";
    }
}
