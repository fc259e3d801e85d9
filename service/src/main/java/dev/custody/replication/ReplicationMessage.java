package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaHeader;
import dev.custody.transport.Message;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of one shard. Any of them may be lost, duplicated or reordered. */
public sealed interface ReplicationMessage extends Message {
    /** The heartbeat of a node pair. {@code sequence} and {@code sentMillis} mean something only to the sender. */
    record LeaseRequest(long sequence, long sentMillis) implements ReplicationMessage {}

    /**
     * The answer to a heartbeat.
     *
     * @param availableBytes the space for block data on the sender, here and in a batch
     * @param stopping the sender is about to exit, and asks to be removed from the in-sync sets
     */
    record LeaseReply(
            long requesterBootId, LeaseRequest request, boolean granted, long availableBytes, boolean stopping)
            implements ReplicationMessage {}

    /**
     * The messages of many groups to one boot of a node, with the pair's flow control.
     *
     * @param sentByteCount the entry bytes sent to this boot so far; 0 if the sender needs no credit
     * @param creditedByteCount the highest {@code sentByteCount} of the opposite direction that has been synced
     */
    record ReplicationBatch(
            long receiverBootId,
            long sentByteCount,
            long creditedByteCount,
            long availableBytes,
            List<ReplicaMessage> messages)
            implements ReplicationMessage {
        @Override
        public boolean isBulk() {
            return messages.stream().anyMatch(Message::isBulk);
        }
    }

    /** A message about one group. It travels only inside a {@link ReplicationBatch}. */
    sealed interface ReplicaMessage extends ReplicationMessage {
        UUID groupId();
    }

    /** Tells a former primary that {@code term} exists, which ends its lease on this group. */
    record RevokeLease(UUID groupId, long term) implements ReplicaMessage {}

    record LeaseRevoked(UUID groupId, long term) implements ReplicaMessage {}

    /** A restarted member's entry in the log comparison at one version of the placement. */
    record LogReport(
            UUID groupId,
            int placementVersion,
            long term,
            long lastTerm,
            long lastIndex,
            boolean complete,
            boolean damaged)
            implements ReplicaMessage {}

    record RepairRequest(UUID groupId, DamagedBlocks range) implements ReplicaMessage {}

    /** The first block of the requested {@code range} is damaged on the sender too, or the sender has no data. */
    record RepairRefusal(UUID groupId, DamagedBlocks range) implements ReplicaMessage {}

    /** The sender's content of the requested {@code range}, up to {@code endAddress}. */
    record RepairBlocks(UUID groupId, DamagedBlocks range, long endAddress, BlockBatch blocks)
            implements ReplicaMessage {
        @Override
        public boolean isBulk() {
            return true;
        }
    }

    /** A message from a primary. Within a term, a higher {@code sessionId} supersedes the lower ones. */
    sealed interface PrimaryMessage extends ReplicaMessage {
        long term();

        long sessionId();
    }

    /** A message to a primary, which ignores it unless the session is its current one with the sender. */
    sealed interface FollowerMessage extends ReplicaMessage {
        long term();

        long sessionId();
    }

    /** Without entries, it carries a new {@code commitIndex} or {@code confirmationRound}, or probes the follower. */
    record AppendEntries(
            UUID groupId,
            long term,
            long sessionId,
            long previousIndex,
            long previousTerm,
            List<LogEntry> entries,
            long commitIndex,
            long confirmationRound,
            boolean ackRequested)
            implements PrimaryMessage {}

    /**
     * The follower's log durably equals the primary's up to {@code matchIndex}.
     *
     * @param placementVersion the follower deletes its copy only on the evidence of a later version
     */
    record AppendAck(
            UUID groupId,
            long term,
            long sessionId,
            long matchIndex,
            long commitIndex,
            long confirmationRound,
            int placementVersion,
            boolean damaged)
            implements FollowerMessage {}

    /**
     * Asks for a new session. No entry after {@code hintIndex}, whose term is {@code hintTerm}, can match.
     *
     * @param diverged the follower has applied entries that the primary lacks, after an accepted loss of data
     */
    record RejectSession(
            UUID groupId, long term, long sessionId, long hintIndex, long hintTerm, boolean diverged, boolean damaged)
            implements FollowerMessage {}

    /** Opens a session that replaces the follower's copy. It is repeated until chunks flow. */
    record CopyOffer(UUID groupId, long term, long sessionId) implements PrimaryMessage {}

    /** {@code header} accompanies the first chunk. */
    record CopyChunk(
            UUID groupId,
            long term,
            long sessionId,
            @Nullable ReplicaHeader header,
            ReplicaChunk chunk) implements PrimaryMessage {
        @Override
        public boolean isBulk() {
            return true;
        }
    }

    record CopyProgress(UUID groupId, long term, long sessionId, long writtenChunkCount) implements FollowerMessage {}
}
