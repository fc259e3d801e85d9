package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads and verifies the blocks that a {@link MergeScan} finds. */
final class BlockReader {
    private static final ByteBuffer ZERO_BLOCK =
            ByteBuffer.allocate(BLOCK_BYTES).asReadOnlyBuffer();

    private final StorageContext context;

    BlockReader(StorageContext context) {
        this.context = context;
    }

    /** Reads the next blocks of a scan of {@code layerId}; throws {@link CorruptDataException} if any is damaged. */
    BlockBatch readVerified(MergeScan scan, long layerId, int maxBlockCount) {
        MergeScan.Step step = scan.advance(maxBlockCount, maxBlockCount);
        BlockBatch blocks = readUnverified(step);
        int dataBlockIndex = 0;
        for (Mapping mapping : step.mappings()) {
            if (mapping instanceof Mapping.Data data) {
                verifyData(layerId, data, blocks.getBytes(), blocks.getDataOffset(dataBlockIndex));
                dataBlockIndex += (int) data.countBlocks();
            } else if (mapping instanceof Mapping.Hole hole) {
                verifyHole(hole);
            }
        }
        return blocks;
    }

    /**
     * Passes the merged content of {@code sources} to {@code writer}, and returns whether all of it was intact. A
     * damaged block keeps its recorded checksum, so its copy is just as detectable and repairable as the original.
     */
    boolean copySources(List<? extends BlockSource> sources, Consumer<BlockBatch> writer) {
        int maxBlockCount = context.options().runSegmentBlockCount();
        MergeScan scan = new MergeScan(context, sources, 0, END_ADDRESS);
        boolean intact = true;
        while (!scan.isFinished()) {
            BlockBatch blocks = readUnverified(scan.advance(maxBlockCount, maxBlockCount));
            intact &= blocks.hasValidChecksums();
            writer.accept(blocks);
        }
        return intact;
    }

    private BlockBatch readUnverified(MergeScan.Step step) {
        List<Mapping.Data> dataMappings = new ArrayList<>();
        int blockCount = 0;
        for (Mapping mapping : step.mappings()) {
            if (mapping instanceof Mapping.Data data) {
                dataMappings.add(data);
                blockCount += (int) data.countBlocks();
            }
        }
        int[] checksums = new int[blockCount];
        byte[] content = new byte[Math.multiplyExact(blockCount, BLOCK_BYTES)];
        int blockIndex = 0;
        for (Mapping.Data data : dataMappings) {
            int count = (int) data.countBlocks();
            System.arraycopy(data.checksums(), data.checksumOffset(), checksums, blockIndex, count);
            ByteBuffer target = ByteBuffer.wrap(content, blockIndex * BLOCK_BYTES, count * BLOCK_BYTES);
            context.volume().readIfPresent(data.fileName(), data.position(), target);
            blockIndex += count;
        }
        return BlockBatch.create(step.extents(), checksums, content);
    }

    private static void verifyData(long layerId, Mapping.Data data, byte[] content, int offset) {
        int firstDamagedIndex = -1;
        int lastDamagedIndex = -1;
        for (int blockIndex = 0; blockIndex < data.countBlocks(); blockIndex++) {
            if (BlockBatch.computeChecksum(content, offset + blockIndex * BLOCK_BYTES)
                    != data.getChecksum(blockIndex)) {
                firstDamagedIndex = firstDamagedIndex < 0 ? blockIndex : firstDamagedIndex;
                lastDamagedIndex = blockIndex;
            }
        }
        if (firstDamagedIndex >= 0) {
            Mapping.Data damaged =
                    data.slice(data.startAddress() + firstDamagedIndex, data.startAddress() + lastDamagedIndex + 1);
            throw new CorruptDataException(
                    "block at address=%d in file=%s at position=%d fails its checksum"
                            .formatted(damaged.startAddress(), damaged.fileName(), damaged.position()),
                    new DamagedBlocks(layerId, damaged.startAddress(), damaged.endAddress()));
        }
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
