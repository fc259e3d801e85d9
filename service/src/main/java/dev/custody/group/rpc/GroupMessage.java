package dev.custody.group.rpc;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.transport.Message;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Messages to and from a group's primary within its region. */
public sealed interface GroupMessage extends Message {
    @Override
    default boolean isRelayable() {
        return !(this instanceof RelayedChunk);
    }

    @Wire(2)
    record Call(
            @Wire(1) UUID groupId,
            @Wire(2) long callId,
            @Wire(3) GroupRequest<?> request) implements GroupMessage {
        /** A group's writes share one flow, which keeps those of a session in order. */
        @Override
        public Flow getFlow() {
            return request instanceof GroupRequest.Write ? new Flow(TrafficClass.FOREGROUND, groupId) : Flow.CONTROL;
        }

        @Override
        public @Nullable BlockBatch getDetachedBlocks() {
            return request instanceof GroupRequest.Write write ? write.blocks() : null;
        }
    }

    @Wire(3)
    record Response(
            @Wire(3) UUID groupId,
            @Wire(1) long callId,
            @Wire(2) GroupReply reply) implements GroupMessage {
        @Override
        public Flow getFlow() {
            return switch (reply) {
                case GroupReply.Data _ -> new Flow(TrafficClass.FOREGROUND, groupId);
                case GroupReply.AllocatedData _ -> new Flow(TrafficClass.BACKGROUND, groupId);
                default -> Flow.CONTROL;
            };
        }
    }

    /** The call had no effect: the node is not the primary, is damaged or has too many calls, or an earlier write is missing. */
    @Wire(4)
    record RetryLater(@Wire(2) UUID groupId, @Wire(1) long callId) implements GroupMessage {}

    /**
     * Asks for the credit to send a write. It follows any earlier transmission in the same flow, so a grant also shows that
     * the primary does not have that write.
     *
     * @param round rises after each transmission or refusal, so that no grant is used twice
     */
    @Wire(240)
    record WriteOffer(
            @Wire(1) UUID groupId,
            @Wire(2) long callId,
            @Wire(3) GroupRequest.Write.Id writeId,
            @Wire(4) int byteCount,
            @Wire(5) int round)
            implements GroupMessage {
        @Override
        public Flow getFlow() {
            return new Flow(TrafficClass.FOREGROUND, groupId);
        }
    }

    /** The primary has memory for the write. It repeats this until the write or a {@link CreditReturn} arrives. */
    @Wire(241)
    record WriteGrant(@Wire(1) WriteOffer offer) implements GroupMessage {}

    /** The grant will not be used. */
    @Wire(242)
    record CreditReturn(@Wire(1) WriteOffer offer) implements GroupMessage {
        @Override
        public Flow getFlow() {
            return new Flow(TrafficClass.FOREGROUND, offer.groupId());
        }
    }

    /** Asks a gateway for its clients of {@code groupName} or, if that is null, of all the shard's groups. */
    @Wire(33)
    record ClientsQuery(
            @Wire(1) long queryId, @Wire(2) @Nullable String groupName) implements GroupMessage {}

    @Wire(34)
    record ClientsAnswer(@Wire(1) long queryId, @Wire(2) List<AttachedClient> clients) implements GroupMessage {}

    /** A chunk that {@code peerNode}, in the peer region, sent to a follower. */
    @Wire(51)
    record RelayedChunk(
            @Wire(1) String peerNode,
            @Wire(2) int stripeIndex,
            @Wire(3) MirrorMessage.DeltaChunk chunk) implements GroupMessage {
        @Override
        public Flow getFlow() {
            return chunk.getFlow();
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }

        @Override
        public boolean hasValidChecksums() {
            return chunk.hasValidChecksums();
        }

        @Override
        public @Nullable BlockBatch getDetachedBlocks() {
            return chunk.getDetachedBlocks();
        }
    }

    /** A query that {@code peerNode}, in the peer region, sent to a node that is not the primary. */
    @Wire(5)
    record ForwardedQuery(@Wire(1) String peerNode, @Wire(2) MirrorMessage.CustodyQuery query)
            implements GroupMessage {}

    /**
     * Replaces the space that a member sets aside for the group's resync. A {@code queryId} of 0 needs no answer.
     *
     * @param isLock whether it is for the lock on the member's reserve instead, here and in the answer
     */
    @Wire(121)
    record SpaceReservation(
            @Wire(1) UUID groupId,
            @Wire(2) long byteCount,
            @Wire(3) long queryId,
            @Wire(4) boolean isLock) implements GroupMessage {}

    /**
     * A member's space for a reservation that it has recorded.
     *
     * @param unreservedBytes the sender's available space less what other groups had reserved
     * @param isAmple whether all reservations, the requested one included, take at most half of the available space
     */
    @Wire(122)
    record SpaceAnswer(
            @Wire(1) long queryId,
            @Wire(2) long unreservedBytes,
            @Wire(3) boolean isAmple,
            @Wire(4) boolean isLock) implements GroupMessage {}
}
