package dev.custody.nbd;

import dev.custody.gateway.Gateway;
import dev.custody.model.Shards;
import dev.custody.runtime.ShardLoops;
import dev.custody.security.ChannelSecurity;
import io.netty.channel.Channel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A node's NBD listener. A connection negotiates on the acceptor thread, and then moves to the loop of its group's
 * shard. The server is closed with its {@link ShardLoops}.
 */
public final class NbdServer {
    private static final Duration DEFAULT_CLIENT_TIMEOUT = Duration.ofSeconds(30);

    private final ShardLoops loops;
    private final List<ShardEndpoint> shards;
    private final ChannelSecurity security;
    private final Duration clientTimeout;

    /** {@code gateways} and {@code spillDirectories} have one element for each shard. */
    public NbdServer(
            ShardLoops loops, List<Gateway> gateways, List<SpillDirectory> spillDirectories, ChannelSecurity security) {
        this(loops, gateways, spillDirectories, security, DEFAULT_CLIENT_TIMEOUT);
    }

    /** {@code clientTimeout} limits each step of a negotiation, and how long a silent client can hold scarce memory. */
    NbdServer(
            ShardLoops loops,
            List<Gateway> gateways,
            List<SpillDirectory> spillDirectories,
            ChannelSecurity security,
            Duration clientTimeout) {
        this.security = security;
        this.loops = loops;
        this.clientTimeout = clientTimeout;
        shards = IntStream.range(0, Shards.COUNT)
                .mapToObj(index -> new ShardEndpoint(
                        loops.getLoop(index),
                        gateways.get(index),
                        new ShardMemory(loops.getLoop(index)),
                        spillDirectories.get(index),
                        new HalfClosedInput()))
                .toList();
    }

    /** Binds {@code address} and returns the bound address. Call it once, not from a loop. */
    public InetSocketAddress start(InetSocketAddress address) {
        Channel listener = loops.openClientListener(address, channel -> acceptChannel(channel, security));
        for (ShardEndpoint shard : shards) {
            shard.loop().scheduleRepeatedly(clientTimeout, shard.memory()::evictStalledClients);
        }
        return (InetSocketAddress) listener.localAddress();
    }

    /** Also serves every export on a Unix socket, without TLS. The permissions of its directory must restrict access. */
    public void listenOnUnixSocket(Path socket) {
        loops.openClientListener(
                new DomainSocketAddress(socket.toString()), channel -> acceptChannel(channel, ChannelSecurity.PLAIN));
    }

    private void acceptChannel(Channel channel, ChannelSecurity channelSecurity) {
        var connection = new ClientConnection(channel);
        channel.pipeline().addLast(connection);
        new Negotiation(connection, loops.getAcceptorLoop(), shards, channelSecurity, clientTimeout).sendGreeting();
    }
}
