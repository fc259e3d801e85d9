package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.Extent;
import dev.custody.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.List;

/** Walks several sources in address order, the newest winning. Queries, checkpoints and rewrites all use it. */
public final class MergeScan {
    /** Bounds the work of a step that finds few extents, for example because newer zeroes hide them. */
    private static final int EXTRA_MAPPING_COUNT = 1024;

    /** The extents of one step, with adjacent ones joined, and the stored ranges that they depend on. */
    public record Step(
            long startAddress,
            long endAddress,
            List<Extent> extents,
            List<Mapping.Data> data,
            List<Mapping.Hole> holes,
            List<Mapping.Unreadable> unreadable) {
        public long countDataBlocks() {
            return data.stream().mapToLong(Mapping::countBlocks).sum();
        }

        int[] listChecksums() {
            int[] checksums = new int[Math.toIntExact(countDataBlocks())];
            int blockIndex = 0;
            for (Mapping.Data blocks : data) {
                int blockCount = (int) blocks.countBlocks();
                System.arraycopy(blocks.checksums(), blocks.checksumOffset(), checksums, blockIndex, blockCount);
                blockIndex += blockCount;
            }
            return checksums;
        }
    }

    private final BlockSource.Cursor cursor;
    private final boolean omitsZeroes;
    private final long endAddress;
    private long address;

    /** {@code sources} are ordered oldest first. If a {@link Base} is among them, zero extents are omitted. */
    public MergeScan(StorageContext context, List<? extends BlockSource> sources, long startAddress, long endAddress) {
        if (startAddress < 0 || endAddress < startAddress || endAddress > END_ADDRESS) {
            throw new IllegalArgumentException(
                    "invalid range: startAddress=%d, endAddress=%d".formatted(startAddress, endAddress));
        }
        cursor = new MergedCursor(context, sources, endAddress);
        omitsZeroes = !sources.isEmpty() && sources.getFirst() instanceof Base;
        this.endAddress = endAddress;
        address = startAddress;
    }

    /** Scans all addresses. */
    public MergeScan(BlockSource.Cursor cursor) {
        this.cursor = cursor;
        omitsZeroes = false;
        endAddress = END_ADDRESS;
    }

    /** Returns the address below which everything has been returned. */
    public long getAddress() {
        return address;
    }

    public boolean isFinished() {
        return address == endAddress;
    }

    /** Advances by at least one block, unless the scan is finished. */
    public Step advance(int maxExtentCount, long maxDataBlockCount) {
        if (maxExtentCount < 1) {
            throw new IllegalArgumentException("maxExtentCount=%d must be positive".formatted(maxExtentCount));
        }
        long startAddress = address;
        List<Extent> extents = new ArrayList<>();
        List<Mapping.Data> dataMappings = new ArrayList<>();
        List<Mapping.Hole> holes = new ArrayList<>();
        List<Mapping.Unreadable> unreadable = new ArrayList<>();
        long remainingBlockCount = maxDataBlockCount;
        long remainingMappingCount = 2L * maxExtentCount + EXTRA_MAPPING_COUNT;
        while (!isFinished() && remainingMappingCount-- > 0) {
            Mapping mapping = findNextMapping();
            boolean isData = mapping instanceof Mapping.Data;
            if (isData && remainingBlockCount == 0) {
                break;
            }
            if (isData && mapping.countBlocks() > remainingBlockCount) {
                mapping = mapping.slice(address, address + remainingBlockCount);
            }
            boolean isListed =
                    isData || !(omitsZeroes || mapping instanceof Mapping.Gap || mapping instanceof Mapping.Unreadable);
            if (isListed && !addExtent(extents, mapping.endAddress(), !isData, maxExtentCount)) {
                break;
            }
            if (mapping instanceof Mapping.Data data) {
                dataMappings.add(data);
                remainingBlockCount -= data.countBlocks();
            } else if (mapping instanceof Mapping.Hole hole) {
                holes.add(hole);
            } else if (mapping instanceof Mapping.Unreadable range) {
                unreadable.add(range);
            }
            address = mapping.endAddress();
        }
        return new Step(startAddress, address, extents, dataMappings, holes, unreadable);
    }

    private Mapping findNextMapping() {
        Mapping mapping = cursor.findMapping(address);
        return mapping.endAddress() > endAddress ? mapping.slice(address, endAddress) : mapping;
    }

    private boolean addExtent(List<Extent> extents, long extentEndAddress, boolean zero, int maxExtentCount) {
        long startAddress = address;
        if (!extents.isEmpty()
                && extents.getLast().endAddress() == address
                && extents.getLast().zero() == zero) {
            startAddress = extents.removeLast().startAddress();
        } else if (extents.size() == maxExtentCount) {
            return false;
        }
        extents.add(new Extent(startAddress, extentEndAddress, zero));
        return true;
    }
}
