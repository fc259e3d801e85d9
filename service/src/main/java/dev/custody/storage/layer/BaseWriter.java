package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Writes batches into a {@link Base} in place. */
public final class BaseWriter {
    private final StorageContext context;
    private final OutputFiles output;
    private final Base previous;
    private final boolean previousCountCoversFiles;
    private final NavigableMap<Long, Long> fileNumbers;
    private final NavigableMap<Long, Long> entryCounts;
    private final HoleMarkers holeMarkers;
    private long dataBlockCount;
    private long minDataBlockCount;

    /**
     * @param previousCountCoversFiles false if an interrupted fold may have allocated blocks that {@code previous} does
     *     not count; overwritten blocks are then not subtracted, which keeps the count an upper bound
     */
    public BaseWriter(StorageContext context, OutputFiles output, Base previous, boolean previousCountCoversFiles) {
        this.context = context;
        this.output = output;
        this.previous = previous;
        this.previousCountCoversFiles = previousCountCoversFiles;
        fileNumbers = new TreeMap<>(previous.fileNumbers());
        dataBlockCount = previous.dataBlockCount();
        minDataBlockCount = previous.minDataBlockCount();
        entryCounts = new TreeMap<>(previous.getEntryCounts());
        holeMarkers = new HoleMarkers(context, output, previous);
    }

    /** The addresses of {@code blocks} are above those of the previous call. */
    public void writeBlocks(BlockBatch blocks) {
        if (!previousCountCoversFiles) {
            // A write beyond the end of a truncated file would hide the damage. Otherwise the count below finds it.
            previous.verifyFileSizes(context);
        }
        prefetchEntries(blocks);
        int dataBlockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            if (!previousCountCoversFiles) {
                verifyPartialPage(extent.startAddress());
                verifyPartialPage(extent.endAddress());
            }
            long replacedCount = previousCountCoversFiles ? previous.countDataBlocks(context, extent) : 0;
            dataBlockCount -= replacedCount;
            minDataBlockCount =
                    Math.max(0, minDataBlockCount - (previousCountCoversFiles ? replacedCount : extent.countBlocks()));
            if (!extent.zero()) {
                writeData(extent, blocks, dataBlockIndex);
                dataBlockIndex += (int) extent.countBlocks();
            } else if (replacedCount > 0 || !previousCountCoversFiles) {
                punchHoles(extent);
            }
        }
        dataBlockCount += blocks.getDataBlockCount();
        minDataBlockCount += blocks.getDataBlockCount();
    }

    public Base finishBase() {
        return new Base(fileNumbers, dataBlockCount, minDataBlockCount, entryCounts, holeMarkers.listFilledPages());
    }

    /** Lets the disk read the checksum pages of scattered extents together, instead of one after another. */
    private void prefetchEntries(BlockBatch blocks) {
        long previousPageAddress = -1;
        for (Extent extent : blocks.listExtents()) {
            long pageAddress = extent.startAddress() - extent.startAddress() % Base.ENTRIES_PER_PAGE;
            Long fileNumber = previous.fileNumbers().get(pageAddress / Base.PARTITION_BLOCK_COUNT);
            if (fileNumber != null && pageAddress != previousPageAddress) {
                context.volume()
                        .prefetch(
                                FileKind.BASE_CHECKSUMS.formatName(fileNumber),
                                pageAddress % Base.PARTITION_BLOCK_COUNT * Base.ENTRY_BYTES,
                                (long) Base.ENTRIES_PER_PAGE * Base.ENTRY_BYTES);
            }
            previousPageAddress = pageAddress;
        }
    }

    /** A change of a part of an unreadable checksum page would fail. This reports the page's range instead. */
    private void verifyPartialPage(long edgeAddress) {
        if (edgeAddress % Base.ENTRIES_PER_PAGE != 0) {
            previous.countDataBlocks(context, new Extent(edgeAddress, edgeAddress + 1, false));
        }
    }

    private void punchHoles(Extent extent) {
        long firstIndex = extent.startAddress() / Base.PARTITION_BLOCK_COUNT;
        long lastIndex = (extent.endAddress() - 1) / Base.PARTITION_BLOCK_COUNT;
        fileNumbers.subMap(firstIndex, true, lastIndex, true).forEach((partitionIndex, fileNumber) -> {
            long partitionStart = partitionIndex * Base.PARTITION_BLOCK_COUNT;
            long from = Math.max(extent.startAddress() - partitionStart, 0);
            long count = Math.min(extent.endAddress() - partitionStart, Base.PARTITION_BLOCK_COUNT) - from;
            output.punchHole(FileKind.BASE_DATA.formatName(fileNumber), from * BLOCK_BYTES, count * BLOCK_BYTES);
            holeMarkers.eraseEntries(partitionIndex, fileNumber, from, from + count);
        });
    }

    private void writeData(Extent extent, BlockBatch blocks, int firstDataBlockIndex) {
        long address = extent.startAddress();
        while (address < extent.endAddress()) {
            long fileNumber = fileNumbers.computeIfAbsent(address / Base.PARTITION_BLOCK_COUNT, _ -> createPartition());
            long from = address % Base.PARTITION_BLOCK_COUNT;
            int count = (int) Math.min(extent.endAddress() - address, Base.PARTITION_BLOCK_COUNT - from);
            int dataBlockIndex = firstDataBlockIndex + (int) (address - extent.startAddress());
            ByteBuffer entries = ByteBuffer.allocate(count * Base.ENTRY_BYTES);
            for (int blockIndex = 0; blockIndex < count; blockIndex++) {
                entries.putInt(computeSecondChecksum(blocks, dataBlockIndex + blockIndex))
                        .putInt(blocks.getChecksum(dataBlockIndex + blockIndex));
            }
            ByteBuffer data =
                    ByteBuffer.wrap(blocks.getBytes(), blocks.getDataOffset(dataBlockIndex), count * BLOCK_BYTES);
            holeMarkers.fillPages(address / Base.PARTITION_BLOCK_COUNT, fileNumber, from, from + count);
            output.write(FileKind.BASE_DATA.formatName(fileNumber), from * BLOCK_BYTES, data);
            output.write(FileKind.BASE_CHECKSUMS.formatName(fileNumber), from * Base.ENTRY_BYTES, entries.flip());
            address += count;
            Base.recordEntries(entryCounts, address);
        }
    }

    /** A damaged block gets none, because its repair must still match. */
    private static int computeSecondChecksum(BlockBatch blocks, int dataBlockIndex) {
        int offset = blocks.getDataOffset(dataBlockIndex);
        return BlockReader.isIntact(blocks.getBytes(), offset, blocks.getChecksum(dataBlockIndex))
                ? BaseEntry.computeSecondChecksum(ByteBuffer.wrap(blocks.getBytes()), offset)
                : BaseEntry.NO_SECOND_CHECKSUM;
    }

    private long createPartition() {
        long fileNumber = context.files().allocateFileNumber();
        output.createFile(FileKind.BASE_DATA.formatName(fileNumber));
        output.createFile(FileKind.BASE_CHECKSUMS.formatName(fileNumber));
        return fileNumber;
    }
}
