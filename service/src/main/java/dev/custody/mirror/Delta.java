package dev.custody.mirror;

import java.util.UUID;

/**
 * Identifies the transfer of the changes between two snapshots.
 *
 * @param epoch the sender's custody
 * @param sequence rises with each snapshot that the sender takes
 */
public record Delta(long epoch, long sequence, UUID baseId, UUID targetId) {
    boolean isOlderThan(Delta other) {
        return epoch != other.epoch ? epoch < other.epoch : sequence < other.sequence;
    }
}
