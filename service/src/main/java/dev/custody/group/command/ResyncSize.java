package dev.custody.group.command;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.PeerBranch;
import dev.custody.mirror.PeerReport;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a resync starts, and upper bounds on the data that follows from that.
 *
 * @param adoptedBytes what the adopted branch already holds
 * @param deltaBytes the survivor's delta
 * @param requiredBytes the part of that delta that is not staged yet
 */
record ResyncSize(boolean adoptsBranch, long adoptedBytes, long deltaBytes, long requiredBytes) {

    /** A branch that the fresh {@code report} does not list is from a history that the peer has abandoned or lost. */
    static ResyncSize compute(
            PrimaryContext context, PeerReport report, @Nullable UUID forkSnapshotId, boolean isReseed) {
        if (isReseed) {
            return new ResyncSize(false, 0, report.storedBytes(), report.storedBytes());
        }
        PeerBranch branch = context.getProposed().getBranch();
        long branchBytes = context.getCommitted().getBranch().estimateDataBytes(context.getLayers());
        long deltaBytes = report.unmirroredBytes();
        boolean isListed = branch.isListedIn(report.record().snapshotIds());
        if (isListed && branch.startsAt(forkSnapshotId) && !branch.belongsToBackup()) {
            return new ResyncSize(true, branchBytes, deltaBytes, Math.max(0, deltaBytes - branch.getStagedBytes()));
        }
        // The peer counts from a branch that it lists.
        long bytesSinceFork = deltaBytes + (isListed ? branchBytes : 0);
        return new ResyncSize(false, 0, bytesSinceFork, bytesSinceFork);
    }
}
