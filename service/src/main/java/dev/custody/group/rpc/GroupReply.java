package dev.custody.group.rpc;

import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.AbortedFailover;
import dev.custody.model.Backup;
import dev.custody.model.BlockBatch;
import dev.custody.model.ClientEntries;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RepairProgress;
import dev.custody.model.Reprotection;
import dev.custody.model.RequestRates;
import dev.custody.model.RpoHistory;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerStatus;
import dev.custody.model.SpecEffect;
import dev.custody.model.Stall;
import dev.custody.model.Stored;
import dev.custody.model.SuspensionReason;
import dev.custody.model.Wire;
import dev.custody.model.WriteRestriction;
import dev.custody.storage.StateBudget;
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
     * @param damagedReplicas the nodes whose running replicas await an image of damaged ranges, or a full one
     * @param priority like {@code rpoMillis}, null until the group has been created here or its first snapshot has arrived
     * @param lagSeconds like {@code ageSeconds}: 0 only if the standby holds every acknowledged write; null on a standby,
     *     while writes from before a restart of all replicas are unmirrored, and while the standby holds no snapshot that this region retains
     * @param divergedBytes the blocks written since the fork or, outside a split, since the standby's snapshot; all
     *     stored blocks if there is no such snapshot; an upper bound once there are tens of thousands of separate ranges
     * @param divergedDataBytes {@code divergedBytes} without the zeroed and trimmed ranges
     * @param peer the last record seen from the peer region
     * @param remainingBytes the data of the current delta that the standby has not confirmed
     * @param runningServers the managed servers last reported as running
     * @param requestRecordCount how many records the request table has ever received
     * @param lastWriteTimeMillis null if there has been no write since the creation, or since the region was last standby
     * @param linkBytesPerSecond the configured ceiling of the region's sending direction
     * @param storedBytes the blocks in the primary's replica, with backups and overwritten ones
     * @param peerBranch null unless the group is split, or this region holds a branch of its peer
     * @param nextDeltaBytes an upper bound on the data written since the current delta's snapshot; 0 without a delta
     * @param backupCount without the scheduled points
     * @param recoveryPoints null without a schedule and scheduled points
     */
    @Wire(1)
    record Status(
            @Wire(1) String name,
            @Wire(171) List<String> damagedReplicas,
            @Wire(2) long term,
            @Wire(3) @Nullable Integer priority,
            @Wire(4) Map<String, String> labels,
            @Wire(5) @Nullable Long rpoMillis,
            @Wire(6) CustodyState state,
            @Wire(7) long epoch,
            @Wire(8) boolean splitBrainRisk,
            @Wire(9) Protection protection,
            @Wire(10) @Nullable Stall stall,
            @Wire(11) @Nullable Double lagSeconds,
            @Wire(12) @Nullable Double ageSeconds,
            @Wire(13) WriteRestriction writeRestriction,
            @Wire(40) @Nullable SuspensionReason rpoSuspension,
            @Wire(14) long divergedBytes,
            @Wire(15) long divergedDataBytes,
            @Wire(16) @Nullable UUID forkSnapshot,
            @Wire(17) @Nullable PeerStatus peer,
            @Wire(18) long remainingBytes,
            @Wire(19) List<String> runningServers,
            @Wire(26) List<ServerCondition> serversNotRunning,
            @Wire(57) ClientEntries clientEntries,
            @Wire(20) int backupCount,
            @Wire(21) long requestRecordCount,
            @Wire(22) boolean deleted,
            @Wire(23) @Nullable Long forkTimeMillis,
            @Wire(24) @Nullable Long lastWriteTimeMillis,
            @Wire(25) long linkBytesPerSecond,
            @Wire(27) @Nullable PeerBranchStatus peerBranch,
            @Wire(28) long storedBytes,
            @Wire(29) long nextDeltaBytes,
            @Wire(131) @Nullable RecoveryPointStatus recoveryPoints,
            @Wire(60) RequestRates rates,
            @Wire(500) List<String> startAfter)
            implements GroupReply {}

    /** The status with the large parts of a group's state. {@code backups} is one page of them, oldest first, and {@code deletedPointIds} has those that await their deletion. */
    @Wire(2)
    record Detail(
            @Wire(1) Status status,
            @Wire(2) @Nullable GroupSpec spec,
            @Wire(3) List<HistoryEvent> history,
            @Wire(55) List<SpecChange> specChanges,
            @Wire(4) List<Backup> backups,
            @Wire(5) boolean hasMoreBackups,
            @Wire(6) Map<String, Long> backupStoredBytes,
            @Wire(7) long logIndex,
            @Wire(20) List<RepairProgress> repairs,
            @Wire(40) List<String> deletedPointIds)
            implements GroupReply {}

    /**
     * The peer's last committed record.
     *
     * @param protection the peer's own last report, which tells a standby when a resync has finished
     * @param isRecordAwaited whether the link is up, and the peer's current record has yet to arrive or to commit
     * @param needsWriteLease whether this region acknowledges writes only under the witness terms that the peer has logged
     * @param takeoverLossSeconds the span of writes that a takeover may lose, if that alone prevents an automatic one
     * @param isResyncing whether either side has stood down and lacks the survivor's delta, whatever blocks that
     */
    record PeerStatus(
            @Wire(1) boolean reachable,
            @Wire(2) CustodyState state,
            @Wire(3) long epoch,
            @Wire(4) UUID takeoverId,
            @Wire(5) Protection protection,
            @Wire(6) boolean isRecordAwaited,
            @Wire(70) boolean needsWriteLease,
            @Wire(71) @Nullable Double takeoverLossSeconds,
            @Wire(510) boolean isResyncing) {
        public PeerStatus(
                boolean reachable,
                CustodyState state,
                long epoch,
                UUID takeoverId,
                Protection protection,
                boolean isRecordAwaited) {
            this(reachable, state, epoch, takeoverId, protection, isRecordAwaited, false, null, false);
        }
    }

    /** An apply that changed the spec. {@code detail} has each changed key, with its old and new values. */
    record SpecChange(
            @Wire(1) @Stored("event") HistoryEvent event,
            @Wire(2) @Stored("detail") String detail) {}

    /** A creation, or a request that has acted, in this region. {@code action} is create, stand_down or the job's. */
    record HistoryEvent(
            @Wire(1) @Stored("action") String action,
            @Wire(2) @Stored("epoch") long epoch,
            @Wire(3) @Stored("timeMillis") long timeMillis,
            @Wire(4) @Stored("requestId") String requestId,
            @Wire(5) @Stored("operator") String operator) {}

    /** {@code forkSnapshot} is null, and {@code disks} empty, if the regions retain no common snapshot, or the group is still being copied from {@code originBackupId}. */
    @Wire(3)
    record Diff(
            @Wire(1) @Nullable DiskError error,
            @Wire(2) @Nullable UUID forkSnapshot,
            @Wire(3) List<DiskDiff> disks,
            @Wire(4) @Nullable String originBackupId)
            implements GroupReply {}

    record DiskDiff(
            @Wire(1) String diskName,
            @Wire(2) long divergedBytes,
            @Wire(3) long differingBytes) {}

    /** {@code snapshotId} is null if the snapshot is not retained, or if its pin {@code exceedsLimit}. */
    @Wire(4)
    record Pinned(
            @Wire(1) @Nullable UUID snapshotId,
            @Wire(2) List<DiskSpec> disks,
            @Wire(3) boolean exceedsLimit) implements GroupReply {}

    @Wire(5)
    record Digest(
            @Wire(1) @Nullable DiskError error,
            @Wire(2) byte[] sha256,
            @Wire(3) long endOffset,
            @Wire(4) long dataBytes,
            @Wire(20) @Nullable String replicaId)
            implements GroupReply {}

    /**
     * The intact in-sync members from which a rebuild can copy. If there is none, it was refused.
     *
     * @param lacksSpace whether it was refused because one copy would remain, and a second would not fit
     */
    @Wire(161)
    record RebuildSources(
            @Wire(1) List<String> sourceNodes, @Wire(30) boolean lacksSpace) implements GroupReply {}

    @Wire(330)
    record Repairs(@Wire(1) List<RepairProgress> repairs) implements GroupReply {}
    /** {@code servers} is empty unless the region is active. */
    @Wire(340)
    record Servers(
            @Wire(1) List<ServerStatus> servers, @Wire(2) long logIndex) implements GroupReply {}

    @Wire(342)
    record Logs(@Wire(1) @Nullable ServerLogs logs) implements GroupReply {}

    /** {@code refusal} is null if the change was made, or would be. */
    @Wire(341)
    record ServerChanged(@Wire(1) @Nullable String refusal) implements GroupReply {}

    @Wire(502)
    record RpoRecord(
            @Wire(1) RpoHistory history,
            @Wire(2) long incarnation,
            @Wire(3) List<FormerRpoRecord> formerGroups) implements GroupReply {}

    /** The record of another group that has had the name. Only the last deleted one's {@code labels} are known. */
    record FormerRpoRecord(
            @Wire(1) long incarnation,
            @Wire(2) boolean hasKnownLabels,
            @Wire(3) Map<String, String> labels,
            @Wire(4) RpoHistory history) {}

    @Wire(503)
    record Timeline(@Wire(1) @Nullable RecoveryTimeline timeline) implements GroupReply {}

    /** {@code usage} is null if the node has not reported one. */
    @Wire(504)
    record StateUsage(@Wire(1) StateBudget.@Nullable Usage usage) implements GroupReply {}

    @Wire(6)
    record Acknowledged() implements GroupReply {}

    /**
     * The delta of one resync.
     *
     * @param begun whether the request is the group's latest resync; if not, {@code totalBytes} is that of a future one
     * @param reprotection meaningful only once the request has stood the group down
     * @param backlog that of the survivor, which may be of a later delta; null if it is unknown or was not requested
     * @param nodes the group's replicas and the survivor's primary, with names that are unique across both regions
     */
    @Wire(7)
    record ResyncProgress(
            @Wire(1) boolean begun,
            @Wire(2) boolean complete,
            @Wire(3) long totalBytes,
            @Wire(4) long receivedBytes,
            @Wire(5) RateHistory dataHistory,
            @Wire(12) Arrivals arrivals,
            @Wire(7) long ceilingBytesPerSecond,
            @Wire(9) Reprotection reprotection,
            @Wire(10) @Nullable DeltaBacklog backlog,
            @Wire(11) List<String> nodes)
            implements GroupReply {
        /** Without a backlog or nodes. */
        public ResyncProgress(
                boolean begun,
                boolean complete,
                long totalBytes,
                long receivedBytes,
                RateHistory dataHistory,
                Arrivals arrivals,
                long ceilingBytesPerSecond,
                Reprotection reprotection) {
            this(
                    begun,
                    complete,
                    totalBytes,
                    receivedBytes,
                    dataHistory,
                    arrivals,
                    ceilingBytesPerSecond,
                    reprotection,
                    null,
                    List.of());
        }

        /** Returns this progress as it is {@code elapsedMillis} later, if nothing has arrived. */
        public ResyncProgress addSilence(long elapsedMillis) {
            return new ResyncProgress(
                    begun,
                    complete,
                    totalBytes,
                    receivedBytes,
                    dataHistory.addSilence(elapsedMillis),
                    arrivals,
                    ceilingBytesPerSecond,
                    reprotection,
                    backlog,
                    nodes);
        }
    }

    /**
     * What a dependant needs to know of a group.
     *
     * @param groupNames this group, and then the chain of dependencies that it waits for
     * @param cause why the last of them is not ready
     * @param abortedFailover the peer region's latest, if the group is ready there and the peer was queried
     */
    @Wire(501)
    record Readiness(
            @Wire(1) State state,
            @Wire(2) List<String> groupNames,
            @Wire(3) String cause,
            @Wire(4) @Nullable AbortedFailover abortedFailover)
            implements GroupReply {
        public Readiness(State state, List<String> groupNames, String cause) {
            this(state, groupNames, cause, null);
        }

        public enum State {
            @Wire(1)
            READY,
            /** It is in a wait that has its own timeout. */
            @Wire(2)
            WAITING,
            /** It is not active, does not answer, or its hosts have not reported. */
            @Wire(3)
            PENDING,
            @Wire(4)
            FAILED,
            @Wire(5)
            DELETED,
            @Wire(6)
            READY_IN_PEER,
            /** The peer region answers, and holds custody. */
            @Wire(7)
            PENDING_IN_PEER
        }
    }

    /**
     * The answer to a command.
     *
     * @param demand null except in the dry run of a copy that fits by itself
     * @param awaitsServers whether the result becomes final only through {@link GroupRequest.AwaitServers}
     */
    @Wire(8)
    record Command(
            @Wire(1) CommandResult result,
            @Wire(2) @Nullable SpaceDemand demand,
            @Wire(500) boolean awaitsServers,
            @Wire(20) List<SpecEffect> effects)
            implements GroupReply {
        public Command(CommandResult result, @Nullable SpaceDemand demand, boolean awaitsServers) {
            this(result, demand, awaitsServers, List.of());
        }

        public Command(CommandResult result, @Nullable SpaceDemand demand) {
            this(result, demand, false);
        }

        public Command(CommandResult result) {
            this(result, null);
        }
    }

    /** The numbers are 0 unless {@code result} is done. {@code dataBytes} is an upper bound. */
    @Wire(350)
    record RetainedDisk(
            @Wire(1) CommandResult result,
            @Wire(2) int diskNumber,
            @Wire(3) long sizeBytes,
            @Wire(4) long dataBytes) implements GroupReply {}

    /**
     * The space that a backup's copy would take on each of the peer's {@code nodeNames}.
     *
     * @param shortageResult the copy's result if other copies leave less than {@code requiredBytes} of {@code availableBytes}
     */
    record SpaceDemand(
            @Wire(1) long requiredBytes,
            @Wire(2) long availableBytes,
            @Wire(3) List<String> nodeNames,
            @Wire(4) CommandResult shortageResult) {}

    /** {@code message} explains an error to the NBD client. {@code writerSessionId} is 0 if the disk has no writer. */
    @Wire(9)
    record Attached(
            @Wire(1) @Nullable DiskError error,
            @Wire(2) String message,
            @Wire(3) @Nullable Attachment attachment,
            @Wire(4) long writerSessionId)
            implements GroupReply {}

    /** The disk's session at {@code logIndex}. It accepts no attachment that was granted before {@code fenceIndex}. */
    @Wire(15)
    record WriterOpened(
            @Wire(1) @Nullable DiskError error,
            @Wire(2) long currentSessionId,
            @Wire(3) long logIndex,
            @Wire(4) long fenceIndex)
            implements GroupReply {}

    @Wire(11)
    record Written(@Wire(1) @Nullable DiskError error) implements GroupReply {}

    @Wire(12)
    record Data(@Wire(1) @Nullable DiskError error, @Wire(2) byte[] data) implements GroupReply {}

    /** All the ranges with data from the requested offset to {@code endOffset}, in order. The rest reads as zero. */
    @Wire(13)
    record Allocation(
            @Wire(1) @Nullable DiskError error,
            @Wire(2) List<ByteRange> dataRanges,
            @Wire(3) long endOffset) implements GroupReply {}

    record ByteRange(@Wire(1) long offset, @Wire(2) long length) {}

    /**
     * All the data blocks from the requested offset to {@code endOffset}; the last block may extend past the disk.
     *
     * @param isIncremental whether the omitted ranges equal the request's earlier backup; otherwise they are zero
     */
    @Wire(14)
    record AllocatedData(
            @Wire(1) @Nullable DiskError error,
            @Wire(2) BlockBatch blocks,
            @Wire(3) long endOffset,
            @Wire(4) boolean isIncremental)
            implements GroupReply {}
}
