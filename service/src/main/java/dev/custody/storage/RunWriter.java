package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes batches in ascending address order as the segments of a new {@link Run}. */
final class RunWriter {
    private final OutputFiles output;
    private final String fileName;
    private final List<ByteBuffer> fencePages = new ArrayList<>();
    private long position = FileKind.HEADER_BYTES;
    private long startAddress = END_ADDRESS;
    private long endAddress;
    private int segmentCount;
    private long blockCount;
    private long dataBlockCount;
    private long extentCount;

    RunWriter(OutputFiles output) {
        this.output = output;
        fileName = output.createFileWithHeader(FileKind.RUN);
    }

    void writeBlocks(BlockBatch blocks) {
        List<Extent> extents = blocks.listExtents();
        if (extents.isEmpty()) {
            return;
        }
        // The index is the batch's own encoding up to its data, followed by a checksum.
        int dataOffset = blocks.getDataOffset(0);
        int dataLength = blocks.getBytes().length - dataOffset;
        int indexLength = dataOffset + Integer.BYTES;
        ByteBuffer index = ByteBuffer.allocate(indexLength).put(blocks.getBytes(), 0, dataOffset);
        output.write(fileName, position, Checksums.appendChecksum(index));
        output.write(fileName, position + indexLength, ByteBuffer.wrap(blocks.getBytes(), dataOffset, dataLength));
        addFence(extents.getFirst().startAddress(), extents.getLast().endAddress(), indexLength);
        position += indexLength + dataLength;
        blockCount += extents.stream().mapToLong(Extent::countBlocks).sum();
        dataBlockCount += blocks.getDataBlockCount();
        extentCount += extents.size();
    }

    Run finishRun() {
        long pagePosition = position;
        for (ByteBuffer page : fencePages) {
            output.write(fileName, pagePosition, Checksums.appendChecksum(page));
            pagePosition += page.limit();
        }
        var changes = new Layers.ChangeEstimate(blockCount, dataBlockCount, extentCount);
        return new Run(fileName, startAddress, endAddress, segmentCount, position, changes);
    }

    private void addFence(long segmentStartAddress, long segmentEndAddress, int indexLength) {
        if (segmentStartAddress < endAddress) {
            throw new IllegalArgumentException("segmentStartAddress=%d is below the previous endAddress=%d"
                    .formatted(segmentStartAddress, endAddress));
        }
        if (segmentCount++ % Run.FENCES_PER_PAGE == 0) {
            fencePages.add(ByteBuffer.allocate(Run.FENCES_PER_PAGE * Run.FENCE_BYTES + Integer.BYTES));
        }
        fencePages
                .getLast()
                .putLong(segmentStartAddress)
                .putLong(segmentEndAddress)
                .putLong(position)
                .putInt(indexLength);
        startAddress = Math.min(startAddress, segmentStartAddress);
        endAddress = segmentEndAddress;
    }
}
