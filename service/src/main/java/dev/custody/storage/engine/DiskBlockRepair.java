package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.BlockRepair;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.BlockLocation;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.MergeScan;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites damaged blocks where they are stored, which repairs every layer that shares them. No fold writes there
 * meanwhile: a fold writes only blocks that no layer reads from the base. A rewrite reports the damage that it moves.
 */
final class DiskBlockRepair implements BlockRepair {
    private final StorageContext context;
    private final DiskGroupStore group;
    private final NavigableMap<Long, BlockLocation> remainingBlocks = new TreeMap<>();
    private long layerId;
    private long minAppliedIndex;
    private @Nullable Request request;

    DiskBlockRepair(StorageContext context, DiskGroupStore group, long layerId, List<BlockLocation> locations) {
        this.context = context;
        this.group = group;
        locations.forEach(location -> remainingBlocks.put(location.address(), location));
        if (group.containsLayer(layerId)) {
            selectLayer(layerId);
        } else {
            this.layerId = Layers.EMPTY;
        }
    }

    @Override
    public @Nullable Request findRequest() {
        if (group.isRetired()) {
            return null;
        }
        if (!isRequestCurrent()) {
            while (!remainingBlocks.isEmpty()
                    && !selectLayerThatReads(remainingBlocks.firstEntry().getValue())) {
                remainingBlocks.pollFirstEntry();
            }
            request = remainingBlocks.isEmpty()
                    ? null
                    : new Request(
                            new DamagedBlocks(layerId, remainingBlocks.firstKey(), remainingBlocks.lastKey() + 1),
                            minAppliedIndex);
        }
        return request;
    }

    @Override
    public void skipBlock(long address) {
        remainingBlocks.remove(address);
    }

    @Override
    public boolean writeBlocks(BlockBatch blocks, long endAddress, long sourceAppliedIndex) {
        if (!hasRequestedVersion(sourceAppliedIndex)) {
            return false;
        }
        long firstAddress = remainingBlocks.firstKey();
        Set<String> changedFileNames = new TreeSet<>();
        try {
            for (BlockLocation location :
                    List.copyOf(remainingBlocks.headMap(endAddress).values())) {
                if (writeBlock(location, blocks)) {
                    changedFileNames.add(location.fileName());
                    remainingBlocks.remove(location.address());
                }
            }
            context.volume().syncFiles(changedFileNames);
        } catch (CorruptDataException damage) {
            group.reportDamage(damage);
            return false;
        }
        if (remainingBlocks.containsKey(firstAddress)) {
            // A rewrite may have moved the block since the request was made.
            request = null;
            return false;
        }
        return true;
    }

    @Override
    public Mismatch findMismatch(BlockBatch blocks, long endAddress, long sourceAppliedIndex) {
        if (!hasRequestedVersion(sourceAppliedIndex) || remainingBlocks.firstKey() >= endAddress) {
            return Mismatch.NONE;
        }
        BlockLocation location = remainingBlocks.firstEntry().getValue();
        byte[] content = new byte[BLOCK_BYTES];
        blocks.copyTo(location.address(), 0, content);
        try {
            Mapping.Data stored = findBlock(layerId, location);
            if (stored == null || stored.matchesBlock(0, content, 0)) {
                return Mismatch.NONE;
            }
        } catch (CorruptDataException _) {
            // writeBlocks reports the unreadable index.
            return Mismatch.NONE;
        }
        ByteBuffer storedContent = ByteBuffer.allocate(BLOCK_BYTES);
        context.volume().readIfPresent(location.fileName(), location.position(), storedContent);
        return Arrays.equals(content, storedContent.array()) ? Mismatch.CHECKSUM : Mismatch.CHECKSUM_AND_DATA;
    }

    @Override
    public void close() {
        group.removeRepair(this);
    }

    /** An overwritten block that an older layer still reads is found again by a read or the scrub of that layer. */
    void recordWrite(long writtenLayerId, BlockBatch blocks) {
        if (writtenLayerId == layerId) {
            for (Extent extent : blocks.listExtents()) {
                remainingBlocks
                        .subMap(extent.startAddress(), extent.endAddress())
                        .clear();
            }
        }
    }

    private boolean hasRequestedVersion(long sourceAppliedIndex) {
        return isRequestCurrent()
                && sourceAppliedIndex >= minAppliedIndex
                && sourceAppliedIndex <= group.getAppliedIndex();
    }

    private boolean isRequestCurrent() {
        return request != null
                && !group.isRetired()
                && group.containsLayer(layerId)
                && remainingBlocks.containsKey(request.range().startAddress());
    }

    /** Prefers the selected layer, and then the newest, which is the last to be merged away. */
    private boolean selectLayerThatReads(BlockLocation location) {
        if (group.containsLayer(layerId) && findBlock(layerId, location) != null) {
            return true;
        }
        for (LayerLink link : group.getTree().listLinks().reversed()) {
            if (findBlock(link.layerId(), location) != null) {
                selectLayer(link.layerId());
                return true;
            }
        }
        return false;
    }

    private void selectLayer(long newLayerId) {
        layerId = newLayerId;
        minAppliedIndex = group.getLastWriteIndex(newLayerId);
    }

    private boolean writeBlock(BlockLocation location, BlockBatch blocks) {
        Mapping.Data stored = findBlock(layerId, location);
        byte[] content = new byte[BLOCK_BYTES];
        blocks.copyTo(location.address(), 0, content);
        if (stored == null || !stored.matchesBlock(0, content, 0)) {
            return false;
        }
        context.volume().write(location.fileName(), location.position(), ByteBuffer.wrap(content));
        return true;
    }

    /** Returns null unless the layer reads the block at {@code location}. */
    private Mapping.@Nullable Data findBlock(long readLayerId, BlockLocation location) {
        long address = location.address();
        return new MergeScan(context, group.getTree().listSources(Layers.EMPTY, readLayerId), address, address + 1)
                .advance(1, 1).data().stream()
                        .filter(data ->
                                data.fileName().equals(location.fileName()) && data.position() == location.position())
                        .findFirst()
                        .orElse(null);
    }
}
