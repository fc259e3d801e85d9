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
        @Wire(1) @Stored("id") String id,
        @Wire(2) @Stored("group") String group,
        @Wire(3) @Stored("region") String region,
        @Wire(4) @Stored("epoch") long epoch,
        @Wire(5) @Stored("spannedEpochs") List<Long> spannedEpochs,
        @Wire(6) @Stored("forkSnapshot") UUID forkSnapshot,
        @Wire(7) @Stored("forkTimeMillis") long forkTimeMillis,
        @Wire(8) @Stored("sealTimeMillis") long sealTimeMillis,
        @Wire(9) @Stored("requestId") String requestId,
        @Wire(10) @Stored("operator") String operator,
        @Wire(11) @Stored("spec") GroupSpec spec,
        @Wire(12) @Stored("divergedBytes") long divergedBytes,
        @Wire(13) @Stored("differingBytes") @Nullable Long differingBytes,
        @Wire(14) @Stored("cause") Cause cause,
        @Wire(15) @Stored("held") boolean held) {
    /** What ended the state that the backup holds. */
    public enum Cause {
        @Wire(1)
        @Stored("STAND_DOWN")
        STAND_DOWN,
        @Wire(2)
        @Stored("RESTORE_IN_PLACE")
        RESTORE_IN_PLACE,
        /** Not a backup to operators: the snapshot that a running drill reads from. */
        @Wire(3)
        @Stored("DRILL")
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
