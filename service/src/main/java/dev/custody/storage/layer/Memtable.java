package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.AddressRange;
import dev.custody.storage.Layers;
import dev.custody.storage.file.StorageContext;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Writes whose data is still in the log. Once its layer stops writing to it, any thread may read it. */
public final class Memtable implements BlockSource {
    private final MappingIndex mappings = new MappingIndex();
    private final Set<String> fileNames = new LinkedHashSet<>();
    private long blockCount;
    private long dataBlockCount;
    private long lastWriteIndex;

    /** Adds {@code blocks}, whose encoded form is in {@code fileName} at {@code position}. */
    public void writeBlocks(BlockBatch blocks, String fileName, long position) {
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

    /** Returns the log index of the newest write. */
    public long getLastWriteIndex() {
        return lastWriteIndex;
    }

    void setLastWriteIndex(long index) {
        lastWriteIndex = index;
    }

    public static Memtable createZeroes(AddressRange range) {
        var memtable = new Memtable();
        var extent = new Extent(range.startAddress(), range.endAddress(), true);
        memtable.writeBlocks(BlockBatch.create(List.of(extent), new byte[0]), "", 0);
        return memtable;
    }

    @Override
    public Cursor openCursor(StorageContext context, long endAddress) {
        return this::findMapping;
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        return new Layers.ChangeEstimate(blockCount, dataBlockCount, mappings.getMappingCount());
    }

    @Override
    public Collection<String> listFiles() {
        return fileNames;
    }

    /**
     * Copies to {@code target} at most {@code maxCount} mappings that overlap {@code [startAddress, endAddress)}, and
     * returns the address up to which the copy is complete.
     */
    public long copyRange(long startAddress, long endAddress, int maxCount, Memtable target) {
        for (long address = startAddress; address < endAddress; ) {
            Mapping mapping = findMapping(address);
            if (!(mapping instanceof Mapping.Gap)) {
                if (target.mappings.getMappingCount() == maxCount) {
                    return mapping.startAddress();
                }
                target.addMapping(mapping);
            }
            address = mapping.endAddress();
        }
        return endAddress;
    }

    /** Returns a copy of the writes within {@code extents}, which are disjoint. */
    public Memtable copyExtents(List<Extent> extents) {
        Memtable copy = new Memtable();
        for (Extent extent : extents) {
            for (long address = extent.startAddress(); address < extent.endAddress(); ) {
                Mapping mapping = findMapping(address);
                if (!(mapping instanceof Mapping.Gap)) {
                    copy.addMapping(mapping.slice(address, Math.min(mapping.endAddress(), extent.endAddress())));
                }
                address = mapping.endAddress();
            }
        }
        return copy;
    }

    private Mapping findMapping(long address) {
        Mapping floor = mappings.findFloorMapping(address);
        return floor != null && floor.endAddress() > address
                ? floor
                : new Mapping.Gap(address, mappings.findNextStartAddress(address, END_ADDRESS));
    }

    private void removeRange(long startAddress, long endAddress) {
        Mapping overlapped = mappings.findFloorMapping(endAddress - 1);
        while (overlapped != null && overlapped.endAddress() > startAddress) {
            mappings.removeMapping(overlapped);
            updateCounts(overlapped, -1);
            if (overlapped.endAddress() > endAddress) {
                addMapping(overlapped.slice(endAddress, overlapped.endAddress()));
            }
            if (overlapped.startAddress() < startAddress) {
                addMapping(overlapped.slice(overlapped.startAddress(), startAddress));
            }
            overlapped = overlapped.startAddress() > startAddress ? mappings.findFloorMapping(endAddress - 1) : null;
        }
    }

    private void addMapping(Mapping mapping) {
        mappings.addMapping(mapping);
        updateCounts(mapping, 1);
    }

    private void updateCounts(Mapping mapping, int sign) {
        blockCount += sign * mapping.countBlocks();
        if (mapping instanceof Mapping.Data) {
            dataBlockCount += sign * mapping.countBlocks();
        }
    }
}
