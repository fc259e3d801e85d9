package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The blocks that a rewrite could not read. Their stored bytes may be intact, and the only ones, so they stay where they are,
 * and a reference run keeps their files until a later rewrite reads them or finds them overwritten.
 */
public final class UnreadBlocks {
    private final RunWriter writer;

    public UnreadBlocks(OutputFiles output) {
        writer = new RunWriter(new AppendFile(output, FileKind.INDEX));
    }

    /** Records the unread blocks of {@code result}, none of which is in a base, and returns the others. */
    public BlockBatch separateBlocks(BlockReader.Result result) {
        List<Mapping.Data> blocks = result.unreadBlocks();
        if (blocks.isEmpty()) {
            return result.blocks();
        }
        List<Extent> extents = new ArrayList<>();
        blocks.forEach(block -> addBlock(extents, block.startAddress()));
        writer.writeReferences(new MergeScan.Step(
                blocks.getFirst().startAddress(),
                blocks.getLast().endAddress(),
                extents,
                blocks,
                List.of(),
                List.of()));
        return omitBlocks(
                result.blocks(), blocks.stream().map(Mapping::startAddress).collect(Collectors.toSet()));
    }

    /** Returns no run if every block was read. */
    public List<Run> finishRun() {
        return writer.finishReferenceRun(Run.UNREAD_SEGMENT_NUMBER);
    }

    private static BlockBatch omitBlocks(BlockBatch blocks, Set<Long> omittedAddresses) {
        List<Extent> extents = new ArrayList<>();
        for (Extent extent : blocks.listExtents()) {
            if (extent.zero()) {
                extents.add(extent);
                continue;
            }
            for (long address = extent.startAddress(); address < extent.endAddress(); address++) {
                if (!omittedAddresses.contains(address)) {
                    addBlock(extents, address);
                }
            }
        }
        long[] addresses = blocks.listDataAddresses();
        int[] blockIndexes = IntStream.range(0, addresses.length)
                .filter(blockIndex -> !omittedAddresses.contains(addresses[blockIndex]))
                .toArray();
        BlockBatch remaining = BlockBatch.allocate(
                extents, IntStream.of(blockIndexes).map(blocks::getChecksum).toArray());
        for (int index = 0; index < blockIndexes.length; index++) {
            System.arraycopy(
                    blocks.getBytes(),
                    blocks.getDataOffset(blockIndexes[index]),
                    remaining.getBytes(),
                    remaining.getDataOffset(index),
                    BLOCK_BYTES);
        }
        return remaining;
    }

    private static void addBlock(List<Extent> extents, long address) {
        boolean isAdjacent = !extents.isEmpty()
                && !extents.getLast().zero()
                && extents.getLast().endAddress() == address;
        extents.add(new Extent(isAdjacent ? extents.removeLast().startAddress() : address, address + 1, false));
    }
}
