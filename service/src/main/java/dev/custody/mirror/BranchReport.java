package dev.custody.mirror;

import dev.custody.model.Wire;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link PeerReport} about peer branches and the copies of backups.
 *
 * @param acceptsChunks whether the sender's branch can grow now
 * @param sealedSnapshotIds the snapshots that the sender retains outside its live history, until a backup is copied
 * @param offer the backup that the sender is copying
 * @param progress the sender's answer to the last offer that it has received
 * @param asksForCopyCapacity whether the dry run of a copy waits for the receiver's {@code copyCapacity}
 * @param copyCapacity null unless the receiver's last report has asked for it
 */
public record BranchReport(
        @Wire(1) boolean acceptsChunks,
        @Wire(2) List<UUID> sealedSnapshotIds,
        @Wire(3) @Nullable CopyOffer offer,
        @Wire(4) @Nullable CopyProgress progress,
        @Wire(5) @Nullable BackupUsage usage,
        @Wire(6) boolean asksForCopyCapacity,
        @Wire(7) @Nullable CopyCapacity copyCapacity) {
    /** A field that a released message lacks must be optional. */
    public BackupUsage resolveUsage() {
        return Objects.requireNonNullElse(usage, BackupUsage.NONE);
    }
}
