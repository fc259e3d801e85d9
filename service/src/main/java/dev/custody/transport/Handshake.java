package dev.custody.transport;

import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.model.Wire;
import dev.custody.transport.wire.ProtobufCodec;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction. The dialing node sends nothing more until it has the accepting node's.
 * With {@code usesBulkLoop}, both nodes serve the socket off the shard's loop.
 */
record Handshake(
        @Wire(1) String regionId,
        @Wire(2) NodeId sender,
        @Wire(3) String receiverName,
        @Wire(4) int shardIndex,
        @Wire(5) boolean bulk,
        @Wire(6) boolean usesBulkLoop,
        @Wire(7) byte @Nullable [] padding,
        @Wire(8) @Nullable Replacement replacement) {

    /** Refuses the dialing node, because the region {@code survivorId} has replaced that node's region. */
    record Replacement(@Wire(1) String survivorId, @Wire(2) UUID replacementId) {}

    /** The {@code shardIndex} of a {@link HeartbeatPeer}'s connection. */
    static final int ALL_SHARDS = -1;

    /** Fills a jumbo frame, so that a padded handshake fails on a path that loses large packets. */
    static final int PADDING_BYTES = 9216;

    static final int MAX_BYTES = 1024 + PADDING_BYTES;

    /** Covers two round trips of 2 s: TCP's and the next one. The end of a TLS handshake starts it again. */
    static final int TIMEOUT_MILLIS = 5000;

    /** "CUSTODY\0" in ASCII. */
    private static final long MAGIC = 0x435553544f445900L;

    private static final int PREFIX_BYTES = Long.BYTES + ProtocolVersion.ENCODED_BYTES;
    private static final ProtobufCodec<Handshake> CODEC = new ProtobufCodec<>(Handshake.class, List.of());

    Handshake {
        Names.checkName("sender", sender.name());
        Names.checkName("receiver", receiverName);
        if (shardIndex < ALL_SHARDS || shardIndex >= Shards.COUNT) {
            throw new IllegalArgumentException("shardIndex=%d must be below %d".formatted(shardIndex, Shards.COUNT));
        }
    }

    Handshake(String regionId, NodeId sender, String receiverName, int shardIndex, boolean bulk, boolean usesBulkLoop) {
        this(regionId, sender, receiverName, shardIndex, bulk, usesBulkLoop, null, null);
    }

    static Handshake decodeBody(byte[] body) throws IOException {
        ByteBuffer prefix = ByteBuffer.wrap(body);
        if (body.length < PREFIX_BYTES || prefix.getLong() != MAGIC) {
            throw new CorruptedFrameException("the first frame is not a Custody handshake");
        }
        ProtocolVersion.checkPeerVersions(prefix);
        return CODEC.decodeValue(Arrays.copyOfRange(body, PREFIX_BYTES, body.length));
    }

    /** Returns whether this is a region's first bulk connection, for which clients' requests and commits wait. */
    boolean carriesClientData() {
        return bulk && !usesBulkLoop;
    }

    byte[] encodeBody() {
        byte[] fields = CODEC.encodeValue(this);
        ByteBuffer body = ByteBuffer.allocate(PREFIX_BYTES + fields.length).putLong(MAGIC);
        ProtocolVersion.writeVersions(body);
        return body.put(fields).array();
    }

    /** Returns the frame with which {@code localNode} accepts this handshake. */
    ByteBuf encodeReply(RegionIds regionIds, NodeId localNode) {
        return Frames.encodeFrame(
                new Handshake(regionIds.local(), localNode, sender.name(), shardIndex, bulk, usesBulkLoop)
                        .encodeBody());
    }

    /** The reply names no region, so that a release which does not know {@link Replacement} refuses it too. */
    ByteBuf encodeReplacement(RegionIds regionIds, NodeId localNode) {
        var refusal = new Replacement(regionIds.local(), UUID.fromString(regionIds.remote()));
        return Frames.encodeFrame(
                new Handshake("", localNode, sender.name(), shardIndex, bulk, usesBulkLoop, null, refusal)
                        .encodeBody());
    }

    Handshake withPadding() {
        return new Handshake(
                regionId, sender, receiverName, shardIndex, bulk, usesBulkLoop, new byte[PADDING_BYTES], null);
    }

    /** Returns why the node {@code localName} must refuse this handshake, or null if it may accept it. */
    @Nullable
    String findRefusal(@Nullable RegionIds regionIds, String localName) {
        if (regionIds == null) {
            return "this listener has no expected region yet";
        }
        if (!regionIds.remote().equals(regionId)) {
            return "regionId=%s, expected %s".formatted(regionId, regionIds.remote());
        }
        if (!receiverName.equals(localName)) {
            return "receiverName=%s, expected %s".formatted(receiverName, localName);
        }
        return null;
    }
}
