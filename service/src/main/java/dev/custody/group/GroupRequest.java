package dev.custody.group;

import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PlannedCustody;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request to a group's primary, with reply type {@code R}. Every request is safe to resend. */
public sealed interface GroupRequest<R extends GroupReply> {
    /** Returns whether an NBD client or an export waits for the reply. Such requests overtake all others. */
    default boolean isDiskRequest() {
        return this instanceof Write
                || this instanceof Read
                || this instanceof OpenWriter
                || this instanceof Attach
                || this instanceof ListAllocation
                || this instanceof ListBackupChanges
                || this instanceof ReadAllocated;
    }

    record GetStatus() implements GroupRequest<GroupReply.Status> {}

    /** Like {@link GetStatus}, but reads no index: {@code divergedBytes} is always an upper bound. */
    record GetQuickStatus() implements GroupRequest<GroupReply.Status> {}

    /** The page of backups starts after {@code afterBackupId}, or with the oldest if that is null or unknown. */
    record GetDetail(@Nullable String afterBackupId) implements GroupRequest<GroupReply.Detail> {}

    /** Compares the ranges written since the fork with the fork's content. Takes time in proportion to them. */
    record DiffWithFork() implements GroupRequest<GroupReply.Diff> {}

    /** Keeps a snapshot readable until it has been unused for a minute. Null stands for the oldest one retained. */
    record PinSnapshot(@Nullable UUID snapshotId) implements GroupRequest<GroupReply.Pinned> {}

    /** Digests a prefix, of about 32 MiB of data at most, of a range in a pinned snapshot. */
    record DigestRange(UUID snapshotId, String diskName, long offset, long endOffset)
            implements GroupRequest<GroupReply.Digest> {}

    /** Makes a new group active in this region, or changes the spec of an active one. */
    record ApplySpec(GroupSpec spec, boolean dryRun) implements GroupRequest<GroupReply.Command> {}

    /**
     * One attempt of an operator's request. If the group's request table already holds {@code requestId}, that result
     * is returned instead.
     *
     * @param number starts at 1, and rises when an interrupted or {@code peer_unreachable} group is retried
     * @param term the group's term when the attempt was dispatched; the attempt is aborted if a failover has followed
     * @param expectedEpoch the local epoch when the request was first submitted
     * @param requestRecordCount that of the group's status at the same time
     */
    record Attempt(
            String requestId,
            int number,
            long term,
            long expectedEpoch,
            long requestRecordCount,
            String operator,
            boolean dryRun) {}

    /** With {@code planned}, it needs an answer from the peer, and both regions' custody must be as planned. */
    record TakeOver(
            Attempt attempt, boolean force, @Nullable PlannedCustody planned)
            implements GroupRequest<GroupReply.Command> {
        public TakeOver(Attempt attempt, boolean force) {
            this(attempt, force, null);
        }
    }

    /** Answers after the release and, while the peer is a reachable standby, after it holds the final snapshot. */
    record Release(Attempt attempt) implements GroupRequest<GroupReply.Command> {}

    /**
     * The losing side of a resync. Answers with a refusal, or with {@code DONE} after the seal.
     *
     * @param reseed uses the empty initial snapshot as the fork, and also applies to a standby
     */
    record StandDown(
            Attempt attempt,
            @Nullable UUID expectedPeerTakeoverId,
            boolean reseed,
            @Nullable PlannedCustody planned) implements GroupRequest<GroupReply.Command> {
        public StandDown(Attempt attempt, @Nullable UUID expectedPeerTakeoverId, boolean reseed) {
            this(attempt, expectedPeerTakeoverId, reseed, null);
        }
    }

    /** Any action that has no request type of its own. */
    record Change(Attempt attempt, JobAction action, JobTarget target) implements GroupRequest<GroupReply.Command> {}

    /** Creates the group as a clone of a backup of {@code originGroup}. It acts once for each {@code requestId}. */
    record CreateClone(
            String requestId, String operator, String originGroup, String backupId, Layout layout, boolean dryRun)
            implements GroupRequest<GroupReply.Command> {}

    /** Tells the origin that the clone which {@code requestId} created no longer reads from it. */
    record ReleaseOrigin(String requestId) implements GroupRequest<GroupReply.Command> {}

    /**
     * Ends attempts up to {@code attemptNumber}. Answers {@code INTERRUPTED} once they can no longer act or, if one has
     * passed its point of no return, with its result.
     */
    record AbortAttempt(String requestId, JobAction action, int attemptNumber, long requestRecordCount)
            implements GroupRequest<GroupReply.Command> {}

    /**
     * Gives a job's resync a link priority in place of the group's own, before or after its stand-down.
     *
     * @param version rises with each change of the job's priority, so that a delayed request does not undo a later one
     */
    record PrioritizeResync(String requestId, int priority, int version)
            implements GroupRequest<GroupReply.Acknowledged> {}

    /** Asks the losing side how much of a resync's delta it has received, in all and in the last {@code intervalMillis}. */
    record GetResyncProgress(String requestId, long intervalMillis) implements GroupRequest<GroupReply.ResyncProgress> {
        public static final long MAX_INTERVAL_MILLIS = 30_000;
    }

    /** Attaches to a live disk or, with {@code backupId}, a backup's. The components are the export name's. */
    record Attach(
            String diskName,
            @Nullable Long epoch,
            @Nullable String backupId,
            @Nullable UUID instanceId) implements GroupRequest<GroupReply.Attached> {
        public Attach(String diskName, @Nullable Long epoch, @Nullable String backupId) {
            this(diskName, epoch, backupId, null);
        }
    }

    /**
     * Makes {@code sessionId}, which is random, the disk's only writer if {@code expectedSessionId} is the current one.
     * The previous session is fenced. The reply names the current session either way.
     */
    record OpenWriter(Attachment attachment, long sessionId, long expectedSessionId)
            implements GroupRequest<GroupReply.WriterOpened> {}

    /**
     * Writes {@code data}, or {@code length} zeroes if it is null, atomically and at any alignment. A session's writes
     * are numbered from 1 without gaps, and each takes effect once, in that order. After any error the session's later
     * writes never complete: cancel them and open a new session.
     */
    record Write(Attachment attachment, long sessionId, long sequence, long offset, long length, byte @Nullable [] data)
            implements GroupRequest<GroupReply.Written> {}

    record Read(Attachment attachment, long offset, int length) implements GroupRequest<GroupReply.Data> {}

    /** Lists the ranges that hold data in a prefix of the given range. */
    record ListAllocation(Attachment attachment, long offset, long length)
            implements GroupRequest<GroupReply.Allocation> {}

    /** Like {@link ListAllocation}, for the ranges of a backup's disk that were written since its fork. */
    record ListBackupChanges(Attachment attachment, long offset) implements GroupRequest<GroupReply.Allocation> {}

    /** Reads about 1 MiB of the data blocks at or after the block-aligned {@code offset}, skipping holes. */
    record ReadAllocated(Attachment attachment, long offset) implements GroupRequest<GroupReply.AllocatedData> {}
}
