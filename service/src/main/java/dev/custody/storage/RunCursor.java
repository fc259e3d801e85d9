package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds mappings in a {@link Run}, reading only the fence pages and segment indexes on the way. */
final class RunCursor implements BlockSource.Cursor {
    private static final int FULL_PAGE_BYTES = Run.FENCES_PER_PAGE * Run.FENCE_BYTES + Integer.BYTES;

    private record Fence(long startAddress, long endAddress, long position, int indexLength) {}

    private final Run run;
    private final StorageContext context;
    private @Nullable SegmentCursor segment;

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
        if (segment == null || address >= segment.fence.endAddress()) {
            Fence fence = findFenceEndingAfter(address);
            if (address < fence.startAddress()) {
                return new Mapping.Gap(address, fence.startAddress());
            }
            segment = new SegmentCursor(fence);
        }
        return segment.findMapping(address);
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
        int pageIndex = segmentIndex / Run.FENCES_PER_PAGE;
        int fenceCount = Math.min(Run.FENCES_PER_PAGE, run.segmentCount() - pageIndex * Run.FENCES_PER_PAGE);
        ByteBuffer page = context.indexCache()
                .readVerified(
                        context,
                        run.fileName(),
                        run.fenceTablePosition() + (long) pageIndex * FULL_PAGE_BYTES,
                        fenceCount * Run.FENCE_BYTES + Integer.BYTES);
        ByteBuffer fence = page.slice(segmentIndex % Run.FENCES_PER_PAGE * Run.FENCE_BYTES, Run.FENCE_BYTES);
        return new Fence(fence.getLong(), fence.getLong(), fence.getLong(), fence.getInt());
    }

    private final class SegmentCursor {
        private final Fence fence;
        private final ByteBuffer index;
        private final int[] checksums;
        private int extentPosition = 2 * Integer.BYTES;
        private int dataBlockIndex;

        SegmentCursor(Fence fence) {
            this.fence = fence;
            index = context.indexCache().readVerified(context, run.fileName(), fence.position(), fence.indexLength());
            checksums = new int[index.getInt(Integer.BYTES)];
            int checksumsPosition = extentPosition + index.getInt(0) * Run.EXTENT_BYTES;
            index.slice(checksumsPosition, checksums.length * Integer.BYTES)
                    .asIntBuffer()
                    .get(checksums);
        }

        Mapping findMapping(long address) {
            while (true) {
                long startAddress = index.getLong(extentPosition);
                long signedCount = index.getLong(extentPosition + Long.BYTES);
                long endAddress = startAddress + Math.abs(signedCount);
                if (address < startAddress) {
                    return new Mapping.Gap(address, startAddress);
                }
                if (address < endAddress) {
                    return signedCount < 0
                            ? new Mapping.Zero(startAddress, endAddress)
                            : mapData(startAddress, endAddress);
                }
                extentPosition += Run.EXTENT_BYTES;
                dataBlockIndex += (int) Math.max(signedCount, 0);
            }
        }

        private Mapping mapData(long startAddress, long endAddress) {
            long position = fence.position() + fence.indexLength() + (long) dataBlockIndex * BLOCK_BYTES;
            return new Mapping.Data(startAddress, endAddress, run.fileName(), position, checksums, dataBlockIndex);
        }
    }
}
