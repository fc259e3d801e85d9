package dev.custody.storage.engine;

import static dev.custody.storage.layer.Base.PARTITION_BLOCK_COUNT;
import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.TailCheck;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A tail runs from the end of a base's file to the end of its partition. A restart repeats an incomplete check. */
final class DiskTailCheck implements TailCheck {
    private static final int MAX_EXTENT_COUNT = 4096;

    private final DiskGroupStore group;

    /** For each unverified layer ID, the address below which it has been compared. */
    private final NavigableMap<Long, Long> nextAddresses = new TreeMap<>();

    /** The start and end addresses of the query's ranges that had no data, and that no entry has written since. */
    private final NavigableMap<Long, Long> holes = new TreeMap<>();

    private List<Long> tailAddresses = List.of();
    private @Nullable Query query;

    DiskTailCheck(DiskGroupStore group) {
        this.group = group;
    }

    /** {@code addresses} are the ascending start addresses of the tails. */
    void startCheck(List<Long> addresses) {
        tailAddresses = List.copyOf(addresses);
        if (isPending()) {
            group.getTree().listLinks().forEach(link -> nextAddresses.put(link.layerId(), 0L));
        }
    }

    List<Long> getTailAddresses() {
        return tailAddresses;
    }

    @Override
    public boolean isPending() {
        return !tailAddresses.isEmpty();
    }

    @Override
    public @Nullable Query findQuery() {
        while (isPending() && (query == null || !group.containsLayer(query.layerId()))) {
            Map.Entry<Long, Long> next = nextAddresses.lastEntry();
            query = next == null ? null : createQuery(next.getKey(), next.getValue());
            if (next == null) {
                tailAddresses = List.of();
                holes.clear();
                group.markDirty();
            } else if (query == null) {
                nextAddresses.remove(next.getKey());
            }
        }
        return query;
    }

    @Override
    public void compareExtents(Layers.ExtentSlice remote) {
        long layerId = requireNonNull(query).layerId();
        for (Extent extent : remote.extents()) {
            Map.Entry<Long, Long> hole = holes.lowerEntry(extent.endAddress());
            if (hole != null && hole.getValue() > extent.startAddress()) {
                throw new CorruptDataException(
                        "the base is truncated: another replica has data in layerId=%d at address=%d"
                                .formatted(layerId, Math.max(hole.getKey(), extent.startAddress())));
            }
        }
        nextAddresses.put(layerId, remote.endAddress());
        query = null;
    }

    /** A new layer inherits its parent's unverified content, and may outlast the parent. */
    void recordLayer(long layerId, long parentLayerId) {
        Long nextAddress = nextAddresses.get(parentLayerId);
        if (nextAddress != null) {
            nextAddresses.put(layerId, nextAddress);
        }
    }

    void recordWrite(long layerId, BlockBatch blocks) {
        if (query != null && query.layerId() == layerId) {
            blocks.listExtents().forEach(this::removeHoles);
        }
    }

    private @Nullable Query createQuery(long layerId, long nextAddress) {
        for (long tailAddress : tailAddresses) {
            long startAddress = Math.max(tailAddress, nextAddress);
            long endAddress = (tailAddress / PARTITION_BLOCK_COUNT + 1) * PARTITION_BLOCK_COUNT;
            if (startAddress < endAddress && group.containsLayer(layerId)) {
                Layers.ExtentSlice local = group.getLayers()
                        .listChanges(Layers.EMPTY, layerId, startAddress, endAddress, MAX_EXTENT_COUNT);
                holes.clear();
                holes.put(startAddress, local.endAddress());
                local.extents().forEach(this::removeHoles);
                return new Query(
                        layerId, new Extent(startAddress, local.endAddress(), false), group.getLastWriteIndex(layerId));
            }
        }
        return null;
    }

    private void removeHoles(Extent extent) {
        splitHole(extent.startAddress());
        splitHole(extent.endAddress());
        holes.subMap(extent.startAddress(), extent.endAddress()).clear();
    }

    private void splitHole(long address) {
        Map.Entry<Long, Long> hole = holes.lowerEntry(address);
        if (hole != null && hole.getValue() > address) {
            holes.put(address, hole.getValue());
            holes.put(hole.getKey(), address);
        }
    }
}
