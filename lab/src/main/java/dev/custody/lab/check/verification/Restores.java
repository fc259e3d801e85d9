package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Write;
import dev.custody.model.JobAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A group's restores in place. Each may take writes off the disks, provided that its backup keeps them. */
final class Restores {
    /** {@code replaced} is null if the run ended before the restore's backup was read. */
    private record Restore(long epoch, Lineage.Origin restored, Lineage.@Nullable Origin replaced) {}

    private final Lineage lineage;
    private final List<Restore> restores = new ArrayList<>();

    Restores(GroupRecord record, Lineage lineage) {
        this.lineage = lineage;
        for (JobAnswer answer : record.listCompletedRequests(JobAction.RESTORE_IN_PLACE)) {
            restores.add(new Restore(
                    Objects.requireNonNull(answer.result().epoch()),
                    lineage.locateImage(
                            record.findBackupImage(answer.targetBackupId()).orElseThrow()),
                    record.findBackupImage(answer.result().backupId())
                            .map(lineage::locateImage)
                            .orElse(null)));
        }
    }

    /** Returns the first of {@code writes} that an image at {@code epoch} lacks, unless a restore before it explains that. */
    Optional<Write> findLostWrite(Lineage.Origin origin, long epoch, SessionLog log, List<Write> writes) {
        return lineage.findMissingWrite(origin, log, writes)
                .filter(_ -> restores.stream()
                        .noneMatch(restore -> log.session.epoch() < restore.epoch()
                                && isAfterRestore(origin, epoch, restore)
                                && (restore.replaced() == null
                                        || lineage.findMissingWrite(restore.replaced(), log, writes)
                                                .isEmpty())));
    }

    /** Whether the image was written after {@code restore}, or is exactly what it or a later one restored. */
    private boolean isAfterRestore(Lineage.Origin origin, long epoch, Restore restore) {
        return (origin instanceof Lineage.Point point && point.log().session.epoch() >= restore.epoch())
                || restores.stream()
                        .anyMatch(later -> later.epoch() >= restore.epoch()
                                && later.epoch() <= epoch
                                && later.restored().equals(origin));
    }
}
