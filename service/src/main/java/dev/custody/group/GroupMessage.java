package dev.custody.group;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Wire;
import dev.custody.transport.Message;
import java.util.UUID;

/** Messages to and from a group's primary within its region. */
public sealed interface GroupMessage extends Message {
    @Wire(2)
    record Call(
            @Wire(1) UUID groupId,
            @Wire(2) long callId,
            @Wire(3) GroupRequest<?> request) implements GroupMessage {
        /** All writes share one connection, which keeps those of a session in order. */
        @Override
        public boolean isBulk() {
            return request instanceof GroupRequest.Write;
        }
    }

    @Wire(3)
    record Response(@Wire(1) long callId, @Wire(2) GroupReply reply) implements GroupMessage {
        @Override
        public boolean isBulk() {
            return reply instanceof GroupReply.Data || reply instanceof GroupReply.AllocatedData;
        }
    }

    /** The call had no effect: the node is not the primary, is damaged or has too many calls, or an earlier write is missing. */
    @Wire(4)
    record RetryLater(@Wire(1) long callId) implements GroupMessage {}

    /** A query that {@code peerNode}, in the peer region, sent to a node that is not the primary. */
    @Wire(5)
    record ForwardedQuery(@Wire(1) String peerNode, @Wire(2) MirrorMessage.CustodyQuery query)
            implements GroupMessage {}
}
