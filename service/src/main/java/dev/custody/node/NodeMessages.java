package dev.custody.node;

import dev.custody.control.PeerDirectoryMessage;
import dev.custody.group.Shard;
import dev.custody.servers.ServerMessage;
import java.util.List;
import java.util.stream.Stream;

/** The protocols that nodes speak to each other. */
public final class NodeMessages {
    /** The types that the codec of both networks must know. */
    public static final List<Class<?>> TYPES = Stream.<Class<?>>concat(
                    Shard.MESSAGE_TYPES.stream(), Stream.of(ServerMessage.class, PeerDirectoryMessage.class))
            .toList();

    private NodeMessages() {}
}
