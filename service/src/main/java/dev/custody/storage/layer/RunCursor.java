package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.IndexCache;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds mappings in a {@link Run}, reading only the fence pages and segment indexes on the way. */
final class RunCursor implements BlockSource.Cursor {
    private static final int FULL_PAGE_BYTES = Run.FENCES_PER_PAGE * Run.FENCE_BYTES + Integer.BYTES;

    private record Fence(long startAddress, long endAddress, long position, int indexLength) {}

    private final Run run;
    private final StorageContext context;
    private @Nullable SegmentIndex segment;
    private @Nullable ByteBuffer page;
    private int pageIndex;

    RunCursor(Run run, StorageContext context) {
        this.run = run;
        this.context = context;
    }

    @Override
    public Mapping findMapping(long address) {
        if (address < run.startAddress()) {
            return new Mapping.Gap(address, run.startAddress());
        }
        if (address >= run.endAddress()) {
            return new Mapping.Gap(address, END_ADDRESS);
        }
        long limit = run.endAddress();
        for (AddressRange excluded : run.listExcludedRanges()) {
            if (address < excluded.startAddress()) {
                limit = Math.min(limit, excluded.startAddress());
            } else if (address < excluded.endAddress()) {
                return new Mapping.Gap(address, excluded.endAddress());
            }
        }
        try {
            Mapping mapping = readMapping(address);
            return mapping.endAddress() > limit ? mapping.slice(address, limit) : mapping;
        } catch (CorruptDataException damage) {
            throw damage.limitToRange(findDamagedRange(address));
        }
    }

    @Override
    public long findDamageEnd(long address) {
        return findDamagedRange(address).endAddress();
    }

    /** Returns the file position of the first segment that ends after {@code address}. */
    long findSegmentPosition(long address) {
        return findFenceEndingAfter(address).position();
    }

    private Mapping readMapping(long address) {
        if (segment == null || address >= segment.getEndAddress()) {
            Fence fence = findFenceEndingAfter(address);
            if (address < fence.startAddress()) {
                return new Mapping.Gap(address, fence.startAddress());
            }
            segment = context.indexCache()
                    .readVerified(
                            context,
                            new IndexCache.Key(run.fileName(), fence.position(), fence.indexLength()),
                            SegmentIndex.class,
                            encoded -> new SegmentIndex(run, fence.position(), encoded));
        }
        return segment.findMapping(run, address);
    }

    /** The search for any segment may pass through a damaged fence page. */
    private AddressRange findDamagedRange(long address) {
        try {
            Fence fence = findFenceEndingAfter(address);
            return new AddressRange(
                    Math.clamp(fence.startAddress(), run.startAddress(), address),
                    Math.min(run.endAddress(), fence.endAddress()));
        } catch (CorruptDataException _) {
            return new AddressRange(run.startAddress(), run.endAddress());
        }
    }

    private Fence findFenceEndingAfter(long address) {
        int low = 0;
        int high = run.segmentCount() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readFence(middle).endAddress() > address) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return readFence(low);
    }

    private Fence readFence(int segmentIndex) {
        if (page == null || pageIndex != segmentIndex / Run.FENCES_PER_PAGE) {
            // The previous page must not stand in for one whose read fails.
            page = null;
            pageIndex = segmentIndex / Run.FENCES_PER_PAGE;
            int fenceCount = Math.min(Run.FENCES_PER_PAGE, run.segmentCount() - pageIndex * Run.FENCES_PER_PAGE);
            var key = new IndexCache.Key(
                    run.fileName(),
                    run.fenceTablePosition() + (long) pageIndex * FULL_PAGE_BYTES,
                    fenceCount * Run.FENCE_BYTES + Integer.BYTES);
            page = context.indexCache().readVerified(context, key, ByteBuffer.class, encoded -> encoded);
        }
        int offset = segmentIndex % Run.FENCES_PER_PAGE * Run.FENCE_BYTES;
        return new Fence(
                page.getLong(offset),
                page.getLong(offset + Long.BYTES),
                page.getLong(offset + 2 * Long.BYTES),
                page.getInt(offset + 3 * Long.BYTES));
    }
}
