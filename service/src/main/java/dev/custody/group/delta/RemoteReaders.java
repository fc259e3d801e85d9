package dev.custody.group.delta;

import dev.custody.group.rpc.GroupMessage.SendChunk;
import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.storage.Layers;
import dev.custody.transport.Network;
import java.util.Arrays;
import java.util.List;

/** Has the source's followers read and send the chunks that enter at the standby's followers. A failure counts as a loss. */
public final class RemoteReaders {
    private final Network region;
    private final Network link;
    private final Catalog catalog;

    public RemoteReaders(Network region, Network link, Catalog catalog) {
        this.region = region;
        this.link = link;
        this.catalog = catalog;
    }

    /** Returns false if the caller must send {@code chunk} itself. */
    boolean delegateChunk(DeltaTransfer.Plan plan, int routeIndex, DeltaChunk chunk) {
        Placement placement = catalog.findPlacement(plan.groupId());
        if (placement == null || !ChunkRoutes.isRelayed(routeIndex)) {
            return false;
        }
        List<String> readers = placement.inSync().stream()
                .filter(node -> !node.equals(region.getLocalNode()))
                .map(NodeId::name)
                .sorted()
                .toList();
        int readerIndex = routeIndex / StripeSet.MAX_STRIPE_COUNT - 1;
        if (readerIndex >= readers.size()) {
            return false;
        }
        BlockBatch blocks = chunk.payload().blocks();
        region.send(
                readers.get(readerIndex),
                new SendChunk(
                        replaceBlocks(chunk, BlockBatch.EMPTY, chunk.stripeIndex()),
                        plan.baseLayerId(),
                        plan.targetLayerId(),
                        copyIndex(blocks)));
        return true;
    }

    /** Sends the requested chunk, provided that its extents and checksums in {@code layers} equal the primary's. */
    public void sendChunk(SendChunk request, Layers layers) {
        DeltaChunk chunk = request.chunk();
        String entryNode = java.util.Objects.requireNonNull(chunk.sharing()).entryNode();
        int maxCount = request.blockIndex().length;
        layers.readChangesInBackground(
                new Layers.Query(
                        request.baseLayerId(),
                        request.targetLayerId(),
                        chunk.startAddress(),
                        chunk.endAddress(),
                        maxCount,
                        64 * maxCount),
                _ -> {},
                slice -> {
                    BlockBatch blocks = joinIndex(request.blockIndex(), slice.blocks());
                    if (blocks == null) {
                        org.slf4j.LoggerFactory.getLogger(RemoteReaders.class)
                                .warn(
                                        "declined a chunk: endAddress={}, expected {}",
                                        slice.endAddress(),
                                        chunk.endAddress());
                    } else {
                        int openCount = link.openStripes(entryNode, 2 * chunk.stripeIndex() + 2);
                        link.send(entryNode, replaceBlocks(chunk, blocks, chunk.stripeIndex() % openCount));
                    }
                },
                _ -> {});
    }

    /** Replicas may split the same blocks into different extents. */
    private static @org.jspecify.annotations.Nullable BlockBatch joinIndex(byte[] index, BlockBatch blocks) {
        int dataOffset = blocks.getDataOffset(0);
        int checksumBytes = blocks.getDataBlockCount() * Integer.BYTES;
        if (java.nio.ByteBuffer.wrap(index).getInt(Integer.BYTES) != blocks.getDataBlockCount()
                || !Arrays.equals(
                        index,
                        index.length - checksumBytes,
                        index.length,
                        blocks.getBytes(),
                        dataOffset - checksumBytes,
                        dataOffset)) {
            return null;
        }
        int dataBytes = blocks.getBytes().length - dataOffset;
        return BlockBatch.wrap(java.nio.ByteBuffer.allocate(index.length + dataBytes)
                .put(index)
                .put(blocks.getBytes(), dataOffset, dataBytes)
                .array());
    }

    private static byte[] copyIndex(BlockBatch blocks) {
        return Arrays.copyOf(blocks.getBytes(), blocks.getDataOffset(0));
    }

    private static DeltaChunk replaceBlocks(DeltaChunk chunk, BlockBatch blocks, int stripeIndex) {
        return new DeltaChunk(
                chunk.groupId(),
                chunk.delta(),
                chunk.round(),
                stripeIndex,
                chunk.precedingAddress(),
                chunk.startAddress(),
                chunk.endAddress(),
                ChunkPayload.createUncompressed(blocks),
                chunk.bypassesLog(),
                chunk.completed(),
                chunk.sharing());
    }
}
