package dev.custody.storage.layer;

import dev.custody.model.Extent;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.stream.Stream;

/**
 * The oldest source of a group: for each 1 TiB partition of the address space that has held data, a sparse raw file
 * and a sparse file with one checksum entry per block. An entry of 0 marks a hole. A fold changes these files in place,
 * but only at addresses that the runs being folded still hide from readers.
 *
 * @param fileNumbers the number of the two files of each partition index
 * @param dataBlockCount an upper bound, which is exact unless a crash has interrupted a fold
 */
public record Base(
        @Stored("fileNumbers") NavigableMap<Long, Long> fileNumbers,
        @Stored("dataBlockCount") long dataBlockCount) implements BlockSource {
    public static final Base EMPTY = new Base(Collections.emptyNavigableMap(), 0);
    public static final long PARTITION_BLOCK_COUNT = 1L << 28;

    /** An entry is the integer 1 followed by the checksum, because a data block's checksum can itself be 0. */
    static final int ENTRY_BYTES = 8;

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
}
