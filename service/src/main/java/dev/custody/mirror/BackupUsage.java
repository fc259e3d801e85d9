package dev.custody.mirror;

import dev.custody.model.Wire;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What a region does with its copies of a group's backups, as far as that restricts the peer's copies.
 *
 * @param usedIds the backups that a restore reads or is about to read
 * @param deletingIds the backups that the sender is deleting, or has just deleted, as part of a deletion in both regions
 * @param formerBranchIds the snapshots of resolved splits that the sender keeps until a second copy replaces them
 * @param allCopiesHolds by backup ID, the holds that the sender was told to apply to all copies
 * @param damagedIds the backups of which the sender is known to have lost blocks
 * @param refusedDeletions by backup ID, the job of a deletion in both regions that the sender has just refused for good
 */
public record BackupUsage(
        @Wire(1) List<String> heldIds,
        @Wire(2) List<String> usedIds,
        @Wire(3) List<String> deletingIds,
        @Wire(4) List<UUID> formerBranchIds,
        @Wire(5) Map<String, Boolean> allCopiesHolds,
        @Wire(6) List<String> damagedIds,
        @Wire(7) Map<String, String> refusedDeletions) {
    public static final BackupUsage NONE =
            new BackupUsage(List.of(), List.of(), List.of(), List.of(), Map.of(), List.of(), Map.of());
}
