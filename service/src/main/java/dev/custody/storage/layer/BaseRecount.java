package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.StorageContext;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Counts the blocks in the checksum files of a {@link Base} that no fold changes. One thread at a time uses it. */
public final class BaseRecount {
    private static final int STEP_MAPPING_COUNT = 1024;

    private final Base base;
    private final BlockSource.Cursor cursor;
    private final NavigableMap<Long, Long> entryCounts;
    private long address;
    private long blockCount;

    public BaseRecount(StorageContext context, Base base) {
        this.base = base;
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
            }
            address = mapping.endAddress();
        }
        if (address < END_ADDRESS) {
            return Optional.empty();
        }
        if (blockCount < base.minDataBlockCount()) {
            throw new CorruptDataException("files=%s have blockCount=%d, expected at least %d"
                    .formatted(base.listFiles(), blockCount, base.minDataBlockCount()));
        }
        return Optional.of(new Base(base.fileNumbers(), blockCount, blockCount, entryCounts));
    }
}
