package dev.custody.group.rpc;

import dev.custody.mirror.Layout;
import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSource;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PlannedCustody;
import dev.custody.model.ServerAction;
import dev.custody.model.Wire;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request to a group's primary, with reply type {@code R}. Every request is safe to resend. */
public sealed interface GroupRequest<R extends GroupReply> {
    /** Returns whether an NBD client or an export waits for the reply. Such requests overtake all others. */
    default boolean isDiskRequest() {
        return this instanceof Write
                || this instanceof Read
                || this instanceof OpenWriter
                || this instanceof DetachWriter
                || this instanceof AwaitAdmission
                || this instanceof Attach
                || this instanceof ListAllocation
                || this instanceof ListBackupChanges
                || this instanceof ReadAllocated;
    }

    /** Returns the node whose replica must answer, or null if that is the primary. */
    default @Nullable String replicaNode() {
        return null;
    }

    @Wire(1)
    record GetStatus() implements GroupRequest<GroupReply.Status> {}

    /** Like {@link GetStatus}, but reads no index: {@code divergedBytes} is always an upper bound. */
    @Wire(2)
    record GetQuickStatus() implements GroupRequest<GroupReply.Status> {}

    @Wire(330)
    record ListRepairs() implements GroupRequest<GroupReply.Repairs> {}

    /**
     * Reads the status and one page of backups.
     *
     * @param afterBackupId the page starts after this backup, or with the oldest if it is null or unknown
     * @param includesScheduled whether to list all scheduled points
     * @param pointIds the scheduled points that are listed in any case
     */
    @Wire(3)
    record GetDetail(
            @Wire(1) @Nullable String afterBackupId,
            @Wire(2) boolean includesScheduled,
            @Wire(3) List<String> pointIds) implements GroupRequest<GroupReply.Detail> {
        public GetDetail(@Nullable String afterBackupId) {
            this(afterBackupId, false, List.of());
        }

        public GetDetail continueAfter(String backupId) {
            return new GetDetail(backupId, includesScheduled, pointIds);
        }
    }

    /** Compares the ranges written since the fork with the fork's content. Takes time in proportion to them. */
    @Wire(4)
    record DiffWithFork() implements GroupRequest<GroupReply.Diff> {}

    /** Keeps a snapshot readable until it has been unused for a minute. Null stands for the oldest one retained. */
    @Wire(5)
    record PinSnapshot(@Wire(1) @Nullable UUID snapshotId) implements GroupRequest<GroupReply.Pinned> {}

    /** Digests a prefix, of about 32 MiB of data at most, of a range in a pinned snapshot. */
    @Wire(6)
    record DigestRange(
            @Wire(1) UUID snapshotId,
            @Wire(2) String diskName,
            @Wire(3) long offset,
            @Wire(4) long endOffset,
            @Wire(5) @Nullable String replicaNode)
            implements GroupRequest<GroupReply.Digest> {}

    /** Replaces the replicas on {@code nodeNames} with copies of another. A node of release 0.4.0 sends no {@code requestId}. */
    @Wire(161)
    record RebuildReplicas(
            @Wire(1) List<String> nodeNames,
            @Wire(2) boolean dryRun,
            @Wire(3) @Nullable String requestId) implements GroupRequest<GroupReply.RebuildSources> {
        public RebuildReplicas(List<String> nodeNames, boolean dryRun) {
            this(nodeNames, dryRun, null);
        }
    }

    /**
     * Makes a new group active in this region, or changes the spec of an active one.
     *
     * @param readLogIndex a change is refused if the spec or the custody has changed after this entry, unless it is null
     * @param force lets a deleted group or a removed disk be created again although its former clients could reconnect
     * @param removesDisks lets {@code spec} lack disks. The outcome is {@code RUNNING} while their servers stop, and the request must then be repeated
     * @param sources by disk name; ignored for the disks that exist
     */
    @Wire(7)
    record ApplySpec(
            @Wire(1) GroupSpec spec,
            @Wire(2) boolean dryRun,
            @Wire(3) @Nullable Long readLogIndex,
            @Wire(10) boolean force,
            @Wire(4) String requestId,
            @Wire(5) String operator,
            @Wire(20) boolean removesDisks,
            @Wire(21) Map<String, DiskSource> sources)
            implements GroupRequest<GroupReply.Command> {
        public ApplySpec(GroupSpec spec, boolean dryRun) {
            this(spec, dryRun, null, false);
        }

        public ApplySpec(GroupSpec spec, boolean dryRun, @Nullable Long readLogIndex, boolean force) {
            this(spec, dryRun, readLogIndex, force, "apply", "anonymous", false, Map.of());
        }
    }

    /**
     * One attempt of an operator's request. If the group's request table already holds {@code requestId}, that result
     * is returned instead.
     *
     * @param number starts at 1, and rises when an interrupted or {@code peer_unreachable} group is retried
     * @param term the group's term when the attempt was dispatched; the attempt is aborted if a failover has followed
     * @param expectedEpoch the local epoch when the request was first submitted
     * @param requestRecordCount that of the group's status at the attempt's dispatch or, below feature level 2, at the submission
     * @param jobDependencies the groups in {@code start_after} that belong to the same job
     */
    record Attempt(
            @Wire(1) String requestId,
            @Wire(2) int number,
            @Wire(3) long term,
            @Wire(4) long expectedEpoch,
            @Wire(5) long requestRecordCount,
            @Wire(6) String operator,
            @Wire(7) boolean dryRun,
            @Wire(500) List<String> jobDependencies) {
        public Attempt(
                String requestId,
                int number,
                long term,
                long expectedEpoch,
                long requestRecordCount,
                String operator,
                boolean dryRun) {
            this(requestId, number, term, expectedEpoch, requestRecordCount, operator, dryRun, List.of());
        }
    }

    /** Follows a reply with {@link GroupReply.Command#awaitsServers}. Answers with {@code result} once the servers are ready, or with a failure. */
    @Wire(500)
    record AwaitServers(
            @Wire(1) String requestId,
            @Wire(2) JobAction action,
            @Wire(3) JobTarget target,
            @Wire(4) CommandResult result)
            implements GroupRequest<GroupReply.Command> {}

    /** Omits what ended before {@code sinceMillis}. */
    @Wire(502)
    record GetRpoHistory(@Wire(1) long sinceMillis) implements GroupRequest<GroupReply.RpoRecord> {}

    /** Finds the latest timeline of a request, or of one of its steps. */
    @Wire(503)
    record FindTimeline(@Wire(1) String requestId) implements GroupRequest<GroupReply.Timeline> {}

    /** Reads the state budget of the group's shard on one of its in-sync members. From feature level 2. */
    @Wire(504)
    record GetStateUsage(@Wire(1) String nodeName) implements GroupRequest<GroupReply.StateUsage> {}

    /** Asks a group in the caller's {@code start_after} whether it is ready. Without {@code queriesPeer}, a standby answers from the peer's last report. */
    @Wire(501)
    record GetReadiness(@Wire(1) boolean queriesPeer) implements GroupRequest<GroupReply.Readiness> {}

    /**
     * Like {@link GetQuickStatus}, but first waits for a step in the peer region: the takeover that {@code planned} names, or the copy
     * of {@code backupId} for a restore, which this request starts. The wait also ends if the step fails or times out.
     */
    @Wire(24)
    record AwaitPeerStep(
            @Wire(1) Attempt attempt,
            @Wire(2) @Nullable PlannedCustody planned,
            @Wire(3) @Nullable String backupId) implements GroupRequest<GroupReply.Status> {}

    /** With {@code planned}, it needs an answer from the peer, and both regions' custody must be as planned. */
    @Wire(8)
    record TakeOver(
            @Wire(1) Attempt attempt,
            @Wire(2) boolean force,
            @Wire(3) @Nullable PlannedCustody planned) implements GroupRequest<GroupReply.Command> {
        public TakeOver(Attempt attempt, boolean force) {
            this(attempt, force, null);
        }
    }

    /** Answers after the release and, while the peer is a reachable standby, after it holds the final snapshot. */
    @Wire(9)
    record Release(@Wire(1) Attempt attempt) implements GroupRequest<GroupReply.Command> {}

    /**
     * The losing side of a resync. Answers with a refusal, or with {@code DONE} after the seal.
     *
     * @param reseed uses the empty initial snapshot as the fork, and also applies to a standby
     * @param submitTimeMillis the job's; 0 from a controller of release 0.4.0
     * @param submitRecordCount the group's count of request records at the job's submission; likewise 0
     */
    @Wire(10)
    record StandDown(
            @Wire(1) Attempt attempt,
            @Wire(2) @Nullable UUID expectedPeerTakeoverId,
            @Wire(3) boolean reseed,
            @Wire(4) @Nullable PlannedCustody planned,
            @Wire(5) @Nullable Long expectedPeerEpoch,
            @Wire(6) long submitTimeMillis,
            @Wire(7) long submitRecordCount)
            implements GroupRequest<GroupReply.Command> {
        public StandDown(Attempt attempt, @Nullable UUID expectedPeerTakeoverId, boolean reseed) {
            this(attempt, expectedPeerTakeoverId, reseed, null, null, 0, 0);
        }
    }

    /**
     * Any action that has no request type of its own. {@code force} lets a restore, a drill or a failover ignore clients.
     *
     * @param confirmedMessage for a clear or a restore in place, the message of the dry run that the operator has seen
     */
    @Wire(11)
    record Change(
            @Wire(1) Attempt attempt,
            @Wire(2) JobAction action,
            @Wire(3) JobTarget target,
            @Wire(4) boolean force,
            @Wire(25) @Nullable String confirmedMessage)
            implements GroupRequest<GroupReply.Command> {
        public Change(Attempt attempt, JobAction action, JobTarget target, boolean force) {
            this(attempt, action, target, force, null);
        }

        public Change(Attempt attempt, JobAction action, JobTarget target) {
            this(attempt, action, target, false);
        }
    }

    /** Creates the group as a clone of a backup of {@code originGroup}. It acts once for each {@code requestId}, and decides again after a refusal only for a higher {@code attemptNumber}. {@code dataBytes} is an upper bound on what the clone has to copy. */
    @Wire(12)
    record CreateClone(
            @Wire(1) String requestId,
            @Wire(2) String operator,
            @Wire(3) String originGroup,
            @Wire(4) String backupId,
            @Wire(5) Layout layout,
            @Wire(6) boolean dryRun,
            @Wire(7) int attemptNumber,
            @Wire(10) boolean force,
            @Wire(11) long dataBytes)
            implements GroupRequest<GroupReply.Command> {}

    /** Keeps the backup of {@code source} for a new disk of {@code groupName}, until {@link ReleaseOrigin}. A null {@code requestId} only checks. */
    @Wire(350)
    record RetainDisk(
            @Wire(1) DiskSource source,
            @Wire(2) String groupName,
            @Wire(3) @Nullable String requestId) implements GroupRequest<GroupReply.RetainedDisk> {}

    /** Answers {@code RUNNING} while the group reads, or may come to read, from the disk that {@code requestId} has retained. */
    @Wire(351)
    record CheckOrigin(@Wire(1) String requestId) implements GroupRequest<GroupReply.Command> {}

    /** Tells the origin that the clone which {@code requestId} created no longer reads from it. */
    @Wire(13)
    record ReleaseOrigin(@Wire(1) String requestId) implements GroupRequest<GroupReply.Command> {}

    /**
     * Ends attempts up to {@code attemptNumber}. Answers {@code INTERRUPTED} once they can no longer act or, if one has
     * passed its point of no return, with its result.
     *
     * @param operator that of the attempt; null from a controller of 0.4.0
     * @param isCancellation whether the job was cancelled, which replaces {@code INTERRUPTED} by {@code CANCELLED}
     */
    @Wire(14)
    record AbortAttempt(
            @Wire(1) String requestId,
            @Wire(2) JobAction action,
            @Wire(3) int attemptNumber,
            @Wire(4) long requestRecordCount,
            @Wire(5) JobTarget target,
            @Wire(510) @Nullable String operator,
            @Wire(511) boolean isCancellation)
            implements GroupRequest<GroupReply.Command> {
        public AbortAttempt(
                String requestId, JobAction action, int attemptNumber, long requestRecordCount, JobTarget target) {
            this(requestId, action, attemptNumber, requestRecordCount, target, null, false);
        }
    }

    /**
     * Gives a job's resync a link priority in place of the group's own, before or after its stand-down.
     *
     * @param priority null to return to the group's own
     * @param version rises with each change of the job's priority, so that a delayed request does not undo a later one
     */
    @Wire(15)
    record PrioritizeResync(
            @Wire(1) String requestId,
            @Wire(2) @Nullable Integer priority,
            @Wire(3) int version) implements GroupRequest<GroupReply.Acknowledged> {}

    /** Asks the losing side how much of a resync's delta it has received, in all and in the last {@code intervalMillis}. */
    @Wire(16)
    record GetResyncProgress(
            @Wire(1) String requestId,
            @Wire(2) long intervalMillis,
            @Wire(3) boolean includesBacklog,
            @Wire(4) boolean isReseed)
            implements GroupRequest<GroupReply.ResyncProgress> {
        public static final long MAX_INTERVAL_MILLIS = 30_000;

        public GetResyncProgress(String requestId) {
            this(requestId, MAX_INTERVAL_MILLIS, false, false);
        }

        /** For a forecast. The group also asks the survivor for a newer backlog. */
        public GetResyncProgress(String requestId, long intervalMillis) {
            this(requestId, intervalMillis, true, false);
        }

        /** A group that the job has not reached yet cannot know that its delta will be a full copy. */
        public GetResyncProgress withAction(JobAction action) {
            return new GetResyncProgress(requestId, intervalMillis, includesBacklog, action == JobAction.RESEED);
        }
    }

    /**
     * Attaches to a live disk or, with {@code backupId}, a backup's. The first five components are the export name's.
     *
     * @param unguardedWriter is logged before a successful reply, unless it is null
     * @param connection null if the client is not going to write
     */
    @Wire(17)
    record Attach(
            @Wire(1) String diskName,
            @Wire(2) @Nullable Long epoch,
            @Wire(3) @Nullable String backupId,
            @Wire(4) @Nullable UUID instanceId,
            @Wire(7) @Nullable Long instanceNumber,
            @Wire(5) @Nullable UnguardedWriter unguardedWriter,
            @Wire(8) @Nullable Connection connection)
            implements GroupRequest<GroupReply.Attached> {
        public Attach(String diskName, @Nullable Long epoch, @Nullable String backupId) {
            this(diskName, epoch, backupId, null, null, null, null);
        }
    }

    /**
     * An NBD connection to the gateway of {@code nodeName}.
     *
     * @param fencedWriteAgeMillis null unless that gateway has just fenced a write to the disk from the same client identity
     */
    record Connection(
            @Wire(1) String nodeName,
            @Wire(2) long connectionId,
            @Wire(3) @Nullable ExternalClient client,
            @Wire(4) @Nullable Long fencedWriteAgeMillis) {}

    @Wire(342)
    record ReadServerLogs(@Wire(1) String serverName) implements GroupRequest<GroupReply.Logs> {}

    @Wire(340)
    record ListServers() implements GroupRequest<GroupReply.Servers> {}

    /**
     * Moves or restarts a server.
     *
     * @param nodeName the target; optional for a restart, and for the end of a handover, whose target it must then be
     * @param readLogIndex the change is refused if another request has declared a handover after this entry
     * @param instanceNumber that of a declared handover's target, if it is known
     * @param ifDetached refuses the end of a handover while the side that it would fence is attached
     */
    @Wire(341)
    record ChangeServer(
            @Wire(1) String serverName,
            @Wire(2) ServerAction action,
            @Wire(3) @Nullable String nodeName,
            @Wire(4) String requestId,
            @Wire(5) long readLogIndex,
            @Wire(6) boolean dryRun,
            @Wire(20) @Nullable Long instanceNumber,
            @Wire(21) boolean ifDetached)
            implements GroupRequest<GroupReply.ServerChanged> {}

    /**
     * Makes {@code sessionId}, which is random, the disk's only writer if {@code expectedSessionId} is the current one.
     * The previous session is fenced. The reply names the current session either way. It fails with
     * {@link DiskError#STALE_ATTACHMENT} if a gateway other than {@code gatewayId} has written since the attach.
     */
    @Wire(25)
    record OpenWriter(
            @Wire(1) Attachment attachment,
            @Wire(2) long gatewayId,
            @Wire(3) long sessionId,
            @Wire(4) long expectedSessionId,
            @Wire(20) boolean replacesFailedSession)
            implements GroupRequest<GroupReply.WriterOpened> {
        public OpenWriter(Attachment attachment, long gatewayId, long sessionId, long expectedSessionId) {
            this(attachment, gatewayId, sessionId, expectedSessionId, false);
        }
    }

    /**
     * Writes {@code data}, or {@code length} zeroes if it is null, atomically and at any alignment. A session's writes
     * are numbered from 1 without gaps, and each takes effect once, in that order. After any error the session's later
     * writes never complete: cancel them and open a new session.
     *
     * @param blocks replaces {@code data} with a buffer that the primary logs without a copy; its addresses are ignored
     */
    @Wire(19)
    record Write(
            @Wire(1) Attachment attachment,
            @Wire(2) long sessionId,
            @Wire(3) long sequence,
            @Wire(4) long offset,
            @Wire(5) long length,
            @Wire(6) byte @Nullable [] data,
            @Wire(7) @Nullable BlockBatch blocks)
            implements GroupRequest<GroupReply.Written> {
        /** A smaller write is copied anyway, into the entry that it shares with others. */
        private static final int MIN_BLOCKS_BYTES = 64 << 10;

        /** What a node may have unanswered for one group without a {@link GroupMessage.WriteGrant}. */
        public static final int STANDING_CREDIT_BYTES = 256 << 10;

        /** Identifies a write within its group. */
        public record Id(@Wire(1) long sessionId, @Wire(2) long sequence) {}

        public Write(
                Attachment attachment,
                long sessionId,
                long sequence,
                long offset,
                long length,
                byte @Nullable [] data) {
            this(attachment, sessionId, sequence, offset, length, data, null);
        }

        /** Returns whether the data of such a write may travel as {@code blocks}. */
        public static boolean allowsBlocks(long offset, long length) {
            return offset % Blocks.BLOCK_BYTES == 0
                    && length % Blocks.BLOCK_BYTES == 0
                    && length >= MIN_BLOCKS_BYTES
                    && length <= BlockBuffer.MAX_POOLED_BYTES;
        }

        public Id getId() {
            return new Id(sessionId, sequence);
        }

        public int countDataBytes() {
            return blocks != null ? blocks.getDataByteCount() : data == null ? 0 : data.length;
        }

        public boolean isZeroing() {
            return data == null && blocks == null;
        }

        public boolean hasValidLength() {
            return isZeroing() || (countDataBytes() == length && (blocks == null || allowsBlocks(offset, length)));
        }

        /** Returns the data in either form as an array, or null for zeroes. */
        public byte @Nullable [] readData() {
            return blocks == null ? data : blocks.copyData();
        }

        /** Returns the write with its own reference to {@code blocks}. That of a message ends with its handler. */
        public Write retainBlocks() {
            return blocks == null ? this : withBlocks(blocks.retainAt(0));
        }

        public void releaseBlocks() {
            if (blocks != null) {
                blocks.releaseData();
            }
        }

        public Write withBlocks(BlockBatch newBlocks) {
            return new Write(attachment, sessionId, sequence, offset, length, null, newBlocks);
        }

        public Write withData(byte @Nullable [] newData) {
            return new Write(attachment, sessionId, sequence, offset, length, newData);
        }
    }

    /**
     * Reports the end of an {@link ExternalClient}'s connection.
     *
     * @param connectionId that of a connection which has ended with DISC, or 0
     * @param abortedConnectionId that of one which has ended otherwise, and whose entry stays
     */
    @Wire(40)
    record DetachWriter(
            @Wire(1) long connectionId, @Wire(2) @Nullable Long abortedConnectionId)
            implements GroupRequest<GroupReply.Acknowledged> {
        public DetachWriter(long connectionId) {
            this(connectionId, null);
        }
    }

    /** Is answered once a read or, with {@code isWrite}, a write of the attachment would neither be paced nor held. */
    @Wire(140)
    record AwaitAdmission(
            @Wire(1) Attachment attachment, @Wire(2) boolean isWrite)
            implements GroupRequest<GroupReply.Acknowledged> {}

    @Wire(20)
    record Read(
            @Wire(1) Attachment attachment,
            @Wire(2) long offset,
            @Wire(3) int length) implements GroupRequest<GroupReply.Data> {}

    /** Lists the ranges that hold data or, with {@code sinceBackupId}, that may differ from that backup, in a prefix of the given range. */
    @Wire(21)
    record ListAllocation(
            @Wire(1) Attachment attachment,
            @Wire(2) long offset,
            @Wire(3) long length,
            @Wire(4) @Nullable String sinceBackupId,
            @Wire(5) long readerId,
            @Wire(6) boolean endsClaim,
            @Wire(7) boolean delaysClaimEnd)
            implements GroupRequest<GroupReply.Allocation> {
        public ListAllocation(Attachment attachment, long offset, long length, @Nullable String sinceBackupId) {
            this(attachment, offset, length, sinceBackupId, 0, false, false);
        }

        /** Returns whether the request only renews or ends the claim of {@code readerId} on its backups. The ID 0 is shared. */
        public boolean isClaim() {
            return length == 0 && attachment.backupId() != null;
        }

        public ListAllocation(Attachment attachment, long offset, long length) {
            this(attachment, offset, length, null);
        }
    }

    /** Like {@link ListAllocation}, for the ranges of a backup's disk that were written since its fork. */
    @Wire(22)
    record ListBackupChanges(
            @Wire(1) Attachment attachment, @Wire(2) long offset) implements GroupRequest<GroupReply.Allocation> {}

    /**
     * Reads about 1 MiB of the data blocks at or after the block-aligned {@code offset}, skipping holes.
     *
     * @param isForStoredCopy whether a damaged block that an absent replica may hold fails the read, and is not marked as lost
     * @param sinceBackupId unless null, only the blocks that may differ from that backup are read, with zero extents for holes
     */
    @Wire(23)
    record ReadAllocated(
            @Wire(1) Attachment attachment,
            @Wire(2) long offset,
            @Wire(3) boolean isForStoredCopy,
            @Wire(4) @Nullable String sinceBackupId)
            implements GroupRequest<GroupReply.AllocatedData> {
        public ReadAllocated(Attachment attachment, long offset) {
            this(attachment, offset, false, null);
        }
    }
}
