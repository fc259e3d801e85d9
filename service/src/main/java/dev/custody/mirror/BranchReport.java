package dev.custody.mirror;

import dev.custody.model.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link PeerReport} about peer branches and the copy that is crossing the link.
 *
 * @param acceptsChunks whether the sender's branch can grow now
 * @param sealedSnapshotIds the snapshots that the sender retains outside its live history, until a backup is copied
 * @param offer the backup that the sender is copying
 * @param progress the sender's answer to the last offer that it has received
 * @param formerBranchIds the snapshots of resolved splits that the sender keeps until a second copy replaces them
 */
public record BranchReport(
        @Wire(1) boolean acceptsChunks,
        @Wire(2) List<UUID> sealedSnapshotIds,
        @Wire(3) @Nullable CopyOffer offer,
        @Wire(4) @Nullable CopyProgress progress,
        @Wire(5) List<UUID> formerBranchIds) {}
