package dev.custody.node;

import dev.custody.control.PeerDirectoryMessage;
import dev.custody.group.Shard;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage;
import dev.custody.transport.Message;
import dev.custody.transport.Network;
import dev.custody.transport.RelayMessage;
import dev.custody.transport.RelayingNetwork;
import dev.custody.transport.wire.ProtobufCodec;
import java.util.List;
import java.util.stream.Stream;

/** The protocols that nodes speak to each other. */
public final class NodeMessages {
    /** The types that the codec of both networks must know. */
    public static final List<Class<?>> TYPES = Stream.<Class<?>>concat(
                    Shard.MESSAGE_TYPES.stream(),
                    Stream.of(ServerMessage.class, PeerDirectoryMessage.class, RelayMessage.class))
            .toList();

    private static final ProtobufCodec<Message> RELAY_CODEC = new ProtobufCodec<>(Message.class, TYPES);

    private NodeMessages() {}

    /** Returns a shard's network within its region, with relays around the connections that {@code direct} lacks. */
    public static RelayingNetwork createRelayingNetwork(EventLoop loop, Network direct) {
        return new RelayingNetwork(loop, direct, RELAY_CODEC);
    }
}
