package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.security.ChannelSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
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

    /** The shards' ticks come first, so that a node heartbeat carries the messages of the same tick. */
    private static final Duration NODE_HEARTBEAT_DELAY = Duration.ofMillis(20);

    /** Whose nodes a transport addresses. */
    public enum Scope {
        /** The node's own region, itself included. */
        REGION,
        /** The peer region. */
        LINK
    }

    private final ShardLoops loops;
    private final NodeId localNode;
    private final Scope scope;
    private final ChannelSecurity security;
    private final Map<String, HeartbeatPeer> heartbeatPeers = new ConcurrentHashMap<>();
    private final List<NettyNetwork> networks;
    private Map<String, InetSocketAddress> addresses = Map.of();
    private volatile @Nullable RegionIds regionIds;
    private volatile Set<String> replacedRegionIds = Set.of();
    private volatile BiConsumer<String, UUID> replacementListener = (_, _) -> {};
    private long nextRefusalLogNanos = System.nanoTime();

    /** {@code messageTypes} are the sealed interfaces of all the protocols that the node receives. */
    public Transport(
            ShardLoops loops, Scope scope, NodeId localNode, List<Class<?>> messageTypes, ChannelSecurity security) {
        this.security = security;
        this.loops = loops;
        this.scope = scope;
        this.localNode = localNode;
        var codec = new MessageCodec(messageTypes);
        networks = IntStream.range(0, Shards.COUNT)
                .mapToObj(index ->
                        new NettyNetwork(loops, index, localNode, scope, codec, security, this::getHeartbeatPeer))
                .toList();
    }

    /** Binds {@code address} and starts the heartbeats. Returns the bound address. Call it once, not from a loop. */
    public InetSocketAddress start(InetSocketAddress address) {
        Channel listener = loops.openListener(address, channel -> {
            security.secureAcceptedChannel(channel);
            HandshakeReader.initializeChannel(channel, request -> routeChannel(channel, request));
        });
        networks.forEach(NettyNetwork::start);
        NettyEventLoop loop = loops.getHeartbeatLoop();
        Runnable tickPeers = () -> heartbeatPeers.values().forEach(peer -> peer.handleTick(heartbeatPeers.size()));
        loop.scheduleRepeatedly(Ticks.DURATION, () -> loop.schedule(NODE_HEARTBEAT_DELAY, tickPeers));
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
        RegionIds present = regionIds;
        if (present == null
                || !present.local().equals(localRegionId)
                || !present.remote().equals(remoteRegionId)) {
            regionIds = new RegionIds(
                    localRegionId,
                    remoteRegionId,
                    replacementId -> replacementListener.accept(remoteRegionId, replacementId));
        }
        publishRoutes();
    }

    /** Sets the former remote regions, whose nodes are told that the present one has replaced them. */
    public void setReplacedRegionIds(Set<String> ids) {
        replacedRegionIds = Set.copyOf(ids);
    }

    /** {@code listener}, which must not block, receives the remote region's ID and that of the local region's replacement. */
    public void setReplacementListener(BiConsumer<String, UUID> listener) {
        replacementListener = listener;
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
        loops.getHeartbeatLoop().execute(() -> {
            currentAddresses.keySet().forEach(this::getHeartbeatPeer);
            heartbeatPeers.forEach((name, peer) -> peer.updateRoute(currentAddresses.get(name), currentRegionIds));
        });
    }

    private HeartbeatPeer getHeartbeatPeer(String nodeName) {
        HeartbeatPeer.MessageSink sink =
                (shardIndex, sender, message) -> networks.get(shardIndex).addBatchedMessage(sender, message);
        return heartbeatPeers.computeIfAbsent(
                nodeName, name -> new HeartbeatPeer(loops.getHeartbeatLoop(), localNode, name, scope, security, sink));
    }

    private void acceptHeartbeatChannel(Channel channel, Handshake handshake) {
        // The expected region may have changed while the channel moved.
        RegionIds currentRegionIds = regionIds;
        if (currentRegionIds == null || handshake.findRefusal(currentRegionIds, localNode.name()) != null) {
            channel.close();
            return;
        }
        getHeartbeatPeer(handshake.sender().name()).acceptChannel(channel, handshake);
        channel.writeAndFlush(handshake.encodeReply(currentRegionIds, localNode));
    }

    private void routeChannel(Channel channel, Handshake handshake) {
        RegionIds currentRegionIds = regionIds;
        String refusal = handshake.findRefusal(currentRegionIds, localNode.name());
        if (refusal != null) {
            logRefusal(channel, handshake, refusal);
            if (currentRegionIds != null && replacedRegionIds.contains(handshake.regionId())) {
                channel.writeAndFlush(handshake.encodeReplacement(currentRegionIds, localNode))
                        .addListener(ChannelFutureListener.CLOSE);
            } else {
                channel.close();
            }
            return;
        }
        channel.config().setAutoRead(false);
        if (handshake.shardIndex() == Handshake.ALL_SHARDS) {
            loops.getHeartbeatLoop().adoptChannel(channel, () -> acceptHeartbeatChannel(channel, handshake));
            return;
        }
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
