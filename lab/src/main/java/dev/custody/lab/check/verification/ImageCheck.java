package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.FinalImage;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.Interval;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Checks every complete image that was read: at the start of a session, from a backup, or at the end of the run. */
final class ImageCheck {
    private final GroupRecord record;
    private final Lineage lineage;
    private final Restores restores;
    private final List<BackupImage> backups;

    ImageCheck(GroupRecord record, Lineage lineage, Restores restores) {
        this.restores = restores;
        this.record = record;
        this.lineage = lineage;
        this.backups = record.listOriginalBackups();
    }

    void checkImages() {
        record.sessions.forEach(this::checkSession);
        record.sessions.forEach(this::checkHandover);
        backups.forEach(this::checkBackup);
        record.listCompletedRequests(JobAction.FAILOVER).forEach(this::checkFailover);
        record.listCompletedRequests(JobAction.RELEASE).forEach(this::checkFailover);
        record.listEvents(FinalImage.class).forEach(this::checkFinalImage);
    }

    private void checkSession(SessionLog log) {
        Session session = log.session;
        String subject = "the image of region=%s at epoch=%d, time=%s"
                .formatted(session.region(), session.epoch(), session.time());
        Lineage.Origin origin = lineage.getInitialOrigin(log);
        checkOrigin(subject, origin, session.epoch(), Promise.CRASH_CONSISTENCY, Promise.NO_SILENT_OVERWRITE);
        checkWritesKept(
                subject,
                origin,
                session.epoch(),
                Promise.NO_LOST_WRITE,
                earlier -> earlier.region().equals(session.region())
                        && earlier.sessionId() < session.sessionId()
                        && !mayBeInBackup(earlier, session.epoch()));
    }

    /** A region may become standby without a backup only if the custody that it then follows has all its writes. */
    private void checkHandover(SessionLog log) {
        Session session = log.session;
        StatusSample standby = record.listEvents(StatusSample.class).stream()
                .filter(sample -> sample.region().equals(session.region())
                        && sample.status().state() == CustodyState.STANDBY
                        && sample.status().epoch() > session.epoch())
                .findFirst()
                .orElse(null);
        if (standby == null || hasStandDown(session, standby)) {
            return;
        }
        record.sessions.stream()
                .filter(later -> later.session.epoch() > session.epoch() && isFollowedBy(later.session, standby))
                .flatMap(later -> restores
                        .findLostWrite(
                                lineage.getInitialOrigin(later), later.session.epoch(), log, log.listConfirmedWrites())
                        .stream())
                .findFirst()
                .ifPresent(write -> record.reportViolation(
                        Promise.GUARDED_STAND_DOWN,
                        "region=%s became standby without a resync by time=%s, but its peer lacks %s",
                        session.region(),
                        standby.time(),
                        log.describeWrite(write)));
    }

    /** Whether the session belongs to the custody that {@code standby} follows, or to a later one. */
    private boolean isFollowedBy(Session session, StatusSample standby) {
        return session.epoch() >= standby.status().epoch() || !hasStandDown(session, standby);
    }

    /** Whether the session's region may have stood down between the session's start and {@code sample}. */
    private boolean hasStandDown(Session session, StatusSample sample) {
        var time = new Interval(session.time().startMicros(), sample.time().endMicros());
        return record.listCompletedRequests().stream()
                .anyMatch(answer -> GroupRecord.isStandDown(answer)
                        && answer.region().equals(session.region())
                        && answer.time().overlaps(time));
    }

    /** A failover's result has the peer's new epoch, and a release's has the last one of its own region. */
    private void checkFailover(JobAnswer failover) {
        long epoch =
                Objects.requireNonNull(failover.result().epoch()) + (failover.action() == JobAction.RELEASE ? 1 : 0);
        record.sessions.stream()
                .filter(log -> log.session.epoch() >= epoch)
                .findFirst()
                .ifPresent(log -> checkWritesKept(
                        "the first image after request " + failover.requestId(),
                        lineage.getInitialOrigin(log),
                        log.session.epoch(),
                        Promise.LOSSLESS_FAILOVER,
                        earlier -> earlier.region().equals(failover.region())
                                && earlier.epoch() < epoch
                                && !mayBeInBackup(earlier, epoch)));
    }

    private void checkBackup(BackupImage backup) {
        long epoch = backup.label().epoch();
        String subject =
                "backup=%s of region=%s, epoch=%d".formatted(backup.label().id(), backup.region(), epoch);
        Lineage.Origin origin = lineage.locateImage(backup.image());
        checkOrigin(subject, origin, epoch, Promise.EXACT_BACKUP, Promise.BACKUP_LABEL);
        checkWritesKept(
                subject,
                origin,
                epoch,
                Promise.EXACT_BACKUP,
                session -> session.region().equals(backup.region())
                        && session.epoch() <= epoch
                        && !mayBeInBackup(session, epoch));
    }

    private void checkFinalImage(FinalImage image) {
        String subject = "the final image of region=%s at epoch=%d".formatted(image.region(), image.epoch());
        Lineage.Origin origin = lineage.locateImage(image.image());
        checkOrigin(subject, origin, image.epoch(), Promise.CRASH_CONSISTENCY, Promise.NO_SILENT_OVERWRITE);
        checkWritesKept(
                subject,
                origin,
                image.epoch(),
                Promise.NO_LOST_WRITE,
                session -> !mayBeInBackup(session, Long.MAX_VALUE));
    }

    private void checkOrigin(
            String subject, Lineage.Origin origin, long epoch, Promise consistencyPromise, Promise epochPromise) {
        if (origin instanceof Lineage.Inconsistent(String evidence)) {
            record.reportViolation(consistencyPromise, "%s is no state of the disks: %s", subject, evidence);
        } else if (origin instanceof Lineage.Point point && point.log().session.epoch() > epoch) {
            Session source = point.log().session;
            record.reportViolation(
                    epochPromise, "%s holds writes of region=%s, epoch=%d", subject, source.region(), source.epoch());
        }
    }

    private void checkWritesKept(
            String subject, Lineage.Origin origin, long epoch, Promise promise, Predicate<Session> mustBeContained) {
        for (SessionLog log : record.sessions) {
            if (mustBeContained.test(log.session)) {
                restores.findLostWrite(origin, epoch, log, log.listConfirmedWrites())
                        .ifPresent(write ->
                                record.reportViolation(promise, "%s lacks %s", subject, log.describeWrite(write)));
            }
        }
    }

    /** Whether the session's region stood down, or restored in place, before {@code laterEpoch}. That backup answers for the writes. */
    private boolean mayBeInBackup(Session session, long laterEpoch) {
        if (!record.isAudited()) {
            return session.epoch() < laterEpoch;
        }
        return backups.stream()
                .anyMatch(backup -> backup.region().equals(session.region())
                        && backup.label().epoch() >= session.epoch()
                        && backup.label().epoch() < laterEpoch);
    }
}
