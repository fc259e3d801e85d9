package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event.CloneStep;
import dev.custody.lab.check.history.Event.DeletedClone;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Resize;
import dev.custody.model.JobAction;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Checks what restores, drills and resizes expose. */
record OperationCheck(GroupRecord record, Lineage lineage, LagCheck lagCheck) {
    void checkOperations() {
        record.listCompletedRequests(JobAction.RESTORE_IN_PLACE).forEach(this::checkRestoreInPlace);
        record.listCompletedRequests(JobAction.RESTORE_AS_GROUP)
                .forEach(answer -> checkClone(answer, getSourceImage(answer), Promise.EXACT_RESTORE));
        record.listCompletedRequests(JobAction.START_DRILL).forEach(this::checkDrill);
        record.listEvents(Resize.class).stream()
                .filter(resize -> resize.attachedBytes() != resize.requestedBytes() || resize.addedNonZeroBytes() > 0)
                .forEach(resize -> record.reportViolation(Promise.CLEAN_RESIZE, "wrong size or content: %s", resize));
    }

    /** Only sessions write, so the first one at the restore's epoch finds the backup's content. */
    private void checkRestoreInPlace(JobAnswer restore) {
        record.sessions.stream()
                .map(log -> log.session)
                .filter(session -> Objects.equals(restore.result().epoch(), session.epoch()))
                .findFirst()
                .flatMap(session -> new Image(getSourceImage(restore)).findDifference(session.image()))
                .ifPresent(run -> record.reportViolation(
                        Promise.EXACT_RESTORE, "the disks hold %s, unlike the backup of %s", run, restore));
    }

    private void checkDrill(JobAnswer drill) {
        listSteps(drill).stream().findFirst().ifPresent(first -> {
            Lineage.Origin origin = lineage.locateImage(first.image());
            if (origin instanceof Lineage.Inconsistent(String evidence)) {
                record.reportViolation(
                        Promise.CRASH_CONSISTENCY,
                        "drill %s is no state of the disks: %s",
                        drill.requestId(),
                        evidence);
            }
            lagCheck.checkDrill(drill, origin);
            checkClone(drill, first.image(), Promise.ISOLATED_CLONE);
        });
    }

    /** A wrong first image violates {@code firstPromise}. Later, the clone must change through its own writes only. */
    private void checkClone(JobAnswer creation, List<CellRun> initialImage, Promise firstPromise) {
        var expected = new Image(initialImage);
        Promise promise = firstPromise;
        for (CloneStep step : listSteps(creation)) {
            step.writes().forEach(expected::fillCells);
            Optional<CellRun> difference = expected.findDifference(step.image());
            if (difference.isPresent()) {
                record.reportViolation(
                        promise,
                        "the clone of request=%s holds %s, expected %s",
                        creation.requestId(),
                        difference.get(),
                        expected.listDifferences(difference.get()).getFirst());
                return;
            }
            promise = Promise.ISOLATED_CLONE;
        }
        record.listEvents(DeletedClone.class).stream()
                .filter(deletion -> deletion.requestId().equals(creation.requestId()))
                .forEach(deletion -> checkDeletionBackup(deletion, expected));
    }

    private void checkDeletionBackup(DeletedClone deletion, Image finalImage) {
        List<CellRun> backupImage = deletion.backupImage();
        if (backupImage == null) {
            record.reportViolation(
                    Promise.NO_LOST_WRITE,
                    "the clone of request=%s was deleted without a backup",
                    deletion.requestId());
        } else {
            finalImage
                    .findDifference(backupImage)
                    .ifPresent(run -> record.reportViolation(
                            Promise.EXACT_BACKUP,
                            "the backup of the deleted clone of request=%s holds %s, unlike its final state",
                            deletion.requestId(),
                            run));
        }
    }

    private List<CloneStep> listSteps(JobAnswer creation) {
        return record.listEvents(CloneStep.class).stream()
                .filter(step -> step.requestId().equals(creation.requestId()))
                .toList();
    }

    private List<CellRun> getSourceImage(JobAnswer restore) {
        return record.findBackupImage(restore.targetBackupId()).orElseThrow();
    }
}
