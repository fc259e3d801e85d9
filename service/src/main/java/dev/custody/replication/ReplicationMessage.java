package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Extent;
import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.model.Wire;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.HoleCheck;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.StateBudget;
import dev.custody.transport.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of one shard. Any of them may be lost, duplicated or reordered. */
public sealed interface ReplicationMessage extends Message {
    /**
     * The heartbeat of a node pair. {@code sequence} and {@code sentMillis} mean something only to the sender.
     *
     * @param batched the request and its reply may each wait for a node's next heartbeat
     * @param silentNodes the boots that the sender is about to suspect
     */
    @Wire(15)
    record LeaseRequest(
            @Wire(1) long sequence,
            @Wire(2) long sentMillis,
            @Wire(3) boolean batched,
            @Wire(4) List<NodeId> silentNodes)
            implements ReplicationMessage {}

    /**
     * The answer to a heartbeat.
     *
     * @param availableBytes the space for block data on the sender, here and in a batch
     * @param stopping the sender is about to exit, and asks to be removed from the in-sync sets
     * @param stateUsage that of the sender's shard
     * @param extendedBytes see {@link dev.custody.storage.ShardStore#getExtendedBytes}; here and in a batch
     * @param syncMillis see {@link dev.custody.storage.ShardStore#measureSyncMillis}
     * @param runningNodes those of the request's {@code silentNodes} whose heartbeats still reach the sender
     * @param isCatalogConnected see {@link Catalog#isConnected}; null from 0.4.0, which does not read {@link HandoverRequest}
     */
    @Wire(16)
    record LeaseReply(
            @Wire(1) long requesterBootId,
            @Wire(2) LeaseRequest request,
            @Wire(3) boolean granted,
            @Wire(4) long availableBytes,
            @Wire(5) boolean stopping,
            @Wire(6) StateBudget.@Nullable Usage stateUsage,
            @Wire(7) long extendedBytes,
            @Wire(20) long syncMillis,
            @Wire(21) List<NodeId> runningNodes,
            @Wire(70) @Nullable Boolean isCatalogConnected)
            implements ReplicationMessage {}

    /**
     * The messages of one flow to one boot of a node, with the pair's flow control. All groups share the control flow.
     *
     * @param sentByteCount the entry bytes sent to this boot up to the flow's last entry; 0 if the sender needs no credit
     */
    @Wire(17)
    record ReplicationBatch(
            @Wire(1) long receiverBootId,
            @Wire(2) long sentByteCount,
            @Wire(8) List<Credit> credits,
            @Wire(4) long availableBytes,
            @Wire(5) List<ReplicaMessage> messages,

            @Wire(7) long extendedBytes,
            @Wire(9) Flow flow,
            @Wire(10) int stripeIndex)
            implements ReplicationMessage {
        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }

        @Override
        public List<BlockBatch> listDetachedBlocks() {
            return messages.size() == 1 && messages.getFirst() instanceof AppendEntries append
                    ? append.listDetachedBlocks()
                    : List.of();
        }

        @Override
        public Flow getFlow() {
            return flow;
        }

        @Override
        public boolean hasValidChecksums() {
            return messages.stream().allMatch(Message::hasValidChecksums);
        }
    }

    /** The group's batches up to {@code sentByteCount} have been synced, or were lost. */
    record Credit(@Wire(1) UUID groupId, @Wire(2) long sentByteCount) {}

    /**
     * Grants credit for one payload to a node that holds it. A repetition is answered with a {@link PayloadEnd}.
     *
     * @param grantId random
     * @param isEncoded asks for an {@link EncodedPayload} in place of a {@link BulkPayload}
     */
    @Wire(280)
    record PayloadRequest(
            @Wire(1) UUID groupId,
            @Wire(2) long sequence,
            @Wire(3) UUID payloadId,
            @Wire(4) long grantId,
            @Wire(5) int stripeIndex,
            @Wire(6) Flow payloadFlow,
            @Wire(7) boolean isEncoded)
            implements ReplicationMessage {}

    @Wire(35)
    record BulkPayload(
            @Wire(1) PayloadRequest request,
            @Wire(2) int stripeIndex,
            @Wire(3) BlockBatch blocks) implements ReplicationMessage {
        @Override
        public Flow getFlow() {
            return request.payloadFlow();
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }

        @Override
        public boolean hasValidChecksums() {
            return blocks.hasValidChecksums();
        }

        @Override
        public @Nullable BlockBatch getDetachedBlocks() {
            return request.stripeIndex() == 0 ? null : blocks;
        }
    }

    @Wire(285)
    record EncodedPayload(
            @Wire(1) PayloadRequest request,
            @Wire(2) int stripeIndex,
            @Wire(3) PayloadEncoding encoding) implements ReplicationMessage {
        @Override
        public Flow getFlow() {
            return request.payloadFlow();
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }
    }

    /** No payload for {@code request} follows on this connection. One that has not arrived is lost. */
    @Wire(281)
    record PayloadEnd(
            @Wire(1) PayloadRequest request, @Wire(2) int stripeIndex) implements ReplicationMessage {
        @Override
        public Flow getFlow() {
            return request.payloadFlow();
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }
    }

    /** The entry at {@code index} is sent without its blocks, which are those of the {@link PayloadOffer} with {@code sequence}. */
    record PayloadReference(@Wire(1) long index, @Wire(2) long sequence) {}

    /** Asks for a {@link LogReport} on each group, of which the receiver may hold no copy. */
    @Wire(90)
    record CopyQuery(@Wire(1) long sequence, @Wire(2) List<UUID> groupIds) implements ReplicationMessage {}

    /** Omits the groups whose placements the sender has not seen. */
    @Wire(91)
    record CopyAnswer(
            @Wire(1) long requesterBootId,
            @Wire(2) long sequence,
            @Wire(3) List<LogReport> reports) implements ReplicationMessage {}

    /** A message about one group. It travels only inside a {@link ReplicationBatch}. */
    sealed interface ReplicaMessage extends ReplicationMessage {
        UUID groupId();
    }

    /** Tells a former primary that {@code term} exists, which ends its lease on this group. */
    @Wire(18)
    record RevokeLease(@Wire(1) UUID groupId, @Wire(2) long term) implements ReplicaMessage {}

    /** The primary of {@code term} cannot store its handover, and asks the receiver to propose it. */
    @Wire(370)
    record HandoverRequest(@Wire(1) UUID groupId, @Wire(2) long term) implements ReplicaMessage {}

    @Wire(19)
    record LeaseRevoked(@Wire(1) UUID groupId, @Wire(2) long term) implements ReplicaMessage {}

    /**
     * A restarted member's entry in the log comparison at one version of the placement.
     *
     * @param acceptsWrites the sender is the primary, and can commit
     */
    @Wire(20)
    record LogReport(
            @Wire(1) UUID groupId,
            @Wire(2) int placementVersion,
            @Wire(3) long term,
            @Wire(4) long lastTerm,
            @Wire(5) long lastIndex,
            @Wire(6) boolean complete,
            @Wire(7) boolean damaged,
            @Wire(8) boolean acceptsWrites,
            @Wire(9) long appliedIndex)
            implements ReplicaMessage {
        LogPosition getLastPosition() {
            return new LogPosition(lastTerm, lastIndex);
        }
    }

    /** {@code appliedIndex} and {@code appliedTerm} are the sender's. */
    @Wire(92)
    record ExtentRequest(
            @Wire(1) UUID groupId,
            @Wire(2) HoleCheck.Query query,
            @Wire(3) long appliedIndex,
            @Wire(4) long appliedTerm)
            implements ReplicaMessage {}

    /** The data extents of {@code query} up to {@code endAddress}. They count once the receiver has applied the given entry. */
    @Wire(93)
    record ExtentReply(
            @Wire(1) UUID groupId,
            @Wire(2) HoleCheck.Query query,
            @Wire(3) List<Extent> extents,
            @Wire(4) long endAddress,
            @Wire(5) long appliedIndex,
            @Wire(6) long appliedTerm)
            implements ReplicaMessage {}

    /** Only a replica that has applied {@code minAppliedIndex} has the right versions of the blocks. */
    @Wire(21)
    record RepairRequest(
            @Wire(1) UUID groupId,
            @Wire(2) DamagedBlocks range,
            @Wire(3) long minAppliedIndex) implements ReplicaMessage {}

    /** The first block of the requested {@code range} is damaged on the sender too, or the sender awaits an image. With {@code isUnread}, only its read has failed. */
    @Wire(22)
    record RepairRefusal(
            @Wire(1) UUID groupId,
            @Wire(2) DamagedBlocks range,
            @Wire(3) boolean isUnread) implements ReplicaMessage {}

    /** Asks for the entries that follow {@code last} in its term. It is sent from feature level 2 on. */
    @Wire(171)
    record ContinuationRequest(
            @Wire(1) UUID groupId, @Wire(2) LogPosition last) implements ReplicaMessage {}

    @Wire(172)
    record Continuation(
            @Wire(1) UUID groupId,
            @Wire(2) LogPosition last,
            @Wire(3) List<LogEntry> entries) implements ReplicaMessage {
        @Override
        public Flow getFlow() {
            return new Flow(TrafficClass.RECOVERY, groupId);
        }
    }

    /** The sender's disk is still reading {@code range} for an earlier request. */
    @Wire(222)
    record RepairDelay(@Wire(1) UUID groupId, @Wire(2) DamagedBlocks range) implements ReplicaMessage {}

    /** The sender's content of the requested {@code range}, up to {@code endAddress}, at its applied entry. */
    @Wire(23)
    record RepairBlocks(
            @Wire(1) UUID groupId,
            @Wire(2) DamagedBlocks range,
            @Wire(3) long endAddress,
            @Wire(4) BlockBatch blocks,
            @Wire(5) long appliedIndex,
            @Wire(6) long appliedTerm)
            implements ReplicaMessage {
        @Override
        public Flow getFlow() {
            return new Flow(TrafficClass.RECOVERY, groupId);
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

    /**
     * Asks a follower to fetch a {@link Payload} from {@code holderNode}.
     *
     * @param sequence counts the payloads of the term
     * @param encodedByteCount the size of the {@link PayloadEncoding} that the primary holds, or 0
     */
    @Wire(282)
    record PayloadOffer(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long sequence,
            @Wire(5) UUID payloadId,
            @Wire(6) int byteCount,
            @Wire(7) boolean isBulk,
            @Wire(8) Flow payloadFlow,
            @Wire(9) String holderNode,
            @Wire(10) int encodedByteCount)
            implements PrimaryMessage {}

    /** Names the oldest unanswered {@link PayloadOffer}, in case it or its answer was lost. */
    @Wire(283)
    record PayloadProbe(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long sequence) implements PrimaryMessage {}

    /** Answers a {@link PayloadOffer}. {@code maxPayloadBytes} suits the follower's credit, and is 0 if it fetched nothing. */
    @Wire(284)
    record PayloadAck(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long sequence,
            @Wire(5) Status status,
            @Wire(6) int maxPayloadBytes)
            implements FollowerMessage {
        public enum Status {
            /** The follower keeps the payload for the rest of the session, or until the log has passed it. */
            @Wire(1)
            STORED,
            /** The entry must carry its blocks. */
            @Wire(2)
            REFUSED,
            /** The offer has not arrived. */
            @Wire(3)
            UNKNOWN,
            /** Other followers can fetch the payload from this one. Another answer follows. */
            @Wire(4)
            ARRIVED
        }
    }

    /**
     * Without entries, it carries a new {@code commitIndex} or {@code confirmationRound}, or probes the follower.
     *
     * @param minPayloadSequence no later entry of this session refers to a payload below it
     */
    @Wire(24)
    record AppendEntries(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long previousIndex,
            @Wire(5) long previousTerm,
            @Wire(6) List<LogEntry> entries,
            @Wire(7) long commitIndex,
            @Wire(8) long confirmationRound,
            @Wire(9) boolean ackRequested,
            @Wire(10) List<PayloadReference> references,
            @Wire(11) long minPayloadSequence)
            implements PrimaryMessage {
        @Override
        public List<BlockBatch> listDetachedBlocks() {
            List<BlockBatch> batches = new ArrayList<>(entries.size());
            long dataBytes = 0;
            for (LogEntry entry : entries) {
                if (entry.blocks() != null) {
                    batches.add(entry.blocks());
                    dataBytes += entry.blocks().getDataByteCount();
                }
            }
            return dataBytes < BlockBuffer.MIN_POOLED_BYTES ? List.of() : batches;
        }

        @Override
        public boolean hasValidChecksums() {
            for (LogEntry entry : entries) {
                if (entry.isBulk() && entry.blocks() != null && !entry.blocks().hasValidChecksums()) {
                    return false;
                }
            }
            return true;
        }
    }

    /**
     * The follower's log durably equals the primary's up to {@code matchIndex}.
     *
     * @param placementVersion the follower deletes its copy only on the evidence of a later version
     * @param receivedIndex like {@code matchIndex}, but not yet durable. It only returns credit.
     * @param damagedBlockCount the length of the ranges to which the damage is limited, or else 0
     * @param damagedRanges those ranges, which 0.4.0 does not send
     */
    @Wire(25)
    record AppendAck(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long matchIndex,
            @Wire(5) long commitIndex,
            @Wire(6) long confirmationRound,
            @Wire(7) int placementVersion,
            @Wire(8) boolean damaged,
            @Wire(9) long receivedIndex,
            @Wire(15) long damagedBlockCount,
            @Wire(20) List<AddressRange> damagedRanges)
            implements FollowerMessage {}

    /**
     * Asks for a new session. No entry after {@code hintIndex}, whose term is {@code hintTerm}, can match.
     *
     * @param diverged the follower has applied entries that the primary lacks, after an accepted loss of data
     * @param stagedBytes the block data that the follower has from an interrupted copy
     * @param damagedBlockCount see {@link AppendAck}
     * @param mayHoldLostBlock the follower has refused this session's image, which has lost a block that it may have intact
     */
    @Wire(26)
    record RejectSession(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long hintIndex,
            @Wire(5) long hintTerm,
            @Wire(6) boolean diverged,
            @Wire(7) boolean damaged,
            @Wire(8) long stagedBytes,
            @Wire(15) long damagedBlockCount,
            @Wire(20) List<AddressRange> damagedRanges,
            @Wire(21) boolean mayHoldLostBlock)
            implements FollowerMessage {}

    /**
     * Opens a session that sends the blocks that the follower lacks. It is repeated until chunks flow.
     *
     * @param byteCount an estimate of those blocks
     * @param replicaCount see {@link CopyPriority}
     * @param termEnds the primary's last applied entry of each recent term
     * @param damagedRanges those of the primary, which the follower does not request
     */
    @Wire(27)
    record CopyOffer(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long byteCount,
            @Wire(5) int replicaCount,
            @Wire(6) List<LogPosition> termEnds,
            @Wire(20) List<AddressRange> damagedRanges,
            @Wire(21) boolean isPaced)
            implements PrimaryMessage {}

    /** A session of one message: the follower discards its outdated copy if it then has {@code requiredBytes}. */
    @Wire(32)
    record DiscardCopy(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long requiredBytes) implements PrimaryMessage {}

    /** {@code header} accompanies the first chunk. */
    @Wire(28)
    record CopyChunk(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) @Nullable ReplicaHeader header,
            @Wire(5) ReplicaChunk chunk)
            implements PrimaryMessage {
        @Override
        public Flow getFlow() {
            return new Flow(TrafficClass.RECOVERY, groupId);
        }
    }

    /** Follows {@code sentChunkCount} chunks on their connection. {@code round} counts their transmissions from 1. */
    @Wire(120)
    record CopyProbe(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long sentChunkCount,
            @Wire(5) long round)
            implements PrimaryMessage {
        @Override
        public Flow getFlow() {
            return new Flow(TrafficClass.RECOVERY, groupId);
        }
    }

    /**
     * Accepts a {@link CopyOffer}, and confirms its chunks.
     *
     * @param lossRound that of a {@link CopyProbe} that arrived without some of its chunks, or else 0
     * @param bases what the follower already holds; empty once chunks have arrived
     */
    @Wire(29)
    record CopyProgress(
            @Wire(1) UUID groupId,
            @Wire(2) long term,
            @Wire(3) long sessionId,
            @Wire(4) long writtenChunkCount,
            @Wire(5) long lossRound,
            @Wire(6) List<CopyBasis> bases)
            implements FollowerMessage {}
}
