package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.flow.Flow;
import dev.custody.security.ChannelSecurity;
import dev.custody.transport.NodeHeartbeat.ShardHeartbeat;
import dev.custody.transport.wire.ProtobufCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one connection on which all shards' heartbeats pass to and from another node (journal/node-heartbeats.md). It
 * only saves packets: while it is silent, each shard uses its own connections. Confined to the heartbeat loop, except
 * for {@link #getMailbox}.
 */
final class HeartbeatPeer {
    private static final ProtobufCodec<NodeHeartbeat> CODEC = new ProtobufCodec<>(NodeHeartbeat.class, List.of());

    interface MessageSink {
        void addMessage(int shardIndex, NodeId sender, byte[] encodedMessage);
    }

    private final NettyEventLoop loop;
    private final NodeId localNode;
    private final String name;
    private final MessageSink sink;
    private final Dialer dialer;
    private final List<HeartbeatMailbox> mailboxes =
            Stream.generate(HeartbeatMailbox::new).limit(Shards.COUNT).toList();
    private final List<Connection> acceptedConnections = new ArrayList<>();

    /** The accepted connection that last delivered a frame. Abandoned dial attempts deliver none. */
    private @Nullable Connection confirmedConnection;

    private @Nullable InetSocketAddress address;
    private @Nullable RegionIds regionIds;
    private int ticksSinceSend;

    HeartbeatPeer(
            NettyEventLoop loop,
            NodeId localNode,
            String name,
            Transport.Scope scope,
            ChannelSecurity security,
            MessageSink sink) {
        this.loop = loop;
        this.localNode = localNode;
        this.name = name;
        this.sink = sink;
        dialer = new Dialer(loop, loop, scope, security, () -> {}, remoteNode -> body -> decodeFrame(remoteNode, body));
    }

    HeartbeatMailbox getMailbox(int shardIndex) {
        return mailboxes.get(shardIndex);
    }

    void updateRoute(@Nullable InetSocketAddress newAddress, @Nullable RegionIds newRegionIds) {
        if (!Objects.equals(regionIds, newRegionIds)) {
            acceptedConnections.forEach(Connection::closeChannel);
            dialer.closeChannels();
        } else if (!Objects.equals(address, newAddress)) {
            dialer.closeChannels();
        }
        address = newAddress;
        regionIds = newRegionIds;
    }

    void acceptChannel(Channel channel, Handshake handshake) {
        var decoder = new Connection.FrameDecoder() {
            final Connection connection = new Connection(loop, loop, channel, handshake, false, this);

            @Override
            public Runnable decodeFrame(ByteBuf body) {
                confirmedConnection = connection;
                return HeartbeatPeer.this.decodeFrame(handshake.sender(), body);
            }
        };
        acceptedConnections.add(decoder.connection);
        decoder.connection.startReading();
    }

    void handleTick(int nodeCount) {
        sendHeartbeatIfDue();
        acceptedConnections.removeIf(connection -> !connection.isOpen());
        acceptedConnections.forEach(Connection::closeIfSilent);
        Connection dialedConnection = dialer.findConnection();
        if (dialedConnection != null) {
            dialedConnection.closeIfSilent();
        } else {
            dialer.handleTick(Ticks.IDLE_TIMEOUT);
        }
        if (address != null && regionIds != null && dialer.isDialDue(nodeCount) && isDialingSide(regionIds)) {
            var handshake = new Handshake(regionIds.local(), localNode, name, Handshake.ALL_SHARDS, false, false);
            dialer.dialTarget(new Dialer.Target(address, regionIds, handshake));
        }
    }

    private boolean isDialingSide(RegionIds ids) {
        int regionOrder = ids.local().compareTo(ids.remote());
        return (regionOrder != 0 ? regionOrder : localNode.name().compareTo(name)) < 0;
    }

    private void sendHeartbeatIfDue() {
        boolean isDue = ++ticksSinceSend >= Ticks.HEARTBEAT_INTERVAL;
        for (HeartbeatMailbox mailbox : mailboxes) {
            isDue |= mailbox.recordHeartbeatTick() && ticksSinceSend >= Ticks.BATCH_INTERVAL;
        }
        if (!isDue) {
            return;
        }
        List<ShardHeartbeat> shards =
                mailboxes.stream().map(HeartbeatMailbox::takeHeartbeat).toList();
        Connection connection = dialer.isConnected() ? dialer.findConnection() : confirmedConnection;
        if (connection != null) {
            ticksSinceSend = 0;
            connection.sendFrame(
                    CODEC.encodeValue(new NodeHeartbeat(shards), Frames.MAX_BODY_BYTES, Frames::allocateFrame),
                    Flow.CONTROL);
        }
    }

    /** Runs on the heartbeat loop already, so nothing is left for the result to do. */
    private Runnable decodeFrame(NodeId sender, ByteBuf body) {
        try {
            List<ShardHeartbeat> shards =
                    body.isReadable() ? CODEC.decodeValue(body).shards() : List.of();
            for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
                mailboxes
                        .get(shardIndex)
                        .recordRemoteSilence(shards.get(shardIndex).silentTicks());
                for (byte[] message : shards.get(shardIndex).messages()) {
                    sink.addMessage(shardIndex, sender, message);
                }
            }
            return () -> {};
        } catch (IOException exception) {
            throw new DecoderException("malformed heartbeat: " + exception.getMessage(), exception);
        }
    }
}
