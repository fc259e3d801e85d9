package dev.custody.mirror;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.UUID;

/**
 * Identifies the transfer of the changes between two snapshots.
 *
 * @param epoch the sender's custody
 * @param sequence rises with each snapshot that the sender takes
 */
public record Delta(
        @Wire(1) @Stored("epoch") long epoch,
        @Wire(2) @Stored("sequence") long sequence,
        @Wire(3) @Stored("baseId") UUID baseId,
        @Wire(4) @Stored("targetId") UUID targetId) {
    /** A backup's copy belongs to no custody, and no custody has epoch 0. */
    public static Delta identifyBackupCopy(UUID baseId, UUID copyId) {
        return new Delta(0, 0, baseId, copyId);
    }

    public boolean isBackupCopy() {
        return epoch == 0;
    }

    public boolean isOlderThan(Delta other) {
        return epoch != other.epoch ? epoch < other.epoch : sequence < other.sequence;
    }
}
