package dev.custody.storage.layer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Extent;
import dev.custody.model.Stored;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The oldest source of a group: for each 1 TiB partition of the address space that has held data, a sparse raw file
 * and a sparse file with one checksum entry per block. See {@link HoleMarkers} for holes. A fold changes these files in
 * place, but only at addresses that the runs being folded still hide from readers.
 *
 * @param fileNumbers the number of the two files of each partition index
 * @param dataBlockCount an upper bound, which an interrupted fold raises until the next {@link BaseRecount}
 * @param minDataBlockCount a lower bound, which holds whenever no fold is unfinished
 * @param entryCounts the least number of entries in the checksum file of each partition index, if it is known
 * @param filledPages for each partition index, the pages of the checksum file that have no entry of 0
 */
public record Base(
        @Stored("fileNumbers") NavigableMap<Long, Long> fileNumbers,
        @Stored("dataBlockCount") long dataBlockCount,
        @Stored("minDataBlockCount") long minDataBlockCount,
        @Stored("entryCounts") @Nullable NavigableMap<Long, Long> entryCounts,
        @Stored("filledPages") NavigableMap<Long, PageBitmap> filledPages)
        implements BlockSource {
    public static final Base EMPTY =
            new Base(Collections.emptyNavigableMap(), 0, 0, null, Collections.emptyNavigableMap());
    public static final long PARTITION_BLOCK_COUNT = 1L << 28;

    /** An entry is a {@link BaseEntry} followed by the checksum, which can itself be 0. */
    static final int ENTRY_BYTES = 8;

    static final int ENTRIES_PER_PAGE = 512;

    public Base {
        filledPages = requireNonNullElse(filledPages, Collections.emptyNavigableMap());
    }

    @Override
    public Cursor openCursor(StorageContext context, long endAddress) {
        return new BaseCursor(this, context, endAddress);
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        return new Layers.ChangeEstimate(dataBlockCount, dataBlockCount, dataBlockCount);
    }

    @Override
    public Collection<String> listFiles() {
        return fileNumbers.values().stream()
                .flatMap(number ->
                        Stream.of(FileKind.BASE_DATA.formatName(number), FileKind.BASE_CHECKSUMS.formatName(number)))
                .toList();
    }

    public long countDataBlocks(StorageContext context, Extent extent) {
        Cursor cursor = openCursor(context, extent.endAddress());
        long blockCount = 0;
        long address = extent.startAddress();
        while (address < extent.endAddress()) {
            Mapping mapping = cursor.findMapping(address);
            blockCount += mapping instanceof Mapping.Data ? mapping.countBlocks() : 0;
            address = mapping.endAddress();
        }
        return blockCount;
    }

    /** Returns this base with a lower bound that holds even if the entries of {@code ranges} have been lost. */
    public Base withDamagedRanges(List<AddressRange> ranges) {
        long blockCount = ranges.stream().mapToLong(AddressRange::countBlocks).sum();
        return new Base(
                fileNumbers, dataBlockCount, Math.max(0, minDataBlockCount - blockCount), entryCounts, filledPages);
    }

    /**
     * Frees the checksum pages within {@code range} that the disk cannot read, because a write of a part of one would fail too.
     * Their blocks remain unreadable.
     */
    public void freeUnreadablePages(StorageContext context, OutputFiles output, AddressRange range) {
        Cursor cursor = openCursor(context.withoutCaches(), range.endAddress());
        for (long address = range.startAddress(); address < range.endAddress(); ) {
            try {
                address = cursor.findMapping(address).endAddress();
            } catch (CorruptDataException damage) {
                for (AddressRange page : damage.listRanges()) {
                    if (range.containsRange(page)) {
                        output.punchHole(
                                getChecksumFileName(address / PARTITION_BLOCK_COUNT),
                                page.startAddress() % PARTITION_BLOCK_COUNT * ENTRY_BYTES,
                                page.countBlocks() * ENTRY_BYTES);
                    }
                }
                address = cursor.findDamageEnd(address);
            }
        }
    }

    /** Returns the addresses of the checksum pages that hold the entries {@code [startAddress, endAddress)}. */
    static AddressRange alignToPages(long startAddress, long endAddress) {
        return new AddressRange(
                startAddress - startAddress % ENTRIES_PER_PAGE,
                Math.ceilDiv(endAddress, ENTRIES_PER_PAGE) * ENTRIES_PER_PAGE);
    }

    public boolean hasExactCount() {
        return minDataBlockCount == dataBlockCount;
    }

    /** Throws {@link CorruptDataException} if a checksum file is missing, or has lost its end. */
    public void verifyFileSizes(StorageContext context) {
        fileNumbers.keySet().forEach(partitionIndex -> verifyFileSize(context, partitionIndex));
    }

    /** A read beyond the end of a file yields zeroes, which would pass for holes. */
    void verifyFileSize(StorageContext context, long partitionIndex) {
        String fileName = getChecksumFileName(partitionIndex);
        long sizeBytes = context.volume().getFileSize(fileName);
        long minSizeBytes = getMinSizeBytes(partitionIndex);
        if (sizeBytes < minSizeBytes) {
            throw new CorruptDataException(
                    "file=%s has sizeBytes=%d, expected at least %d".formatted(fileName, sizeBytes, minSizeBytes));
        }
    }

    /** Returns whether the checksum file of {@code address} is missing, or has been truncated before its entry. */
    boolean hasLostEntriesFrom(StorageContext context, long address) {
        long partitionIndex = address / PARTITION_BLOCK_COUNT;
        try {
            long sizeBytes = context.volume().getFileSize(getChecksumFileName(partitionIndex));
            return sizeBytes < getMinSizeBytes(partitionIndex)
                    && sizeBytes <= address % PARTITION_BLOCK_COUNT * ENTRY_BYTES;
        } catch (CorruptDataException _) {
            return true;
        }
    }

    private String getChecksumFileName(long partitionIndex) {
        return FileKind.BASE_CHECKSUMS.formatName(requireNonNull(fileNumbers.get(partitionIndex)));
    }

    private long getMinSizeBytes(long partitionIndex) {
        return getEntryCounts().getOrDefault(partitionIndex, 0L) * ENTRY_BYTES;
    }

    PageBitmap getFilledPages(long partitionIndex) {
        return filledPages.getOrDefault(partitionIndex, PageBitmap.EMPTY);
    }

    NavigableMap<Long, Long> getEntryCounts() {
        return entryCounts == null ? Collections.emptyNavigableMap() : entryCounts;
    }

    /** Records that the block before {@code endAddress} has an entry. */
    static void recordEntries(NavigableMap<Long, Long> entryCounts, long endAddress) {
        long lastAddress = endAddress - 1;
        entryCounts.merge(lastAddress / PARTITION_BLOCK_COUNT, lastAddress % PARTITION_BLOCK_COUNT + 1, Math::max);
    }
}
