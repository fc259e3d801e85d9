package dev.custody.mirror;

import dev.custody.model.Backup;
import dev.custody.transport.Message;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Messages between a group's primaries in the two regions. */
public sealed interface MirrorMessage extends Message {
    UUID groupId();

    /**
     * Gives the sender's report and asks for the receiver's. It may be sent to any node, which forwards it.
     *
     * @param confirmTerm whether the receiver must confirm its term with its replicas before it answers
     */
    record CustodyQuery(UUID groupId, String groupName, long queryId, boolean confirmTerm, PeerReport report)
            implements MirrorMessage {}

    /** {@code queryId} is 0 when the report answers a chunk, as the acknowledgement of a complete delta does. */
    record CustodyAnswer(UUID groupId, long queryId, PeerReport report) implements MirrorMessage {}

    /**
     * The changed blocks in {@code [startAddress, endAddress)}. An empty range is a probe, which travels behind the
     * chunk that ends at its address and so reveals whether that was lost.
     *
     * @param round rises each time the sender rewinds
     * @param precedingAddress the end of the previous chunk on this stripe, which has arrived unless it was lost
     * @param bypassesLog whether the standby should store the blocks in bulk files
     * @param completed the target snapshot, in the last chunk only
     */
    record DeltaChunk(
            UUID groupId,
            Delta delta,
            long round,
            int stripeIndex,
            long precedingAddress,
            long startAddress,
            long endAddress,
            ChunkPayload payload,
            boolean bypassesLog,
            @Nullable Snapshot completed)
            implements MirrorMessage {
        @Override
        public boolean isBulk() {
            return true;
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }

        public DeltaChunk withoutPayload() {
            return withPayload(ChunkPayload.EMPTY);
        }

        DeltaChunk withPayload(ChunkPayload newPayload) {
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
                    completed);
        }
    }

    /** Asks the peer to store a backup, which then crosses as a delta from a snapshot that both regions retain. */
    record CopyOffer(UUID groupId, UUID copyId, UUID baseSnapshotId, Backup label, Layout layout)
            implements MirrorMessage {}

    record CopyAnswer(UUID groupId, UUID copyId, State state, long stagedAddress) implements MirrorMessage {
        /** The receiver's committed state. */
        public enum State {
            STAGING,
            COMPLETE,
            UNKNOWN_BASE,
            NO_SPACE,
            /** Answers a chunk: the copy is complete or cannot go on, and an offer tells which. */
            NOT_STAGING
        }
    }

    /** What the receiver of a transfer tells its sender about chunks. */
    sealed interface ChunkFeedback extends MirrorMessage {
        UUID targetId();

        long round();
    }

    /** The chunk that ends at {@code endAddress} has left the link. Only an acknowledgement says that it is stored. */
    record ChunkReceipt(UUID groupId, UUID targetId, long round, long endAddress) implements ChunkFeedback {}

    /** The blocks below {@code stagedAddress} are committed. {@code gap} means that the sender must continue from there. */
    record ChunkAcknowledgement(UUID groupId, UUID targetId, long round, long stagedAddress, boolean gap)
            implements ChunkFeedback {}
}
