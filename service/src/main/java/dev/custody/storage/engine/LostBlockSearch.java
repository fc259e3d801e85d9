package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaChunk.LostBlock;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BaseEntry;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.MergeScan;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Searches the replica that an import will replace for the blocks that one chunk has lost, because it may have their only intact
 * copies. The sender's checksums alone prove no version: they may be those of an earlier one, after a lost write.
 */
final class LostBlockSearch {
    private enum Outcome {
        SUBSTITUTED,
        /** The replica has no intact block of that version. */
        ABSENT,
        /** The replica may have one, but cannot read it or prove its version. */
        UNDECIDED
    }

    private final StorageContext context;
    private final ReplicaChunk chunk;
    private final List<List<BlockSource>> layerWrites;

    /** The content of the origin of the chunk's layer, or null if {@link LostBlock#isUnchanged} does not refer to the replica. */
    private final @Nullable List<BlockSource> originContent;

    /** Captures the sources of {@code group}. Call it on the event loop. */
    LostBlockSearch(
            StorageContext context,
            DiskGroupStore group,
            ReplicaHeader header,
            boolean isReplicaOldestBasis,
            ReplicaChunk chunk) {
        this.context = context;
        this.chunk = chunk;
        LayerTree tree = group.getTree();
        List<Extent> extents = chunk.blocks().listExtents();
        layerWrites = tree.listLinks().stream()
                .map(link -> tree.listSources(
                        link.parentLayerId(), link.layerId(), memtable -> memtable.copyExtents(extents)))
                .toList();
        originContent = isReplicaOldestBasis
                ? tree.listSources(
                        Layers.EMPTY,
                        requireNonNull(
                                CopyBasis.mapOrigins(header.listFirstOrigins()).get(chunk.layerId())),
                        memtable -> memtable.copyExtents(extents))
                : null;
    }

    /** Returns the chunk's blocks with the replica's intact ones, or nothing if the replica must be kept. It blocks. */
    Optional<BlockBatch> substituteBlocks() {
        BlockBatch blocks = BlockBatch.wrap(chunk.blocks().getBytes().clone());
        long[] addresses = blocks.listDataAddresses();
        for (int blockIndex = 0; blockIndex < addresses.length; blockIndex++) {
            ByteBuffer target = ByteBuffer.wrap(blocks.getBytes(), blocks.getDataOffset(blockIndex), BLOCK_BYTES)
                    .slice();
            LostBlock block = findLostBlock(blocks, blockIndex, addresses[blockIndex]);
            if (block == null) {
                continue;
            }
            int contentChecksum = BlockBatch.computeChecksum(blocks.getBytes(), blocks.getDataOffset(blockIndex));
            if (isContentConfirmed(block, contentChecksum, target)) {
                blocks.setChecksum(blockIndex, contentChecksum);
            } else if (searchLayers(block, blocks.getChecksum(blockIndex), target) == Outcome.UNDECIDED) {
                return Optional.empty();
            }
        }
        return Optional.of(blocks);
    }

    /** A sender of 0.4.0 lists no lost blocks. */
    private @Nullable LostBlock findLostBlock(BlockBatch blocks, int blockIndex, long address) {
        boolean isIntact = BlockBatch.matchesChecksum(
                blocks.getBytes(), blocks.getDataOffset(blockIndex), blocks.getChecksum(blockIndex));
        return chunk.lostBlocks().stream()
                .filter(block -> block.address() == address)
                .findFirst()
                .orElse(isIntact ? null : new LostBlock(address, BaseEntry.NO_SECOND_CHECKSUM, false, 0));
    }

    /** Returns whether only the sender's CRC32C is damaged: its second checksum proves the version, and the replica has the same bytes. */
    private boolean isContentConfirmed(LostBlock block, int contentChecksum, ByteBuffer content) {
        if (block.secondChecksum() == BaseEntry.NO_SECOND_CHECKSUM
                || !BaseEntry.matchesSecondChecksum(content, 0, block.secondChecksum())) {
            return false;
        }
        try {
            return layerWrites.stream()
                    .map(sources -> readIntactBlock(sources, block.address(), contentChecksum))
                    .anyMatch(stored -> stored != null && content.equals(ByteBuffer.wrap(stored)));
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private Outcome searchLayers(LostBlock block, int checksum, ByteBuffer target) {
        if (block.isUnchanged() && originContent != null) {
            return searchLayer(originContent, true, block, checksum, target);
        }
        Outcome outcome = Outcome.ABSENT;
        for (List<BlockSource> sources : layerWrites) {
            Outcome layerOutcome = searchLayer(sources, false, block, checksum, target);
            if (layerOutcome == Outcome.SUBSTITUTED) {
                return layerOutcome;
            } else if (layerOutcome == Outcome.UNDECIDED) {
                outcome = layerOutcome;
            }
        }
        return outcome;
    }

    private Outcome searchLayer(
            List<BlockSource> sources, boolean hasSameVersion, LostBlock block, int checksum, ByteBuffer target) {
        byte[] content;
        try {
            content = readIntactBlock(sources, block.address(), checksum);
        } catch (UnreadableSectorException _) {
            return Outcome.UNDECIDED;
        } catch (CorruptDataException _) {
            return Outcome.ABSENT;
        }
        if (content == null) {
            return Outcome.ABSENT;
        }
        Outcome outcome =
                hasSameVersion ? Outcome.SUBSTITUTED : compareSecondChecksums(block, ByteBuffer.wrap(content));
        if (outcome == Outcome.SUBSTITUTED) {
            target.put(0, content);
        }
        return outcome;
    }

    /**
     * If the sender stores {@code content} too, either its second checksum is damaged or its disk has lost the write of a later
     * version. That version's second checksum differs in only one bit with a probability of 2^-26.
     */
    private static Outcome compareSecondChecksums(LostBlock block, ByteBuffer content) {
        if (BaseEntry.matchesSecondChecksum(content, 0, block.secondChecksum())) {
            return Outcome.UNDECIDED;
        } else if (BaseEntry.computeSecondChecksum(content, 0) != block.actualSecondChecksum()) {
            return Outcome.ABSENT;
        }
        return Integer.bitCount(block.secondChecksum() ^ block.actualSecondChecksum()) == 1
                ? Outcome.SUBSTITUTED
                : Outcome.UNDECIDED;
    }

    /** Returns null unless {@code sources} have an intact data block with {@code checksum} at {@code address}. */
    private byte @Nullable [] readIntactBlock(List<BlockSource> sources, long address, int checksum) {
        List<Mapping.Data> data = new MergeScan(context, sources, address, address + 1)
                .advance(1, 1)
                .data();
        if (data.isEmpty() || data.getFirst().getChecksum(0) != checksum) {
            return null;
        }
        Mapping.Data stored = data.getFirst();
        byte[] content = context.readBytes(stored.fileName(), stored.position(), BLOCK_BYTES)
                .array();
        return stored.matchesBlock(0, content, 0) ? content : null;
    }
}
