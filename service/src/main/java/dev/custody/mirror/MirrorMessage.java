package dev.custody.mirror;

import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import dev.custody.replication.PayloadSharing;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.LinkCredit;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.transport.Message;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Messages between a group's primaries in the two regions. */
public sealed interface MirrorMessage extends Message {
    UUID groupId();

    /**
     * Gives the sender's report and asks for the receiver's. It may be sent to any node, which forwards it.
     *
     * @param confirmTerm whether the receiver must confirm its term with its replicas before it answers
     * @param countedForkId if not null, the receiver counts its data since that snapshot instead of estimating it
     */
    @Wire(6)
    record CustodyQuery(
            @Wire(1) UUID groupId,
            @Wire(2) String groupName,
            @Wire(3) long queryId,
            @Wire(4) boolean confirmTerm,
            @Wire(5) PeerReport report,
            @Wire(6) @Nullable UUID countedForkId,
            @Wire(30) @Nullable BackupQuestion<?> question)
            implements MirrorMessage {
        public boolean mayBelongToTakeover() {
            return confirmTerm && report.record().custody().isStandby();
        }
    }

    /**
     * {@code queryId} is 0 when the report answers a chunk, as the acknowledgement of a complete delta does, or precedes an
     * answer that waits for a commit.
     */
    @Wire(7)
    record CustodyAnswer(
            @Wire(1) UUID groupId,
            @Wire(2) long queryId,
            @Wire(3) PeerReport report,
            @Wire(30) @Nullable BackupReply reply)
            implements MirrorMessage {
        public CustodyAnswer(UUID groupId, long queryId, PeerReport report) {
            this(groupId, queryId, report, null);
        }
    }

    /** A takeover's query has arrived, and its answer may be late. It is no contact. */
    @Wire(160)
    record QueryReceipt(@Wire(1) UUID groupId) implements MirrorMessage {}

    /** Asks the standby not to take over automatically for a lease's duration. {@code sentMillis} is on the sender's clock. */
    @Wire(600)
    record LeaseRequest(
            @Wire(1) UUID groupId,
            @Wire(2) long holderId,
            @Wire(3) long sentMillis) implements MirrorMessage {}

    @Wire(601)
    record LeaseGrant(@Wire(1) LeaseRequest request) implements MirrorMessage {
        @Override
        public UUID groupId() {
            return request.groupId();
        }
    }

    /**
     * The changed blocks in {@code [startAddress, endAddress)}. An empty range is a probe, which travels behind the
     * chunk that ends at its address and so reveals whether that was lost.
     *
     * @param round rises each time the sender rewinds
     * @param precedingAddress the end of the previous chunk on this stripe, which has arrived unless it was lost
     * @param bypassesLog whether the standby should store the blocks in bulk files
     * @param completed the target snapshot, in the last chunk only
     * @param sharing if not null, the chunk is sent to its entry node, which passes it to the standby's other replicas
     * @param freesSpace whether the rest of the delta frees more than it takes, so that it may use the standby's reserve
     * @param creditClass its class in the standby's credit. Unlike its flow, which keeps the order, it can change in a transfer.
     */
    @Wire(8)
    record DeltaChunk(
            @Wire(1) UUID groupId,
            @Wire(2) Delta delta,
            @Wire(3) long round,
            @Wire(4) int stripeIndex,
            @Wire(5) long precedingAddress,
            @Wire(6) long startAddress,
            @Wire(7) long endAddress,
            @Wire(8) ChunkPayload payload,
            @Wire(9) boolean bypassesLog,
            @Wire(10) @Nullable Snapshot completed,
            @Wire(15) @Nullable PayloadSharing sharing,
            @Wire(16) boolean freesSpace,
            @Wire(20) TrafficClass creditClass)
            implements MirrorMessage {
        public DeltaChunk(
                UUID groupId,
                Delta delta,
                long round,
                int stripeIndex,
                long precedingAddress,
                long startAddress,
                long endAddress,
                ChunkPayload payload,
                boolean bypassesLog,
                @Nullable Snapshot completed) {
            this(
                    groupId,
                    delta,
                    round,
                    stripeIndex,
                    precedingAddress,
                    startAddress,
                    endAddress,
                    payload,
                    bypassesLog,
                    completed,
                    null,
                    false,
                    TrafficClass.MIRROR);
        }

        @Override
        public Flow getFlow() {
            if (delta.isBackupCopy()) {
                return new Flow(TrafficClass.BACKGROUND, groupId);
            }
            return new Flow(bypassesLog ? TrafficClass.RECOVERY : TrafficClass.MIRROR, groupId);
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }

        @Override
        public boolean hasValidChecksums() {
            return payload.blocks().hasValidChecksums();
        }

        @Override
        public @Nullable BlockBatch getDetachedBlocks() {
            return bypassesLog ? payload.blocks() : null;
        }

        public DeltaChunk withoutPayload() {
            return withPayload(ChunkPayload.EMPTY);
        }

        /** The result has no {@code sharing}, whose ID stands for the old payload. */
        public DeltaChunk withPayload(ChunkPayload newPayload) {
            return new DeltaChunk(
                    groupId,
                    delta,
                    round,
                    stripeIndex,
                    precedingAddress,
                    startAddress,
                    endAddress,
                    newPayload,
                    bypassesLog,
                    completed,
                    null,
                    freesSpace,
                    creditClass);
        }
    }

    /** What the receiver of a transfer tells its sender about chunks. */
    sealed interface ChunkFeedback extends MirrorMessage {
        UUID targetId();

        long round();
    }

    /**
     * The chunk that ends at {@code endAddress} has left the link. Only an acknowledgement says that it is stored.
     *
     * @param credit null from a follower
     * @param decodeMillis how long the chunk waited for its decoding, and for that of earlier arrivals
     */
    @Wire(11)
    record ChunkReceipt(
            @Wire(1) UUID groupId,
            @Wire(2) UUID targetId,
            @Wire(3) long round,
            @Wire(4) long endAddress,
            @Wire(5) @Nullable ChunkCredit credit,
            @Wire(6) long decodeMillis)
            implements ChunkFeedback {}

    /** {@code maxChunkBytes} is the uncompressed size that suits the credit of the group's followers. */
    record ChunkCredit(@Wire(1) LinkCredit link, @Wire(2) int maxChunkBytes) {}

    /** A chunk could not be decoded, and its repetition must not refer to stored blocks. The acknowledgement of a gap follows. */
    @Wire(60)
    record PlainChunkRequest(
            @Wire(1) UUID groupId,
            @Wire(2) UUID targetId,
            @Wire(3) long round) implements ChunkFeedback {}

    /**
     * The blocks below {@code stagedAddress} are committed.
     *
     * @param gap the sender must continue from {@code stagedAddress}
     * @param entryNodes the nodes for the {@link PayloadSharing} of further chunks
     * @param creditBytes what the transfer may keep uncommitted, uncompressed, beyond its bandwidth-delay product
     */
    @Wire(12)
    record ChunkAcknowledgement(
            @Wire(1) UUID groupId,
            @Wire(2) UUID targetId,
            @Wire(3) long round,
            @Wire(4) long stagedAddress,
            @Wire(5) boolean gap,
            @Wire(15) List<String> entryNodes,
            @Wire(16) long creditBytes)
            implements ChunkFeedback {}
}
