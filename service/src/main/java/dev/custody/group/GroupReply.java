package dev.custody.group;

import dev.custody.mirror.link.RateHistory;
import dev.custody.model.Backup;
import dev.custody.model.BlockBatch;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.Protection;
import dev.custody.model.Stall;
import dev.custody.model.WriteRestriction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The reply to a {@link GroupRequest}. Where {@code error} is not null, the other components have no meaning. */
public sealed interface GroupReply {
    default @Nullable DiskError error() {
        return null;
    }

    /**
     * A group's committed state in this region.
     *
     * @param priority like {@code rpoMillis}, null until the group has been created here or its first snapshot has arrived
     * @param lagSeconds like {@code ageSeconds}: 0 only if the standby holds every acknowledged write; null on a standby,
     *     and while the standby holds no snapshot that this region retains
     * @param divergedBytes the blocks written since the fork or, outside a split, since the standby's snapshot; all
     *     stored blocks if there is no such snapshot; an upper bound once there are tens of thousands of separate ranges
     * @param divergedDataBytes {@code divergedBytes} without the zeroed and trimmed ranges
     * @param peer the last record seen from the peer region
     * @param remainingBytes the data of the current delta that the standby has not confirmed
     * @param runningServers the managed servers last reported as running
     * @param requestRecordCount how many records the request table has ever received
     * @param lastWriteTimeMillis null if there has been no write since the region was last standby
     * @param linkBytesPerSecond the configured ceiling of the region's sending direction
     */
    record Status(
            String name,
            long term,
            @Nullable Integer priority,
            Map<String, String> labels,
            @Nullable Long rpoMillis,
            CustodyState state,
            long epoch,
            boolean splitBrainRisk,
            Protection protection,
            @Nullable Stall stall,
            @Nullable Double lagSeconds,
            @Nullable Double ageSeconds,
            WriteRestriction writeRestriction,
            long divergedBytes,
            long divergedDataBytes,
            @Nullable UUID forkSnapshot,
            @Nullable PeerStatus peer,
            long remainingBytes,
            List<String> runningServers,
            int backupCount,
            long requestRecordCount,
            boolean deleted,
            @Nullable Long forkTimeMillis,
            @Nullable Long lastWriteTimeMillis,
            long linkBytesPerSecond)
            implements GroupReply {}

    /** The status with the large parts of a group's state. {@code backups} is one page of them, oldest first. */
    record Detail(
            Status status,
            @Nullable GroupSpec spec,
            List<HistoryEvent> history,
            List<Backup> backups,
            boolean hasMoreBackups)
            implements GroupReply {}

    /** {@code protection} is the peer's own last report, which tells a standby when a resync has finished. */
    record PeerStatus(boolean reachable, CustodyState state, long epoch, UUID takeoverId, Protection protection) {}

    /** A custody change in this region. {@code action} is create, takeover, release or stand_down. */
    record HistoryEvent(String action, long epoch, long timeMillis, String requestId, String operator) {}

    /** {@code forkSnapshot} is null, and {@code disks} empty, if the regions retain no common snapshot. */
    record Diff(@Nullable DiskError error, @Nullable UUID forkSnapshot, List<DiskDiff> disks) implements GroupReply {}

    record DiskDiff(String diskName, long divergedBytes, long differingBytes) {}

    /** {@code snapshotId} is null if the snapshot is not retained. */
    record Pinned(@Nullable UUID snapshotId, List<DiskSpec> disks) implements GroupReply {}

    record Digest(@Nullable DiskError error, byte[] sha256, long endOffset, long dataBytes) implements GroupReply {}

    record Acknowledged() implements GroupReply {}

    /**
     * The delta of one resync. Only {@code recentLinkBytes} counts bytes after compression.
     *
     * @param begun whether the request is the group's latest resync; if not, {@code totalBytes} is that of a future one
     */
    record ResyncProgress(
            boolean begun,
            boolean complete,
            long totalBytes,
            long receivedBytes,
            RateHistory dataHistory,
            long recentLinkBytes,
            long ceilingBytesPerSecond,
            int peerNodeCount)
            implements GroupReply {
        /** Returns this progress as it is {@code elapsedMillis} later, if nothing has arrived. */
        public ResyncProgress addSilence(long elapsedMillis) {
            return new ResyncProgress(
                    begun,
                    complete,
                    totalBytes,
                    receivedBytes,
                    dataHistory.addSilence(elapsedMillis),
                    recentLinkBytes,
                    ceilingBytesPerSecond,
                    peerNodeCount);
        }
    }

    record Command(CommandResult result) implements GroupReply {}

    /** {@code message} explains an error to the NBD client. {@code writerSessionId} is 0 if the disk has no writer. */
    record Attached(
            @Nullable DiskError error,
            String message,
            @Nullable Attachment attachment,
            long writerSessionId) implements GroupReply {}

    record WriterOpened(@Nullable DiskError error, long currentSessionId) implements GroupReply {}

    record Written(@Nullable DiskError error) implements GroupReply {}

    record Data(@Nullable DiskError error, byte[] data) implements GroupReply {}

    /** All the ranges with data from the requested offset to {@code endOffset}, in order. The rest reads as zero. */
    record Allocation(@Nullable DiskError error, List<ByteRange> dataRanges, long endOffset) implements GroupReply {}

    record ByteRange(long offset, long length) {}

    /** All the data blocks from the requested offset to {@code endOffset}; the last block may extend past the disk. */
    record AllocatedData(@Nullable DiskError error, BlockBatch blocks, long endOffset) implements GroupReply {}
}
