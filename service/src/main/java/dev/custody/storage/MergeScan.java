package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.Extent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Walks several sources in address order, the newest winning. Queries, flushes, compactions and folds all use it. */
final class MergeScan {
    /** Bounds the work of a step that finds few extents, for example because newer zeroes hide them. */
    private static final int EXTRA_MAPPING_COUNT = 1024;

    /** The extents of one step, with adjacent ones joined, and the stored ranges that they depend on. */
    record Step(List<Extent> extents, List<Mapping.Data> data, List<Mapping.Hole> holes) {}

    private final List<BlockSource.Cursor> cursors;
    private final Mapping[] currentMappings;
    private final boolean omitsZeroes;
    private final long endAddress;
    private long address;

    /** {@code sources} are ordered oldest first. If a {@link Base} is among them, zero extents are omitted. */
    MergeScan(StorageContext context, List<? extends BlockSource> sources, long startAddress, long endAddress) {
        if (startAddress < 0 || endAddress < startAddress || endAddress > END_ADDRESS) {
            throw new IllegalArgumentException(
                    "invalid range: startAddress=%d, endAddress=%d".formatted(startAddress, endAddress));
        }
        cursors = sources.reversed().stream()
                .map(source -> source.openCursor(context, endAddress))
                .toList();
        currentMappings = new Mapping[cursors.size()];
        Arrays.fill(currentMappings, new Mapping.Gap(0, 0));
        omitsZeroes = !sources.isEmpty() && sources.getFirst() instanceof Base;
        this.endAddress = endAddress;
        address = startAddress;
    }

    /** Returns the address below which everything has been returned. */
    long getAddress() {
        return address;
    }

    boolean isFinished() {
        return address == endAddress;
    }

    /** Advances by at least one block, unless the scan is finished. */
    Step advance(int maxExtentCount, long maxDataBlockCount) {
        if (maxExtentCount < 1) {
            throw new IllegalArgumentException("maxExtentCount=%d must be positive".formatted(maxExtentCount));
        }
        Step step = new Step(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long remainingBlockCount = maxDataBlockCount;
        long remainingMappingCount = 2L * maxExtentCount + EXTRA_MAPPING_COUNT;
        while (!isFinished() && remainingMappingCount-- > 0) {
            Mapping mapping = findNewestMapping();
            boolean isData = mapping instanceof Mapping.Data;
            if (isData && remainingBlockCount == 0) {
                break;
            }
            if (isData && mapping.countBlocks() > remainingBlockCount) {
                mapping = mapping.slice(address, address + remainingBlockCount);
            }
            boolean isListed = isData || (mapping instanceof Mapping.Zero && !omitsZeroes);
            if (isListed && !addExtent(step.extents(), mapping.endAddress(), !isData, maxExtentCount)) {
                break;
            }
            if (mapping instanceof Mapping.Data data) {
                step.data().add(data);
                remainingBlockCount -= data.countBlocks();
            } else if (mapping instanceof Mapping.Hole hole) {
                step.holes().add(hole);
            }
            address = mapping.endAddress();
        }
        return step;
    }

    /** Returns the mapping that starts at the current address and ends before any newer source takes over. */
    private Mapping findNewestMapping() {
        long limit = endAddress;
        for (int sourceIndex = 0; sourceIndex < currentMappings.length; sourceIndex++) {
            if (currentMappings[sourceIndex].endAddress() <= address) {
                currentMappings[sourceIndex] = cursors.get(sourceIndex).findMapping(address);
            }
            Mapping mapping = currentMappings[sourceIndex];
            limit = Math.min(limit, mapping.endAddress());
            if (!(mapping instanceof Mapping.Gap)) {
                return mapping.slice(address, limit);
            }
        }
        return new Mapping.Gap(address, limit);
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
