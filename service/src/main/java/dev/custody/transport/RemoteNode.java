package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.runtime.flow.Flow;
import dev.custody.security.ChannelSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's connections with one other node: the control and bulk ones that it dials, and those that it accepts. */
final class RemoteNode {
    /** Heartbeats are small and have their own thread, so they pass in both cases. */
    private static final String STALL_CAUSES =
            "either node may be overloaded, or the path may drop large packets (wrong MTU)";

    private static final Logger LOG = LoggerFactory.getLogger(RemoteNode.class);

    private final ShardLoops loops;
    private final NettyEventLoop loop;
    private final NodeId localNode;
    private final int shardIndex;
    private final String name;
    private final Transport.Scope scope;
    private final ChannelSecurity security;
    private final HeartbeatMailbox mailbox;
    private final Dialer controlDialer;
    private final List<Dialer> bulkDialers = new ArrayList<>();
    private final List<Connection> acceptedConnections = new ArrayList<>();
    private @Nullable InetSocketAddress address;
    private @Nullable RegionIds regionIds;
    private long generation;
    private long ticksSinceStripeUse;
    private long ticksSinceReceive = Ticks.TIMEOUT;
    private boolean hasNodeHeartbeats;

    /** Counts while the node's heartbeats arrive and the control connection is down. */
    private long failedDialTicks;

    /** On the link, only bulk handshakes are padded. This counts from a stall until one of them succeeds, and is otherwise 0. */
    private long bulkStallTicks;

    RemoteNode(
            ShardLoops loops,
            NodeId localNode,
            int shardIndex,
            String name,
            Transport.Scope scope,
            ChannelSecurity security,
            HeartbeatMailbox mailbox) {
        this.loops = loops;
        this.loop = loops.getLoop(shardIndex);
        this.localNode = localNode;
        this.shardIndex = shardIndex;
        this.name = name;
        this.scope = scope;
        this.security = security;
        this.mailbox = mailbox;
        controlDialer =
                new Dialer(loop, loop, scope, security, this::handleControlEstablished, _ -> _ -> this::recordReceive);
        addBulkDialer();
    }

    boolean isReachable() {
        return ticksSinceReceive < Ticks.TIMEOUT;
    }

    boolean hasRecentHeartbeat() {
        return ticksSinceReceive < Ticks.EARLY_TIMEOUT;
    }

    boolean isBulkPathStalled() {
        return bulkStallTicks > Ticks.TIMEOUT;
    }

    boolean isConnected() {
        return isReachable() && controlDialer.isConnected();
    }

    long getGeneration() {
        return generation;
    }

    void sendFrame(ByteBuf frame, Flow flow, int stripeIndex) {
        if (stripeIndex > 0) {
            ticksSinceStripeUse = 0;
        }
        Dialer dialer =
                flow.isControl() ? controlDialer : bulkDialers.get(stripeIndex < bulkDialers.size() ? stripeIndex : 0);
        dialer.sendFrame(frame, flow);
    }

    /** Returns null unless the shard's own connection is up too, because node heartbeats must not hide its failure. */
    @Nullable
    HeartbeatMailbox findUsableMailbox() {
        return hasNodeHeartbeats && controlDialer.isConnected() ? mailbox : null;
    }

    /** See {@link Network#openStripes}. */
    int openStripes(int stripeCount) {
        while (bulkDialers.size() < stripeCount && controlDialer.isConnected()) {
            ticksSinceStripeUse = 0;
            addBulkDialer();
            startDial(bulkDialers.getLast());
        }
        long connectedCount = bulkDialers.stream()
                .limit(stripeCount)
                .takeWhile(Dialer::isConnected)
                .count();
        return Math.max(1, (int) connectedCount);
    }

    void updateRoute(@Nullable InetSocketAddress newAddress, @Nullable RegionIds newRegionIds) {
        boolean regionChanged = !Objects.equals(regionIds, newRegionIds);
        if (!regionChanged && Objects.equals(address, newAddress)) {
            return;
        }
        if (regionChanged) {
            acceptedConnections.forEach(Connection::closeChannel);
        }
        address = newAddress;
        regionIds = newRegionIds;
        controlDialer.closeChannels();
        dialControl();
    }

    /** Serves an accepted channel. {@code decoder} receives each body that is not a heartbeat. */
    void acceptChannel(
            NettyEventLoop channelLoop, Channel channel, Handshake handshake, Connection.FrameDecoder decoder) {
        var connection = new Connection(loop, channelLoop, channel, handshake, false, new Connection.FrameDecoder() {
            private boolean confirmed;

            @Override
            public Runnable decodeFrame(ByteBuf body) {
                Runnable delivery = body.isReadable() ? decoder.decodeFrame(body) : () -> {};
                return () -> {
                    // Only the attempt that won sends a frame, so abandoned attempts never raise the generation.
                    if (!confirmed) {
                        confirmed = true;
                        handleAcceptedEstablished(handshake.sender());
                    }
                    recordReceive();
                    delivery.run();
                };
            }
        });
        acceptedConnections.add(connection);
        connection.startReading();
    }

    /** {@code nodeCount} is the number of nodes that this shard dials. */
    void handleTick(int nodeCount) {
        ticksSinceReceive++;
        int remoteSilentTicks = mailbox.recordShardTick();
        hasNodeHeartbeats = remoteSilentTicks <= Ticks.MAX_NODE_HEARTBEAT_AGE;
        if (controlDialer.isConnected()) {
            ticksSinceReceive = Math.min(ticksSinceReceive, remoteSilentTicks);
        }
        failedDialTicks = hasNodeHeartbeats && !controlDialer.isConnected() ? failedDialTicks + 1 : 0;
        if (failedDialTicks == Ticks.BULK_STALL_TIMEOUT && scope == Transport.Scope.REGION) {
            LOG.warn(
                    "cannot connect to node {} although its heartbeats arrive; a firewall may block it, {}",
                    name,
                    STALL_CAUSES);
        }
        acceptedConnections.removeIf(connection -> !connection.isOpen());
        acceptedConnections.forEach(connection -> connection.handleTick(remoteSilentTicks));
        controlDialer.handleTick(remoteSilentTicks);
        bulkDialers.forEach(dialer -> dialer.handleTick(remoteSilentTicks));
        if (++ticksSinceStripeUse > Ticks.STRIPE_IDLE_TIMEOUT && bulkDialers.size() > 1) {
            bulkDialers.removeLast().closeChannels();
        }
        if (scope == Transport.Scope.LINK
                && (bulkStallTicks > 0 || bulkDialers.stream().anyMatch(Dialer::isStalled))) {
            if (bulkStallTicks++ == 0) {
                LOG.warn("dialing node {} again: it answers heartbeats but confirms no data; {}", name, STALL_CAUSES);
            }
            // The regions still exchange messages, and closing the control connection would look like a cut.
            bulkDialers.stream().filter(Dialer::isStalled).forEach(Dialer::closeChannels);
        }
        if (bulkDialers.stream().anyMatch(Dialer::isStalled)) {
            if (hasNodeHeartbeats) {
                LOG.warn(
                        "disconnecting from node {}: it answers heartbeats but confirms no data; {}",
                        name,
                        STALL_CAUSES);
            }
            controlDialer.closeChannels();
            dialControl();
        } else if (controlDialer.isDialDue(nodeCount)) {
            dialControl();
        } else if (controlDialer.isConnected()) {
            bulkDialers.stream().filter(dialer -> dialer.isDialDue(nodeCount)).forEach(this::startDial);
        }
    }

    private void addBulkDialer() {
        // Inside a region the first stripe carries clients' requests, which two more thread hand-offs would delay.
        NettyEventLoop channelLoop =
                scope == Transport.Scope.REGION && bulkDialers.isEmpty() ? loop : loops.selectBulkLoop();
        bulkDialers.add(new Dialer(
                loop, channelLoop, scope, security, this::handleBulkEstablished, _ -> _ -> this::recordReceive));
    }

    private void handleAcceptedEstablished(NodeId sender) {
        recordEstablished();
        // The node is up, so there is no reason to wait for the next dial or for a timeout on its previous run.
        if (!sender.equals(controlDialer.findRemoteNode()) && !controlDialer.isHandshaking()) {
            if (controlDialer.isConnected()) {
                controlDialer.closeChannels();
            }
            dialControl();
        }
    }

    /** The control connection is never congested, so its loss is what shows that the bulk ones are dead too. */
    private void dialControl() {
        bulkDialers.forEach(Dialer::closeChannels);
        startDial(controlDialer);
    }

    private void handleControlEstablished() {
        recordEstablished();
        bulkDialers.forEach(this::startDial);
    }

    private void handleBulkEstablished() {
        bulkStallTicks = 0;
        recordEstablished();
    }

    private void startDial(Dialer dialer) {
        if (address != null && regionIds != null) {
            boolean isBulk = !dialer.equals(controlDialer);
            // Inside a region, a path that loses large packets must stay cut: each reconnection would stall writes
            // again.
            boolean isPadded = scope == Transport.Scope.REGION ? !isBulk : isBulk && bulkStallTicks > 0;
            var handshake =
                    new Handshake(regionIds.local(), localNode, name, shardIndex, isBulk, dialer.usesBulkLoop());
            dialer.dialTarget(new Dialer.Target(address, regionIds, isPadded ? handshake.withPadding() : handshake));
        }
    }

    private void recordEstablished() {
        generation++;
        recordReceive();
    }

    private void recordReceive() {
        ticksSinceReceive = 0;
    }
}
