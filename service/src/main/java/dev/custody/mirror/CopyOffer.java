package dev.custody.mirror;

import dev.custody.model.Backup;
import dev.custody.model.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Asks the peer to store a backup, which then crosses as a delta from a snapshot that both regions hold.
 *
 * @param label its {@code changeList} is that of a copy whose region lacks the fork
 * @param historyIds the sealed snapshots that precede the backup, one of which may be the peer's branch
 * @param reseeded whether a reseed sealed them; the regions' copies may then differ, so none can be the base
 * @param automatic whether no operator waits for the copy, so that it may use spare space only
 * @param dataBytes an upper bound on the delta's data
 * @param restoreRequestId the receiver's restore in place that needs the copy, if any
 */
public record CopyOffer(
        @Wire(1) UUID copyId,
        @Wire(2) UUID baseSnapshotId,
        @Wire(3) Backup label,
        @Wire(4) Layout layout,
        @Wire(5) List<UUID> historyIds,
        @Wire(6) boolean reseeded,
        @Wire(7) boolean automatic,
        @Wire(8) long dataBytes,
        @Wire(9) @Nullable String restoreRequestId) {
    /** Identifies the delta from the backup to its fork, which follows the copy {@code copyId} if the receiver lacks the fork. */
    public static UUID deriveForkCopyId(UUID copyId) {
        return new UUID(copyId.getMostSignificantBits(), ~copyId.getLeastSignificantBits());
    }
}
