package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.runtime.flow.Flow;
import dev.custody.security.ChannelSecurity;
import dev.custody.transport.wire.UnknownVariantException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's part of a {@link Transport}. All its state is confined to the shard's loop. */
final class NettyNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

    /** Bounds the memory of a stalled shard. Further batched messages are dropped. */
    private static final int MAX_BATCHED_MESSAGE_COUNT = 10_000;

    private final ShardLoops loops;
    private final NettyEventLoop loop;
    private final int shardIndex;
    private final NodeId localNode;
    private final Transport.Scope scope;
    private final MessageCodec codec;
    private final ChannelSecurity security;
    private final Function<String, HeartbeatPeer> heartbeatPeers;
    private final BlockingQueue<Runnable> batchedDeliveries = new LinkedBlockingQueue<>(MAX_BATCHED_MESSAGE_COUNT);
    private final List<Handler<?>> handlers = new ArrayList<>();
    private final Map<String, RemoteNode> remoteNodes = new HashMap<>();
    private Map<String, InetSocketAddress> addresses = Map.of();
    private List<String> nodeNames;
    private @Nullable RegionIds regionIds;

    private record Handler<T extends Message>(Class<T> protocol, BiConsumer<NodeId, T> consumer) {
        void handleMessage(NodeId sender, Message message) {
            consumer.accept(sender, protocol.cast(message));
        }
    }

    NettyNetwork(
            ShardLoops loops,
            int shardIndex,
            NodeId localNode,
            Transport.Scope scope,
            MessageCodec codec,
            ChannelSecurity security,
            Function<String, HeartbeatPeer> heartbeatPeers) {
        this.loops = loops;
        this.loop = loops.getLoop(shardIndex);
        this.shardIndex = shardIndex;
        this.localNode = localNode;
        this.scope = scope;
        this.codec = codec;
        this.security = security;
        this.heartbeatPeers = heartbeatPeers;
        nodeNames = scope == Transport.Scope.REGION ? List.of(localNode.name()) : List.of();
    }

    @Override
    public NodeId getLocalNode() {
        return localNode;
    }

    @Override
    public void send(String nodeName, Message message) {
        if (isLocal(nodeName)) {
            loop.execute(() -> dispatchMessage(localNode, message));
        } else if (addresses.containsKey(nodeName)) {
            getRemoteNode(nodeName).sendFrame(codec.encodeFrame(message), message.getFlow(), message.getStripeIndex());
        }
    }

    /** Queues a heartbeat frame behind the messages. Whatever writes or drops a frame also releases it. */
    @Override
    public void runAfterSent(String nodeName, Flow flow, Runnable task) {
        if (isLocal(nodeName) || !addresses.containsKey(nodeName)) {
            task.run();
            return;
        }
        ByteBuf heartbeat = new CompositeByteBuf(ShardLoops.ALLOCATOR, true, 1, Frames.allocateFrame(0)) {
            @Override
            protected void deallocate() {
                super.deallocate();
                loop.runOnLoop(task);
            }
        };
        getRemoteNode(nodeName).sendFrame(heartbeat, flow, /* stripeIndex= */ 0);
    }

    @Override
    public void sendBatched(String nodeName, Message message) {
        RemoteNode node = remoteNodes.get(nodeName);
        HeartbeatMailbox mailbox = node == null ? null : node.findUsableMailbox();
        if (mailbox == null) {
            send(nodeName, message);
        } else {
            mailbox.addMessage(codec.encodeBody(message));
        }
    }

    @Override
    public void deliverBatchedMessages() {
        List<Runnable> deliveries = new ArrayList<>();
        batchedDeliveries.drainTo(deliveries);
        deliveries.forEach(Runnable::run);
    }

    /** Unlike the other methods, it runs on the heartbeat loop. */
    void addBatchedMessage(NodeId sender, byte[] encodedMessage) {
        var _ = batchedDeliveries.offer(decodeMessage(sender, Unpooled.wrappedBuffer(encodedMessage)));
    }

    @Override
    public int openStripes(String nodeName, int stripeCount) {
        RemoteNode node = remoteNodes.get(nodeName);
        return node == null ? 1 : node.openStripes(stripeCount);
    }

    @Override
    public <T extends Message> void registerHandler(Class<T> protocol, BiConsumer<NodeId, T> handler) {
        if (handlers.stream().anyMatch(existing -> existing.protocol().equals(protocol))) {
            throw new IllegalStateException("protocol=%s already has a handler".formatted(protocol.getName()));
        }
        handlers.add(new Handler<>(protocol, handler));
    }

    @Override
    public List<String> listNodes() {
        return nodeNames;
    }

    @Override
    public boolean isReachable(String nodeName) {
        RemoteNode node = remoteNodes.get(nodeName);
        return isLocal(nodeName) || (node != null && node.isReachable());
    }

    @Override
    public boolean hasRecentHeartbeat(String nodeName) {
        RemoteNode node = remoteNodes.get(nodeName);
        return isLocal(nodeName) || (node != null && node.hasRecentHeartbeat());
    }

    @Override
    public boolean isBulkPathStalled(String nodeName) {
        RemoteNode node = remoteNodes.get(nodeName);
        return node != null && node.isBulkPathStalled();
    }

    @Override
    public boolean isConnected(String nodeName) {
        RemoteNode node = remoteNodes.get(nodeName);
        return isLocal(nodeName) || (node != null && node.isConnected());
    }

    @Override
    public long getConnectionGeneration(String nodeName) {
        RemoteNode node = remoteNodes.get(nodeName);
        return node == null ? 0 : node.getGeneration();
    }

    void start() {
        loop.scheduleRepeatedly(
                Ticks.DURATION, () -> remoteNodes.values().forEach(node -> node.handleTick(addresses.size())));
    }

    void updateRoutes(Map<String, InetSocketAddress> newAddresses, @Nullable RegionIds newRegionIds) {
        addresses = newAddresses;
        regionIds = newRegionIds;
        var names = new TreeSet<>(addresses.keySet());
        names.stream().filter(name -> !isLocal(name)).forEach(this::getRemoteNode);
        if (scope == Transport.Scope.REGION) {
            names.add(localNode.name());
        }
        nodeNames = List.copyOf(names);
        remoteNodes.forEach((name, node) -> node.updateRoute(addresses.get(name), regionIds));
    }

    /** Answers the handshake of a channel that has moved to {@code channelLoop}, and serves the channel. */
    void acceptChannel(NettyEventLoop channelLoop, Channel channel, Handshake handshake) {
        // The expected region may have changed while the channel moved.
        if (regionIds == null || handshake.findRefusal(regionIds, localNode.name()) != null) {
            channel.close();
            return;
        }
        NodeId sender = handshake.sender();
        getRemoteNode(sender.name())
                .acceptChannel(channelLoop, channel, handshake, body -> decodeMessage(sender, body));
        channel.writeAndFlush(handshake.encodeReply(regionIds, localNode));
    }

    /** A message of a later release is dropped alone, so that the other groups keep the connection. */
    private Runnable decodeMessage(NodeId sender, ByteBuf body) {
        try {
            Message message = codec.decodeBody(body);
            return () -> dispatchMessage(sender, message);
        } catch (UnknownVariantException exception) {
            LOG.warn("dropping a message from {}: {}; upgrade this node", sender.name(), exception.getMessage());
            return () -> {};
        }
    }

    /** A node of the peer region may have the same name as this one. */
    private boolean isLocal(String nodeName) {
        return scope == Transport.Scope.REGION && nodeName.equals(localNode.name());
    }

    private RemoteNode getRemoteNode(String nodeName) {
        return remoteNodes.computeIfAbsent(nodeName, name -> {
            var node = new RemoteNode(
                    loops,
                    localNode,
                    shardIndex,
                    name,
                    scope,
                    security,
                    heartbeatPeers.apply(name).getMailbox(shardIndex));
            node.updateRoute(addresses.get(name), regionIds);
            return node;
        });
    }

    private void dispatchMessage(NodeId sender, Message message) {
        for (Handler<?> handler : handlers) {
            if (handler.protocol().isInstance(message)) {
                handler.handleMessage(sender, message);
                return;
            }
        }
        LOG.debug("dropping {} from {}: no handler", message.getClass().getName(), sender);
    }
}
