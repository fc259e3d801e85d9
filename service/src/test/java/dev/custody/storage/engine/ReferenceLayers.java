package dev.custody.storage.engine;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The specification of {@link Layers}: each layer is the list of all the batches written to it and its ancestors. */
final class ReferenceLayers {
    private record Layer(List<Long> ancestorIds, List<BlockBatch> batches) {}

    private final NavigableMap<Long, Layer> layers = new TreeMap<>();

    ReferenceLayers(List<LogEntry> entries) {
        layers.put(Layers.INITIAL_LAYER_ID, new Layer(List.of(), new ArrayList<>()));
        entries.forEach(this::applyEntry);
    }

    List<Long> listLayerIds() {
        return List.copyOf(layers.keySet());
    }

    List<Long> listLeafIds() {
        return layers.keySet().stream()
                .filter(layerId -> layers.values().stream()
                        .noneMatch(layer -> layer.ancestorIds().contains(layerId)))
                .toList();
    }

    /** Returns every {@code baseLayerId} that a query accepts. */
    List<Long> listBaseIds() {
        return Stream.concat(layers.keySet().stream(), Stream.of(Layers.EMPTY)).toList();
    }

    /** Returns the changes in a range as joined extents. */
    List<Extent> listChanges(long baseLayerId, long layerId, long startAddress, long endAddress) {
        List<Extent> written = listExtents(listChangedBatches(baseLayerId, layerId));
        List<Extent> content = listExtents(layers.get(layerId).batches());
        TreeSet<Long> boundaries = new TreeSet<>(List.of(startAddress, endAddress));
        Stream.concat(written.stream(), content.stream())
                .forEach(extent -> boundaries.addAll(List.of(extent.startAddress(), extent.endAddress())));
        List<Extent> changes = new ArrayList<>();
        for (long address : boundaries.subSet(startAddress, endAddress)) {
            boolean zero = findNewest(content, address).map(Extent::zero).orElse(true);
            if (findNewest(written, address).isPresent() && !(zero && baseLayerId == Layers.EMPTY)) {
                appendJoined(changes, new Extent(address, boundaries.higher(address), zero));
            }
        }
        return changes;
    }

    /** Returns the versions of the changed data blocks. */
    NavigableMap<Long, Long> getVersions(long baseLayerId, long layerId) {
        NavigableMap<Long, Long> versions = new TreeMap<>();
        for (BlockBatch batch : layers.get(layerId).batches()) {
            for (Extent extent : batch.listExtents()) {
                versions.subMap(extent.startAddress(), extent.endAddress()).clear();
                for (long address = extent.startAddress(); !extent.zero() && address < extent.endAddress(); address++) {
                    versions.put(address, ByteBuffer.wrap(batch.getBytes()).getLong(batch.getDataOffset(0)));
                }
            }
        }
        List<Extent> written = listExtents(listChangedBatches(baseLayerId, layerId));
        versions.keySet().removeIf(address -> findNewest(written, address).isEmpty());
        return versions;
    }

    static void appendJoined(List<Extent> extents, Extent extent) {
        boolean isAdjacent = !extents.isEmpty()
                && extents.getLast().endAddress() == extent.startAddress()
                && extents.getLast().zero() == extent.zero();
        long startAddress = isAdjacent ? extents.removeLast().startAddress() : extent.startAddress();
        extents.add(new Extent(startAddress, extent.endAddress(), extent.zero()));
    }

    /** Lists the batches that exactly one of the two layers has. */
    private List<BlockBatch> listChangedBatches(long baseLayerId, long layerId) {
        List<BlockBatch> batches = layers.get(layerId).batches();
        List<BlockBatch> baseBatches = baseLayerId == Layers.EMPTY
                ? List.of()
                : layers.get(baseLayerId).batches();
        int commonCount = 0;
        while (commonCount < Math.min(batches.size(), baseBatches.size())
                && batches.get(commonCount) == baseBatches.get(commonCount)) {
            commonCount++;
        }
        return Stream.concat(
                        batches.stream().skip(commonCount), baseBatches.stream().skip(commonCount))
                .toList();
    }

    private static List<Extent> listExtents(List<BlockBatch> batches) {
        return batches.stream().flatMap(batch -> batch.listExtents().stream()).toList();
    }

    private static Optional<Extent> findNewest(List<Extent> extents, long address) {
        return extents.reversed().stream()
                .filter(extent -> extent.startAddress() <= address && address < extent.endAddress())
                .findFirst();
    }

    private void applyEntry(LogEntry entry) {
        LayerCommand command = LayerCommand.decode(entry);
        switch (command.kind()) {
            case WRITE -> layers.get(command.layerId()).batches().add(entry.blocks());
            case RETAIN -> layers.keySet().retainAll(command.retainedLayerIds());
            case CREATE -> {
                Layer parent = layers.get(command.parentLayerId());
                List<Long> ancestorIds = Stream.concat(
                                parent.ancestorIds().stream(), Stream.of(command.parentLayerId()))
                        .toList();
                layers.put(command.layerId(), new Layer(ancestorIds, new ArrayList<>(parent.batches())));
            }
        }
    }
}
