package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.AwaitedCopies;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.RemainingCopies;
import dev.custody.lab.check.history.Event.StoredBackups;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that a backup and its copy never change, and stay until they are deleted without a hold. */
final class BackupCheck {
    private BackupCheck() {}

    static void checkBackups(GroupRecord record) {
        for (BackupImage backup : record.listEvents(BackupImage.class)) {
            new Image(record.findBackupImage(backup.label().id()).orElseThrow())
                    .findDifference(backup.image())
                    .ifPresent(run -> record.reportViolation(
                            Promise.KEPT_BACKUP,
                            "backup=%s in region=%s holds %s, unlike its first reading",
                            backup.label().id(),
                            backup.region(),
                            run));
        }
        record.listEvents(StoredBackups.class).forEach(stored -> checkList(record, stored));
        record.listEvents(AwaitedCopies.class).stream()
                .filter(copies -> !copies.missingBackupIds().isEmpty())
                .forEach(copies -> record.reportViolation(
                        Promise.SECOND_COPY,
                        "backups=%s of region=%s have no second copy",
                        copies.missingBackupIds(),
                        copies.region()));
        record.listEvents(RemainingCopies.class).stream()
                .filter(copies -> copies.regions().isEmpty())
                .forEach(copies -> record.reportViolation(
                        Promise.KEPT_BACKUP,
                        "the last copy of backup=%s was deleted despite require_peer_copy",
                        copies.backupId()));
    }

    /** A group's requests for backups do not overlap in a region, so the order of their answers is that of their effects. */
    private static void checkList(GroupRecord record, StoredBackups stored) {
        Set<@Nullable String> expectedIds = new HashSet<>();
        // Second copies, and the branches of backups that were deleted before their copy was complete.
        Set<@Nullable String> optionalIds = new HashSet<>();
        Set<@Nullable String> heldIds = new HashSet<>();
        for (JobAnswer answer : record.listCompletedRequests()) {
            String backupId = answer.targetBackupId();
            if (!answer.region().equals(stored.region())) {
                if (answer.action() == JobAction.COPY_BACKUP) {
                    expectedIds.add(backupId);
                } else if (GroupRecord.isStandDown(answer)) {
                    optionalIds.add(answer.result().backupId());
                }
            } else if (GroupRecord.createsBackup(answer) || answer.action() == JobAction.KEEP_BRANCH) {
                expectedIds.add(answer.result().backupId());
            } else if (answer.action() == JobAction.HOLD_BACKUP) {
                heldIds.add(backupId);
            } else if (answer.action() == JobAction.UNHOLD_BACKUP) {
                heldIds.remove(backupId);
            } else if (answer.action() == JobAction.DELETE_BACKUP) {
                expectedIds.remove(backupId);
                optionalIds.remove(backupId);
                if (heldIds.remove(backupId)) {
                    record.reportViolation(Promise.KEPT_BACKUP, "a held backup was deleted: %s", answer);
                }
            }
        }
        record.listEvents(BackupImage.class).stream()
                .map(BackupImage::label)
                .filter(label -> label.cause() == Backup.Cause.PEER_BRANCH
                        && label.requestId().isEmpty()
                        && record.listCompletedRequests(JobAction.DELETE_BACKUP).stream()
                                .anyMatch(deletion -> deletion.region().equals(label.region())))
                .forEach(label -> optionalIds.add(label.id()));
        optionalIds.retainAll(stored.backupIds());
        expectedIds.addAll(optionalIds);
        if (!expectedIds.equals(new HashSet<>(stored.backupIds()))) {
            record.reportViolation(
                    Promise.KEPT_BACKUP,
                    "region=%s stores backups=%s, expected %s",
                    stored.region(),
                    stored.backupIds(),
                    expectedIds);
        }
    }
}
