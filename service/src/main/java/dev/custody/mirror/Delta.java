package dev.custody.mirror;

import java.util.UUID;

/**
 * Identifies the transfer of the changes between two snapshots.
 *
 * @param epoch the sender's custody
 * @param sequence rises with each snapshot that the sender takes
 */
public record Delta(long epoch, long sequence, UUID baseId, UUID targetId) {
    /** A backup's copy belongs to no custody, and no custody has epoch 0. */
    public static Delta identifyBackupCopy(UUID baseId, UUID copyId) {
        return new Delta(0, 0, baseId, copyId);
    }

    public boolean isBackupCopy() {
        return epoch == 0;
    }

    boolean isOlderThan(Delta other) {
        return epoch != other.epoch ? epoch < other.epoch : sequence < other.sequence;
    }
}
