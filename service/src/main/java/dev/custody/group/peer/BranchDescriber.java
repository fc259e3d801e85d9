package dev.custody.group.peer;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.PeerBranchStatus;
import org.jspecify.annotations.Nullable;

/** Describes both regions' branches for a group's status, in time independent of their size. */
record BranchDescriber(PrimaryContext context, WriteTimes writeTimes) {

    /** A peer that does not answer may have discarded its branch, so the age is then unknown. */
    @Nullable
    PeerBranchStatus describeBranches(long divergedBytes, long stagedBytes, boolean isPeerReachable) {
        GroupState state = context.getCommitted();
        PeerBranch branch = state.getBranch();
        Retained held = branch.findSnapshot();
        Long heldTimeMillis = held == null ? null : held.snapshot().timeMillis();
        long heldBytes = branch.estimateDataBytes(context.getLayers());
        if (!state.getCustody().isSplit()) {
            return branch.getFork() == null ? null : new PeerBranchStatus(null, 0, 0, heldBytes, heldTimeMillis);
        }
        Retained base = state.findDeltaBase();
        Retained mirrored = base != null ? base : state.findLikelyFork();
        if (mirrored == null) {
            return new PeerBranchStatus(null, 0, divergedBytes, heldBytes, heldTimeMillis);
        }
        long unmirroredBytes = ChangeSize.estimateChanges(
                        context.getLayers(),
                        mirrored.layerId(),
                        state.getChain().getHeadLayerId())
                .dataBytes();
        long remainingBytes = Math.clamp(unmirroredBytes + state.getUncopiedBytes() - stagedBytes, 0, divergedBytes);
        Double ageSeconds = isPeerReachable && writeTimes.isAgeKnownAfter(mirrored.layerId())
                ? writeTimes.measureAgeAfter(mirrored.layerId()) / 1000.0
                : null;
        return new PeerBranchStatus(
                ageSeconds, divergedBytes - remainingBytes, remainingBytes, heldBytes, heldTimeMillis);
    }
}
