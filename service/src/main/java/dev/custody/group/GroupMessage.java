package dev.custody.group;

import dev.custody.mirror.MirrorMessage;
import dev.custody.transport.Message;
import java.util.UUID;

/** Messages to and from a group's primary within its region. */
public sealed interface GroupMessage extends Message {
    record Call(UUID groupId, long callId, GroupRequest<?> request) implements GroupMessage {
        /** All writes share one connection, which keeps those of a session in order. */
        @Override
        public boolean isBulk() {
            return request instanceof GroupRequest.Write;
        }
    }

    record Response(long callId, GroupReply reply) implements GroupMessage {
        @Override
        public boolean isBulk() {
            return reply instanceof GroupReply.Data || reply instanceof GroupReply.AllocatedData;
        }
    }

    /** The call had no effect: the node is not the primary, is damaged or has too many calls, or an earlier write is missing. */
    record RetryLater(long callId) implements GroupMessage {}

    /** A query that {@code peerNode}, in the peer region, sent to a node that is not the primary. */
    record ForwardedQuery(String peerNode, MirrorMessage.CustodyQuery query) implements GroupMessage {}
}
