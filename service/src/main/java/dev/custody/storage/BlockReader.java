package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Reads and verifies the blocks that a {@link MergeScan} finds. */
final class BlockReader {
    /** The scrub finds the damaged blocks that a copy does not list. */
    private static final int MAX_DAMAGED_ADDRESS_COUNT = 256;

    private static final ByteBuffer ZERO_BLOCK =
            ByteBuffer.allocate(BLOCK_BYTES).asReadOnlyBuffer();

    record Result(BlockBatch blocks, boolean hasLostBlocks) {}

    private final StorageContext context;

    BlockReader(StorageContext context) {
        this.context = context;
    }

    /** Reads the next blocks of a scan of {@code layerId}; throws {@link CorruptDataException} if any is damaged. */
    BlockBatch readVerified(MergeScan scan, long layerId, int maxBlockCount) {
        return readExceptLost(scan, layerId, maxBlockCount, _ -> false).blocks();
    }

    /** Like {@link #readVerified}, but a damaged block at a lost address is returned with its recorded checksum. */
    Result readExceptLost(MergeScan scan, long layerId, int maxBlockCount, LongPredicate isLostAddress) {
        MergeScan.Step step = scan.advance(maxBlockCount, maxBlockCount);
        BlockBatch blocks = readUnverified(step);
        List<Mapping.Data> damagedBlocks = findDamagedBlocks(step, blocks);
        boolean hasLostBlocks = damagedBlocks.removeIf(block -> isLostAddress.test(block.startAddress()));
        if (!damagedBlocks.isEmpty()) {
            Mapping.Data first = damagedBlocks.getFirst();
            throw new CorruptDataException(
                    "block at address=%d in file=%s at position=%d fails its checksum"
                            .formatted(first.startAddress(), first.fileName(), first.position()),
                    new DamagedBlocks(
                            layerId,
                            first.startAddress(),
                            damagedBlocks.getLast().endAddress()));
        }
        step.holes().forEach(this::verifyHole);
        return new Result(blocks, hasLostBlocks);
    }

    /** Lists the next extents of a scan. A client takes the ranges between them for zeroes, so those are verified. */
    List<Extent> listVerified(MergeScan scan, int maxExtentCount) {
        MergeScan.Step step = scan.advance(maxExtentCount, Long.MAX_VALUE);
        step.holes().forEach(this::verifyHole);
        return step.extents();
    }

    /**
     * Passes the merged content of {@code sources} to {@code writer}, and returns the addresses of the first damaged
     * blocks. A damaged block keeps its recorded checksum, so its copy is as detectable and repairable as the original.
     */
    List<Long> copySources(List<? extends BlockSource> sources, Consumer<BlockBatch> writer) {
        int maxBlockCount = context.options().runSegmentBlockCount();
        MergeScan scan = new MergeScan(context, sources, 0, END_ADDRESS);
        List<Long> damagedAddresses = new ArrayList<>();
        while (!scan.isFinished()) {
            MergeScan.Step step = scan.advance(maxBlockCount, maxBlockCount);
            BlockBatch blocks = readUnverified(step);
            if (damagedAddresses.size() < MAX_DAMAGED_ADDRESS_COUNT) {
                findDamagedBlocks(step, blocks).forEach(block -> damagedAddresses.add(block.startAddress()));
            }
            writer.accept(blocks);
        }
        return damagedAddresses;
    }

    private BlockBatch readUnverified(MergeScan.Step step) {
        int blockCount =
                (int) step.data().stream().mapToLong(Mapping::countBlocks).sum();
        int[] checksums = new int[blockCount];
        byte[] content = new byte[Math.multiplyExact(blockCount, BLOCK_BYTES)];
        int blockIndex = 0;
        for (Mapping.Data data : step.data()) {
            int count = (int) data.countBlocks();
            System.arraycopy(data.checksums(), data.checksumOffset(), checksums, blockIndex, count);
            ByteBuffer target = ByteBuffer.wrap(content, blockIndex * BLOCK_BYTES, count * BLOCK_BYTES);
            context.volume().readIfPresent(data.fileName(), data.position(), target);
            blockIndex += count;
        }
        return BlockBatch.create(step.extents(), checksums, content);
    }

    private static List<Mapping.Data> findDamagedBlocks(MergeScan.Step step, BlockBatch blocks) {
        List<Mapping.Data> damagedBlocks = new ArrayList<>();
        int dataBlockIndex = 0;
        for (Mapping.Data data : step.data()) {
            for (long address = data.startAddress(); address < data.endAddress(); address++, dataBlockIndex++) {
                int checksum = BlockBatch.computeChecksum(blocks.getBytes(), blocks.getDataOffset(dataBlockIndex));
                if (checksum != blocks.getChecksum(dataBlockIndex)) {
                    damagedBlocks.add(data.slice(address, address + 1));
                }
            }
        }
        return damagedBlocks;
    }

    /** Keeps a lost page of checksums from turning data into zeroes. */
    private void verifyHole(Mapping.Hole hole) {
        Volume volume = context.volume();
        long endPosition = hole.position() + hole.countBlocks() * BLOCK_BYTES;
        long position = volume.findData(hole.fileName(), hole.position());
        while (position < endPosition) {
            position -= position % BLOCK_BYTES;
            if (!volume.readBytes(hole.fileName(), position, BLOCK_BYTES).equals(ZERO_BLOCK)) {
                throw new CorruptDataException("block in file=%s at position=%d has data but no checksum"
                        .formatted(hole.fileName(), position));
            }
            position = volume.findData(hole.fileName(), position + BLOCK_BYTES);
        }
    }
}
