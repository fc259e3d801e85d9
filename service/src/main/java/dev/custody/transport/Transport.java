package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.security.ChannelSecurity;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's TCP messaging with one set of nodes: a listener, and a {@link Network} for each shard. It neither dials nor
 * accepts until {@link #setRegionIds} is called, so register the handlers before that. It is thread-safe, and is closed
 * with its {@link ShardLoops}.
 */
public final class Transport {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Whose nodes a transport addresses. */
    public enum Scope {
        /** The node's own region, itself included. */
        REGION,
        /** The peer region. */
        LINK
    }

    private final ShardLoops loops;
    private final NodeId localNode;
    private final ChannelSecurity security;
    private final List<NettyNetwork> networks;
    private Map<String, InetSocketAddress> addresses = Map.of();
    private volatile @Nullable RegionIds regionIds;
    private long nextRefusalLogNanos = System.nanoTime();

    /** {@code messageTypes} are the sealed interfaces of all the protocols that the node receives. */
    public Transport(
            ShardLoops loops, Scope scope, NodeId localNode, List<Class<?>> messageTypes, ChannelSecurity security) {
        this.security = security;
        this.loops = loops;
        this.localNode = localNode;
        var codec = new MessageCodec(messageTypes);
        networks = IntStream.range(0, Shards.COUNT)
                .mapToObj(index -> new NettyNetwork(loops, index, localNode, scope, codec, security))
                .toList();
    }

    /** Binds {@code address} and starts the heartbeats. Returns the bound address. Call it once, not from a loop. */
    public InetSocketAddress start(InetSocketAddress address) {
        Channel listener = loops.openListener(address, channel -> {
            security.secureAcceptedChannel(channel);
            HandshakeReader.initializeChannel(channel, request -> routeChannel(channel, request));
        });
        networks.forEach(NettyNetwork::start);
        return (InetSocketAddress) listener.localAddress();
    }

    public Network getNetwork(int shardIndex) {
        return networks.get(shardIndex);
    }

    /**
     * Sets the ID that this node presents and the one that it requires of others; they are equal for
     * {@link Scope#REGION}. A change closes all connections.
     */
    public synchronized void setRegionIds(String localRegionId, String remoteRegionId) {
        regionIds = new RegionIds(localRegionId, remoteRegionId);
        publishRoutes();
    }

    /** Replaces the addressable nodes. Host names must be resolved already: an event loop cannot wait for DNS. */
    public synchronized void setNodeAddresses(Map<String, InetSocketAddress> addressesByName) {
        addresses = Map.copyOf(addressesByName);
        publishRoutes();
    }

    private void publishRoutes() {
        Map<String, InetSocketAddress> currentAddresses = addresses;
        RegionIds currentRegionIds = regionIds;
        for (int shardIndex = 0; shardIndex < Shards.COUNT; shardIndex++) {
            NettyNetwork network = networks.get(shardIndex);
            loops.getLoop(shardIndex).execute(() -> network.updateRoutes(currentAddresses, currentRegionIds));
        }
    }

    private void routeChannel(Channel channel, Handshake handshake) {
        String refusal = handshake.findRefusal(regionIds, localNode.name());
        if (refusal != null) {
            logRefusal(channel, handshake, refusal);
            channel.close();
            return;
        }
        channel.config().setAutoRead(false);
        NettyNetwork network = networks.get(handshake.shardIndex());
        NettyEventLoop shardLoop = loops.getLoop(handshake.shardIndex());
        NettyEventLoop channelLoop = handshake.usesBulkLoop() ? loops.selectBulkLoop() : shardLoop;
        channelLoop.adoptChannel(
                channel, () -> shardLoop.runOnLoop(() -> network.acceptChannel(channelLoop, channel, handshake)));
    }

    /** Runs on the acceptor thread only. A refused node redials several times a second, so most refusals are omitted. */
    private void logRefusal(Channel channel, Handshake handshake, String refusal) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextRefusalLogNanos >= 0) {
            nextRefusalLogNanos = nowNanos + REFUSAL_LOG_INTERVAL_NANOS;
            LOG.info("refusing node {} on {}: {}", handshake.sender().name(), channel.localAddress(), refusal);
        }
    }
}
