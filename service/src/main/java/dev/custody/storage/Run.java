package dev.custody.storage;

import java.util.Collection;
import java.util.List;

/**
 * An immutable file of sorted segments, followed by a table with one fence per segment. A segment is an index (extents
 * and block checksums) followed by its data blocks. Only this record stays on the heap.
 */
record Run(
        String fileName,
        long startAddress,
        long endAddress,
        int segmentCount,
        long fenceTablePosition,
        Layers.ChangeEstimate changes)
        implements BlockSource {
    /** A fence: the segment's start address, end address, file position (8 bytes each) and index length (4). */
    static final int FENCE_BYTES = 28;

    static final int FENCES_PER_PAGE = 128;

    /** An extent in an index: start address and block count, negated for a zero extent. */
    static final int EXTENT_BYTES = 16;

    @Override
    public Cursor openCursor(StorageContext context, long scanEndAddress) {
        return new RunCursor(this, context);
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        return changes;
    }

    @Override
    public Collection<String> listFiles() {
        return List.of(fileName);
    }

    static long sumBytes(List<Run> runs) {
        return runs.stream().mapToLong(Run::fenceTablePosition).sum();
    }

    boolean overlaps(Run other) {
        return startAddress < other.endAddress && other.startAddress < endAddress;
    }
}
