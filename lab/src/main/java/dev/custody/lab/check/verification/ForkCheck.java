package dev.custody.lab.check.verification;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.BackupView;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.ForkImage;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks that a backup's fork is the newest state that the backup and the survivor both descend from. */
record ForkCheck(GroupRecord record, Lineage lineage) {
    void checkForks() {
        for (BackupImage backup : record.listOriginalBackups()) {
            BackupView label = backup.label();
            if (label.cause() == Backup.Cause.STAND_DOWN && label.forkTimeMillis() > 0 && label.forkId() == null) {
                record.reportViolation(
                        Promise.EXACT_FORK, "backup=%s in region=%s has no fork", label.id(), backup.region());
            }
        }
        Map<String, Lineage.Origin> expectedByBackupId = new HashMap<>();
        for (ForkImage fork : record.listEvents(ForkImage.class)) {
            Lineage.Origin actual = lineage.locateImage(fork.image());
            Lineage.Origin expected = expectedByBackupId.computeIfAbsent(
                    fork.backupId(), backupId -> deriveFork(backupId).orElse(actual));
            if (actual instanceof Lineage.Inconsistent || !actual.equals(expected)) {
                record.reportViolation(
                        Promise.EXACT_FORK,
                        "the fork of backup=%s in region=%s is %s, expected %s",
                        fork.backupId(),
                        fork.region(),
                        describeOrigin(actual),
                        describeOrigin(expected));
            }
        }
    }

    /** The result is empty if no writer attached at the survivor's epoch, or a restore may have moved one side off the fork. */
    private Optional<Lineage.Origin> deriveFork(String backupId) {
        Lineage.Origin backup =
                lineage.locateImage(record.findBackupImage(backupId).orElseThrow());
        return record.listCompletedRequests(JobAction.RESYNC).stream()
                .filter(resync -> backupId.equals(resync.result().backupId()))
                .flatMap(resync -> record.sessions.stream().filter(log -> log.session.epoch() == getEpoch(resync)))
                .findFirst()
                .flatMap(survivor -> Optional.of(findCommonAncestor(backup, lineage.getInitialOrigin(survivor)))
                        .filter(ancestor -> !hasRestoreBetween(ancestor, survivor.session.epoch())));
    }

    private Lineage.Origin findCommonAncestor(Lineage.Origin first, Lineage.Origin second) {
        if (!(first instanceof Lineage.Point firstPoint && second instanceof Lineage.Point secondPoint)) {
            return new Lineage.Empty();
        }
        if (firstPoint.log().equals(secondPoint.log())) {
            return Collections.min(
                    List.of(firstPoint, secondPoint),
                    Comparator.comparingInt(Lineage.Point::roundIndex)
                            .thenComparingInt(point -> -point.omittedWrites().size()));
        }
        return record.sessions.indexOf(firstPoint.log()) > record.sessions.indexOf(secondPoint.log())
                ? findCommonAncestor(lineage.getInitialOrigin(firstPoint.log()), second)
                : findCommonAncestor(first, lineage.getInitialOrigin(secondPoint.log()));
    }

    private boolean hasRestoreBetween(Lineage.Origin origin, long lastEpoch) {
        long firstEpoch =
                origin instanceof Lineage.Point point ? point.log().session.epoch() : 0;
        return record.listCompletedRequests(JobAction.RESTORE_IN_PLACE).stream()
                .anyMatch(restore -> getEpoch(restore) > firstEpoch && getEpoch(restore) <= lastEpoch);
    }

    private static long getEpoch(JobAnswer answer) {
        return requireNonNull(answer.result().epoch());
    }

    private static String describeOrigin(Lineage.Origin origin) {
        return switch (origin) {
            case Lineage.Empty _ -> "the empty disks";
            case Lineage.Point point ->
                "round=%d of session=%d without %d of its writes"
                        .formatted(
                                point.roundIndex(),
                                point.log().session.sessionId(),
                                point.omittedWrites().size());
            case Lineage.Inconsistent(String evidence) -> "no state of the disks (%s)".formatted(evidence);
        };
    }
}
