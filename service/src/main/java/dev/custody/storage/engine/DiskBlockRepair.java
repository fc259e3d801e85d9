package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.BlockRepair;
import dev.custody.storage.CorruptDataException.BlockLocation;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.MergeScan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites damaged blocks where they are stored, which repairs every layer that shares them. The write counts as a background
 * read: a running fold writes only blocks that no layer reads from the base, and later folds and deletions wait for it. A rewrite
 * reports the damage that it moves.
 */
final class DiskBlockRepair implements BlockRepair {
    private final StorageContext context;
    private final DiskGroupStore group;
    private final NavigableMap<Long, BlockLocation> remainingBlocks = new TreeMap<>();
    private long layerId;
    private long minAppliedIndex;
    private @Nullable Request request;
    private boolean isBusy;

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
    public boolean isBusy() {
        return isBusy;
    }

    @Override
    public @Nullable Request findRequest(Runnable onIdle) {
        if (group.isRetired() || remainingBlocks.isEmpty()) {
            return null;
        }
        if (!group.containsLayer(layerId)) {
            selectLayerThatReads(remainingBlocks.firstEntry().getValue(), onIdle);
            return null;
        }
        if (!isRequestCurrent()) {
            request = new Request(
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
    public void writeBlocks(BlockBatch blocks, long endAddress, long sourceAppliedIndex, Consumer<Outcome> onOutcome) {
        List<BlockLocation> locations =
                List.copyOf(remainingBlocks.headMap(endAddress).values());
        if (!hasRequestedVersion(sourceAppliedIndex) || locations.isEmpty()) {
            runInBackground(() -> Outcome.IGNORED, onOutcome, () -> {});
            return;
        }
        List<BlockSource> sources = captureSources(layerId, locations);
        runInBackground(
                () -> overwriteBlocks(sources, locations, blocks),
                outcomes -> {
                    for (int index = 0; index < locations.size(); index++) {
                        if (outcomes.get(index) == Outcome.REPAIRED) {
                            remainingBlocks.remove(locations.get(index).address());
                        }
                    }
                    if (outcomes.getFirst() == Outcome.IGNORED) {
                        // A write or a rewrite has hidden the block in this layer.
                        layerId = Layers.EMPTY;
                    }
                    onOutcome.accept(outcomes.getFirst());
                },
                () -> onOutcome.accept(Outcome.IGNORED));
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

    /**
     * Prefers the newest layer, which is the last to be merged away. If a write hides the block there during the search, {@link
     * #writeBlocks} detects that.
     */
    private void selectLayerThatReads(BlockLocation location, Runnable onIdle) {
        Map<Long, List<BlockSource>> sourcesByLayerId = new LinkedHashMap<>();
        for (LayerLink link : group.getTree().listLinks().reversed()) {
            sourcesByLayerId.put(link.layerId(), captureSources(link.layerId(), List.of(location)));
        }
        runInBackground(
                () -> sourcesByLayerId.entrySet().stream()
                        .filter(layer -> findBlock(layer.getValue(), location) != null)
                        .map(Map.Entry::getKey)
                        .toList(),
                layerIds -> {
                    if (layerIds.isEmpty()) {
                        remainingBlocks.remove(location.address());
                    }
                    layerIds.stream().filter(group::containsLayer).findFirst().ifPresent(this::selectLayer);
                    onIdle.run();
                },
                onIdle);
    }

    private void selectLayer(long newLayerId) {
        layerId = newLayerId;
        minAppliedIndex = group.getLastWriteIndex(newLayerId);
        request = null;
    }

    /** A damaged index or a missing file ends this repair. The store reports it to its listener, which starts a larger one. */
    private <T> void runInBackground(Supplier<T> work, Consumer<T> onResult, Runnable onFailure) {
        isBusy = true;
        group.submitRead(
                work,
                result -> {
                    isBusy = false;
                    onResult.accept(result);
                },
                _ -> {
                    isBusy = false;
                    remainingBlocks.clear();
                    onFailure.run();
                });
    }

    private List<BlockSource> captureSources(long readLayerId, List<BlockLocation> locations) {
        List<Extent> extents = locations.stream()
                .map(location -> new Extent(location.address(), location.address() + 1, false))
                .toList();
        return group.getTree().listSources(Layers.EMPTY, readLayerId, memtable -> memtable.copyExtents(extents));
    }

    /** Adjacent blocks take one write, which replaces the pages that they share without reading those. */
    private List<Outcome> overwriteBlocks(List<BlockSource> sources, List<BlockLocation> locations, BlockBatch blocks) {
        List<Outcome> outcomes = new ArrayList<>();
        locations.forEach(location -> outcomes.add(compareBlock(sources, location, blocks)));
        Set<String> changedFileNames = new TreeSet<>();
        for (int firstIndex = 0, endIndex = 1; firstIndex < locations.size(); firstIndex = endIndex++) {
            if (outcomes.get(firstIndex) != Outcome.REPAIRED) {
                continue;
            }
            while (endIndex < locations.size()
                    && outcomes.get(endIndex) == Outcome.REPAIRED
                    && areAdjacent(locations.get(endIndex - 1), locations.get(endIndex))) {
                endIndex++;
            }
            if (tryWriteBlocks(locations.get(firstIndex), endIndex - firstIndex, blocks)) {
                changedFileNames.add(locations.get(firstIndex).fileName());
            } else {
                Collections.fill(outcomes.subList(firstIndex, endIndex), Outcome.UNWRITABLE);
            }
        }
        context.volume().syncFiles(changedFileNames);
        return outcomes;
    }

    private static boolean areAdjacent(BlockLocation first, BlockLocation second) {
        return second.equals(new BlockLocation(first.address() + 1, first.fileName(), first.position() + BLOCK_BYTES));
    }

    private boolean tryWriteBlocks(BlockLocation first, int blockCount, BlockBatch blocks) {
        byte[] content = new byte[blockCount * BLOCK_BYTES];
        blocks.copyTo(first.address(), 0, content);
        try {
            // The write would be retried for seconds.
            context.volume().checkPartialPages(first.fileName(), first.position(), content.length);
            context.volume().write(first.fileName(), first.position(), ByteBuffer.wrap(content));
            return true;
        } catch (UnreadableSectorException _) {
            return false;
        }
    }

    /** Returns {@link Outcome#REPAIRED} for a block that may be written. */
    private Outcome compareBlock(List<BlockSource> sources, BlockLocation location, BlockBatch blocks) {
        Mapping.Data stored = findBlock(sources, location);
        if (stored == null) {
            return Outcome.IGNORED;
        }
        byte[] content = new byte[BLOCK_BYTES];
        blocks.copyTo(location.address(), 0, content);
        if (stored.matchesBlock(0, content, 0)) {
            return Outcome.REPAIRED;
        }
        ByteBuffer storedContent = ByteBuffer.allocate(BLOCK_BYTES);
        context.volume().readIfPresent(location.fileName(), location.position(), storedContent);
        return Arrays.equals(content, storedContent.array()) ? Outcome.CHECKSUM_DAMAGED : Outcome.MISMATCHED;
    }

    /** Returns null unless {@code sources} read the block at {@code location}. */
    private Mapping.@Nullable Data findBlock(List<BlockSource> sources, BlockLocation location) {
        long address = location.address();
        return new MergeScan(context, sources, address, address + 1)
                .advance(1, 1).data().stream()
                        .filter(data ->
                                data.fileName().equals(location.fileName()) && data.position() == location.position())
                        .findFirst()
                        .orElse(null);
    }
}
