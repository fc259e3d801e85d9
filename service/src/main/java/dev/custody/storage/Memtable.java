package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Writes whose data is still in the log. Once its layer stops writing to it, any thread may read it. */
final class Memtable implements BlockSource {
    private final NavigableMap<Long, Mapping> mappings = new TreeMap<>();
    private final Set<String> fileNames = new LinkedHashSet<>();
    private long blockCount;
    private long dataBlockCount;

    /** Adds {@code blocks}, whose encoded form is in {@code fileName} at {@code position}. */
    void writeBlocks(BlockBatch blocks, String fileName, long position) {
        int[] checksums = new int[blocks.getDataBlockCount()];
        Arrays.setAll(checksums, blocks::getChecksum);
        int dataBlockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            long start = extent.startAddress();
            removeRange(start, extent.endAddress());
            if (extent.zero()) {
                addMapping(new Mapping.Zero(start, extent.endAddress()));
            } else {
                long dataPosition = position + blocks.getDataOffset(dataBlockIndex);
                addMapping(new Mapping.Data(
                        start, extent.endAddress(), fileName, dataPosition, checksums, dataBlockIndex));
                dataBlockIndex += (int) extent.countBlocks();
                fileNames.add(fileName);
            }
        }
    }

    @Override
    public Cursor openCursor(StorageContext context, long endAddress) {
        return this::findMapping;
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        return new Layers.ChangeEstimate(blockCount, dataBlockCount, mappings.size());
    }

    @Override
    public Collection<String> listFiles() {
        return fileNames;
    }

    /**
     * Copies to {@code target} at most {@code maxCount} mappings that overlap {@code [startAddress, endAddress)}, and
     * returns the address up to which the copy is complete.
     */
    long copyRange(long startAddress, long endAddress, int maxCount, Memtable target) {
        long firstAddress = findMapping(startAddress).startAddress();
        for (Mapping mapping : mappings.subMap(firstAddress, endAddress).values()) {
            if (target.mappings.size() == maxCount) {
                return mapping.startAddress();
            }
            target.addMapping(mapping);
        }
        return endAddress;
    }

    private Mapping findMapping(long address) {
        Map.Entry<Long, Mapping> floor = mappings.floorEntry(address);
        if (floor != null && floor.getValue().endAddress() > address) {
            return floor.getValue();
        }
        Long nextAddress = mappings.higherKey(address);
        return new Mapping.Gap(address, nextAddress == null ? END_ADDRESS : nextAddress);
    }

    private void removeRange(long startAddress, long endAddress) {
        Map.Entry<Long, Mapping> entry = mappings.lowerEntry(endAddress);
        while (entry != null && entry.getValue().endAddress() > startAddress) {
            Mapping overlapped = entry.getValue();
            mappings.remove(overlapped.startAddress());
            updateCounts(overlapped, -1);
            if (overlapped.endAddress() > endAddress) {
                addMapping(overlapped.slice(endAddress, overlapped.endAddress()));
            }
            if (overlapped.startAddress() < startAddress) {
                addMapping(overlapped.slice(overlapped.startAddress(), startAddress));
            }
            entry = mappings.lowerEntry(endAddress);
        }
    }

    private void addMapping(Mapping mapping) {
        mappings.put(mapping.startAddress(), mapping);
        updateCounts(mapping, 1);
    }

    private void updateCounts(Mapping mapping, int sign) {
        blockCount += sign * mapping.countBlocks();
        if (mapping instanceof Mapping.Data) {
            dataBlockCount += sign * mapping.countBlocks();
        }
    }
}
