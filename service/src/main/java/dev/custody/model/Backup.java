package dev.custody.model;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The label of a divergence backup: the final state of a group's disks in the region that stood down.
 *
 * @param spannedEpochs the local epochs held since the fork, ascending; the last is {@code epoch}
 * @param divergedBytes the size of the 4 KiB blocks written since the fork
 * @param differingBytes the size of those whose content differs from the fork; null until they have been compared
 * @param held whether deletion is refused
 */
public record Backup(
        String id,
        String group,
        String region,
        long epoch,
        List<Long> spannedEpochs,
        UUID forkSnapshot,
        long forkTimeMillis,
        long sealTimeMillis,
        String requestId,
        String operator,
        GroupSpec spec,
        long divergedBytes,
        @Nullable Long differingBytes,
        Cause cause,
        boolean held) {
    /** What ended the state that the backup holds. */
    public enum Cause {
        STAND_DOWN,
        RESTORE_IN_PLACE,
        /** Not a backup to operators: the snapshot that a running drill reads from. */
        DRILL
    }

    public Backup withState(long newDivergedBytes, @Nullable Long newDifferingBytes, boolean newHeld) {
        return new Backup(
                id,
                group,
                region,
                epoch,
                spannedEpochs,
                forkSnapshot,
                forkTimeMillis,
                sealTimeMillis,
                requestId,
                operator,
                spec,
                newDivergedBytes,
                newDifferingBytes,
                cause,
                newHeld);
    }
}
