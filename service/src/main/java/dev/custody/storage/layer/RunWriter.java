package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends a {@link Run} to a file, one segment per call and in ascending address order. */
public final class RunWriter {
    private final AppendFile file;
    private final List<ByteBuffer> fencePages = new ArrayList<>();
    private final Map<String, Integer> referencedFileIndexes = new LinkedHashMap<>();
    private long startAddress = END_ADDRESS;
    private long endAddress;
    private int segmentCount;
    private long blockCount;
    private long dataBlockCount;
    private long extentCount;

    public RunWriter(AppendFile file) {
        this.file = file;
    }

    /** Adds a segment to a packed run. */
    public void writeBlocks(BlockBatch blocks) {
        // The index is the batch's own encoding up to its data, followed by a checksum.
        int dataOffset = blocks.getDataOffset(0);
        if (blocks.getExtentCount() > 0) {
            writeIndex(
                    blocks.listExtents(),
                    ByteBuffer.allocate(dataOffset + Integer.BYTES).put(blocks.getBytes(), 0, dataOffset));
            file.appendBytes(ByteBuffer.wrap(blocks.getBytes(), dataOffset, blocks.getBytes().length - dataOffset));
        }
    }

    /** Adds a segment whose index fails its checksum, so that every read of the range does. Its data counts as one block. */
    public void writeUnreadableRange(long rangeStartAddress, long rangeEndAddress) {
        ByteBuffer index =
                Checksums.appendChecksum(ByteBuffer.allocate(2 * Integer.BYTES).putInt(0));
        addFence(rangeStartAddress, rangeEndAddress, index.remaining());
        file.appendBytes(index.putInt(Integer.BYTES, ~index.getInt(Integer.BYTES)));
        blockCount += rangeEndAddress - rangeStartAddress;
        dataBlockCount++;
        extentCount++;
    }

    /** Adds a segment to a reference run, without reading any block. */
    public void writeReferences(MergeScan.Step step) {
        if (step.extents().isEmpty()) {
            return;
        }
        int[] checksums = step.listChecksums();
        ByteBuffer index =
                BlockBatch.encodeIndex(step.extents(), checksums, checksums.length * Long.BYTES + Integer.BYTES);
        for (Mapping.Data data : step.data()) {
            long fileIndex = referencedFileIndexes.computeIfAbsent(data.fileName(), _ -> referencedFileIndexes.size());
            for (long blockIndex = 0; blockIndex < data.countBlocks(); blockIndex++) {
                index.putLong(fileIndex << Run.POSITION_BITS | (data.position() + blockIndex * BLOCK_BYTES));
            }
        }
        writeIndex(step.extents(), index);
    }

    /** Returns no run if nothing was written, here and below. */
    public List<Run> finishPackedRun() {
        return finishRun(null);
    }

    public List<Run> finishReferenceRun(long endSegmentNumber) {
        if (referencedFileIndexes.size() > 1 << (Long.SIZE - Run.POSITION_BITS)) {
            throw new IllegalStateException(
                    "a run cannot refer to fileCount=%d files".formatted(referencedFileIndexes.size()));
        }
        return finishRun(new Run.References(endSegmentNumber, List.copyOf(referencedFileIndexes.keySet())));
    }

    private List<Run> finishRun(Run.@Nullable References references) {
        if (segmentCount == 0) {
            return List.of();
        }
        long fenceTablePosition = file.getLength();
        fencePages.forEach(page -> file.appendBytes(Checksums.appendChecksum(page)));
        var changes = new Layers.ChangeEstimate(blockCount, dataBlockCount, extentCount);
        return List.of(new Run(
                file.getName(),
                startAddress,
                endAddress,
                segmentCount,
                fenceTablePosition,
                changes,
                references,
                0,
                null));
    }

    private void writeIndex(List<Extent> extents, ByteBuffer index) {
        addFence(extents.getFirst().startAddress(), extents.getLast().endAddress(), index.capacity());
        file.appendBytes(Checksums.appendChecksum(index));
        for (Extent extent : extents) {
            blockCount += extent.countBlocks();
            dataBlockCount += extent.zero() ? 0 : extent.countBlocks();
        }
        extentCount += extents.size();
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
                .putLong(file.getLength())
                .putInt(indexLength);
        startAddress = Math.min(startAddress, segmentStartAddress);
        endAddress = segmentEndAddress;
    }
}
