package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;
import static java.util.Objects.requireNonNull;

import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Counts the blocks in the checksum files of a {@link Base} that no fold changes, and writes the {@link HoleMarkers} that
 * earlier releases did not. One thread at a time uses it.
 */
public final class BaseRecount {
    /** Each can cost a read of the device, and every step of a rewrite waits for a running step. */
    private static final int STEP_MAPPING_COUNT = 64;

    private final StorageContext context;
    private final Base base;
    private final BlockSource.Cursor cursor;
    private final NavigableMap<Long, Long> entryCounts;
    private final OutputFiles output;
    private final HoleMarkers holeMarkers;
    private final List<AddressRange> lostPages = new ArrayList<>();
    private long address;
    private long blockCount;

    public BaseRecount(StorageContext context, Base base) {
        this.context = context;
        this.base = base;
        output = new OutputFiles(context);
        holeMarkers = new HoleMarkers(context, output, base);
        cursor = base.openCursor(context, END_ADDRESS);
        entryCounts = new TreeMap<>(base.getEntryCounts());
    }

    /**
     * Blocks, and returns the base with its exact count after the last range.
     *
     * @throws CorruptDataException if the files have fewer blocks than the base must have
     */
    public Optional<Base> countNextRange() {
        for (int count = 0; count < STEP_MAPPING_COUNT && address < END_ADDRESS; count++) {
            Mapping mapping = cursor.findMapping(address);
            if (mapping instanceof Mapping.Data) {
                blockCount += mapping.countBlocks();
                Base.recordEntries(entryCounts, mapping.endAddress());
                fillPages(mapping);
            } else if (mapping instanceof Mapping.Hole hole && hole.hasLostEntries()) {
                lostPages.add(Base.alignToPages(hole.startAddress(), hole.endAddress()));
            }
            address = mapping.endAddress();
        }
        OutputFiles.syncAll(context.volume(), List.of(output));
        if (address < END_ADDRESS) {
            return Optional.empty();
        }
        if (blockCount < base.minDataBlockCount()) {
            boolean isExplained =
                    blockCount + (long) lostPages.size() * Base.ENTRIES_PER_PAGE >= base.minDataBlockCount();
            throw new CorruptDataException(
                    "files=%s have blockCount=%d, expected at least %d"
                            .formatted(base.listFiles(), blockCount, base.minDataBlockCount()),
                    isExplained ? AddressRange.mergeRanges(lostPages, List.of()) : List.of());
        }
        return Optional.of(
                new Base(base.fileNumbers(), blockCount, blockCount, entryCounts, holeMarkers.listFilledPages()));
    }

    private void fillPages(Mapping data) {
        long partitionIndex = data.startAddress() / Base.PARTITION_BLOCK_COUNT;
        long from = data.startAddress() % Base.PARTITION_BLOCK_COUNT;
        long fileNumber = requireNonNull(base.fileNumbers().get(partitionIndex));
        holeMarkers.fillPages(partitionIndex, fileNumber, from, from + data.countBlocks());
    }
}
