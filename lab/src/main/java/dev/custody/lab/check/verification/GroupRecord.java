package dev.custody.lab.check.verification;

import dev.custody.api.model.GroupHistory;
import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.CustodyLog;
import dev.custody.lab.check.history.Event.GroupEvent;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Event.Round;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One group's events, and the violations found in them. */
final class GroupRecord {
    final String group;
    final List<SessionLog> sessions = new ArrayList<>();
    final List<Violation> violations = new ArrayList<>();
    private final List<GroupEvent> events;

    GroupRecord(String group, List<GroupEvent> events) {
        this.group = group;
        this.events = events;
        var roundsBySession = listEvents(Round.class).stream().collect(Collectors.groupingBy(Round::sessionId));
        var readsBySession = listEvents(Read.class).stream().collect(Collectors.groupingBy(Read::sessionId));
        for (Session session : listEvents(Session.class)) {
            sessions.add(new SessionLog(
                    session,
                    roundsBySession.getOrDefault(session.sessionId(), List.of()),
                    readsBySession.getOrDefault(session.sessionId(), List.of())));
        }
    }

    <T extends GroupEvent> List<T> listEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Whether the audit ran to its end, so that the history lists all backups and custody changes. */
    boolean isAudited() {
        return listEvents(CustodyLog.class).size() == 2;
    }

    /** Returns the first {@code done} answer to each request. Its interval includes the request's effect. */
    List<JobAnswer> listCompletedRequests() {
        Map<List<?>, JobAnswer> answersByRequest = new LinkedHashMap<>();
        for (JobAnswer answer : listEvents(JobAnswer.class)) {
            if (answer.result().outcome() == Outcome.DONE) {
                answersByRequest.putIfAbsent(getRequestKey(answer), answer);
            }
        }
        return List.copyOf(answersByRequest.values());
    }

    List<JobAnswer> listCompletedRequests(JobAction action) {
        return listCompletedRequests().stream()
                .filter(answer -> answer.action() == action)
                .toList();
    }

    /** Returns the first reading of each backup in the region that created it. */
    List<BackupImage> listOriginalBackups() {
        Map<String, BackupImage> backupsById = new LinkedHashMap<>();
        listEvents(BackupImage.class).stream()
                .filter(backup -> backup.label().isOriginal() && backup.label().cause() != Backup.Cause.PEER_BRANCH)
                .forEach(backup -> backupsById.putIfAbsent(backup.label().id(), backup));
        return List.copyOf(backupsById.values());
    }

    Optional<List<CellRun>> findBackupImage(@Nullable String backupId) {
        return listEvents(BackupImage.class).stream()
                .filter(backup -> backup.label().id().equals(backupId))
                .map(BackupImage::image)
                .findFirst();
    }

    /** Requests in different regions, or with different actions, are distinct even if they have the same ID. */
    static List<?> getRequestKey(JobAnswer answer) {
        return List.of(answer.requestId(), answer.region(), answer.action());
    }

    static boolean isAutomatic(GroupHistory.Event change) {
        return change.operator().equals(AuditEvent.AUTOMATIC_ACTOR);
    }

    static boolean createsBackup(JobAnswer answer) {
        return isStandDown(answer) || answer.action() == JobAction.RESTORE_IN_PLACE;
    }

    /** Whether the action, if it acts, closes the region's NBD connections. */
    static boolean isFencing(JobAnswer answer) {
        return createsBackup(answer) || answer.action() == JobAction.RELEASE || answer.action() == JobAction.FAILOVER;
    }

    static boolean isStandDown(JobAnswer answer) {
        return answer.action() == JobAction.RESYNC || answer.action() == JobAction.RESEED;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation library is not a dependency.
    void reportViolation(Promise promise, String format, Object... arguments) {
        violations.add(new Violation(promise, group, format.formatted(arguments)));
    }
}
