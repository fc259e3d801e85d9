package dev.custody.storage.layer;

import static java.util.Objects.requireNonNull;

import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The structure of a group's layers. It does no I/O. */
public final class LayerTree {
    /** A layer's sources at one moment, oldest first. None of them is written again. */
    public record FrozenLayer(LayerLink link, List<Run> runs, List<Memtable> memtables) {}

    /**
     * One reference run that stands in for all the runs from the root down to a layer, so that a read costs the same
     * under any number of backups. It is not durable: a restarted store builds it again.
     */
    public record PathIndex(long layerId, List<Run> indexedRuns, Run run) {}

    /**
     * All runs are older than all memtables. Merging a parent into its child keeps that order, because the checkpoint
     * that gave the child its first run also flushed the parent.
     */
    private static final class Layer {
        final long id;
        final List<Layer> children = new ArrayList<>();
        final List<Run> runs = new ArrayList<>();
        final List<Memtable> memtables = new ArrayList<>();

        @Nullable
        Layer parent;

        @Nullable
        Memtable writableMemtable;

        Layer(long id) {
            this.id = id;
        }
    }

    /** Every parent precedes its children, so the root is first. */
    private final LinkedHashMap<Long, Layer> layers = new LinkedHashMap<>();

    private Base base;
    private @Nullable PathIndex pathIndex;

    public LayerTree(Base base, List<LayerImage> images) {
        this.base = base;
        for (LayerImage image : images) {
            LayerLink link = image.link();
            addLayer(link.layerId(), layers.isEmpty() ? null : getLayer(link.parentLayerId()))
                    .runs
                    .addAll(image.runs());
        }
    }

    public void createLayer(long layerId, long parentLayerId) {
        Layer parent = getLayer(parentLayerId);
        addLayer(layerId, parent);
        parent.writableMemtable = null;
    }

    public Memtable getWritableMemtable(long layerId) {
        Layer layer = getLayer(layerId);
        if (!layer.children.isEmpty()) {
            throw new IllegalArgumentException("layerId=%d has a child and cannot be written".formatted(layerId));
        }
        if (layer.writableMemtable == null) {
            layer.writableMemtable = new Memtable();
            layer.memtables.add(layer.writableMemtable);
        }
        return layer.writableMemtable;
    }

    public void retainLayers(Set<Long> layerIds) {
        if (layerIds.isEmpty() || !layers.keySet().containsAll(layerIds)) {
            throw new IllegalArgumentException(
                    "layerIds=%s must be a nonempty subset of %s".formatted(layerIds, layers.keySet()));
        }
        // Children come first, so that a layer's child count is final when it is visited.
        for (Layer layer : List.copyOf(layers.values()).reversed()) {
            if (!layerIds.contains(layer.id) && layer.children.size() <= 1) {
                removeLayer(layer);
            }
        }
        dropOutdatedPathIndex();
    }

    public boolean containsLayer(long layerId) {
        return layers.containsKey(layerId);
    }

    public List<LayerLink> listLinks() {
        return layers.values().stream().map(LayerTree::getLink).toList();
    }

    /** Returns the sources, oldest first, that make up the changes from {@code baseLayerId} to {@code layerId}. */
    public List<BlockSource> listSources(long baseLayerId, long layerId) {
        return listSources(baseLayerId, layerId, UnaryOperator.identity());
    }

    /** {@code captureWritable} replaces each memtable that can still change. */
    public List<BlockSource> listSources(long baseLayerId, long layerId, UnaryOperator<Memtable> captureWritable) {
        Layer layer = getLayer(layerId);
        if (baseLayerId == Layers.EMPTY) {
            return listSourcesBelow(null, layer, captureWritable);
        }
        Layer baseLayer = getLayer(baseLayerId);
        Layer ancestor = findCommonAncestor(baseLayer, layer);
        List<BlockSource> sources = listSourcesBelow(ancestor, layer, captureWritable);
        if (ancestor != baseLayer) {
            sources.addFirst(new Reversal(
                    listSourcesBelow(ancestor, baseLayer, captureWritable),
                    listSourcesBelow(null, ancestor, captureWritable)));
        }
        return sources;
    }

    /** Returns the runs of each layer, the root first. */
    public List<List<Run>> listRunsByLayer() {
        return layers.values().stream().map(layer -> List.copyOf(layer.runs)).toList();
    }

    /** Returns the most runs that {@code isCounted} accepts in any one layer. */
    public int countMaxRuns(Predicate<Run> isCounted) {
        return layers.values().stream()
                .mapToInt(layer -> (int) layer.runs.stream().filter(isCounted).count())
                .max()
                .orElseThrow();
    }

    /** Returns the size of the runs whose blocks are still in bulk files. */
    public long countBulkRunBytes() {
        return layers.values().stream()
                .flatMap(layer -> layer.runs.stream())
                .filter(Run::isInBulkFiles)
                .mapToLong(Run::countBytes)
                .sum();
    }

    public boolean hasBulkRuns(long layerId) {
        Layer layer = layers.get(layerId);
        return layer != null && layer.runs.stream().anyMatch(Run::isInBulkFiles);
    }

    /** Returns the most series of bulk runs with ascending addresses in any one layer. A delta forms one series. */
    public int countMaxBulkSeries() {
        int maxSeriesCount = 0;
        for (Layer layer : layers.values()) {
            int seriesCount = 0;
            long previousEndAddress = Long.MAX_VALUE;
            for (Run run : layer.runs) {
                if (run.isInBulkFiles()) {
                    seriesCount += run.startAddress() < previousEndAddress ? 1 : 0;
                    previousEndAddress = run.endAddress();
                }
            }
            maxSeriesCount = Math.max(maxSeriesCount, seriesCount);
        }
        return maxSeriesCount;
    }

    /** Returns whether a layer has several children, as a backup's fork does. No layer below it can be folded. */
    public boolean hasBranchPoint() {
        return layers.values().stream().anyMatch(layer -> layer.children.size() > 1);
    }

    public List<Run> listRootRuns() {
        return List.copyOf(layers.firstEntry().getValue().runs);
    }

    /** Returns the runs down to the last branch point above the newest layer, unless they already have an index. */
    public RewriteTask.@Nullable Indexing findUnindexedPath() {
        Layer layer = layers.lastEntry().getValue();
        while (layer != null && layer.children.size() < 2) {
            layer = layer.parent;
        }
        boolean isIndexed = layer != null && pathIndex != null && pathIndex.layerId() == layer.id;
        List<Run> runs = layer == null || isIndexed ? List.of() : listPathRuns(layer);
        return layer == null || runs.isEmpty() ? null : new RewriteTask.Indexing(layer.id, runs);
    }

    /** Ignores an index whose runs have changed while it was built. */
    public void setPathIndex(PathIndex newIndex) {
        if (isCurrent(newIndex)) {
            pathIndex = newIndex;
        }
    }

    public List<String> listFiles() {
        List<String> fileNames = new ArrayList<>(base.listFiles());
        if (pathIndex != null) {
            fileNames.add(pathIndex.run().fileName());
        }
        for (Layer layer : layers.values()) {
            fileNames.addAll(BlockSource.listFiles(layer.runs));
            fileNames.addAll(BlockSource.listFiles(layer.memtables));
        }
        return fileNames;
    }

    public Base getBase() {
        return base;
    }

    /** Directs later writes to new memtables, and returns the layers with the root first. */
    public List<FrozenLayer> freezeLayers() {
        List<FrozenLayer> frozenLayers = new ArrayList<>();
        for (Layer layer : layers.values()) {
            layer.writableMemtable = null;
            frozenLayers.add(new FrozenLayer(getLink(layer), List.copyOf(layer.runs), List.copyOf(layer.memtables)));
        }
        return frozenLayers;
    }

    /** Replaces memtables by their run, in whichever layer has them now. Parents are replaced before children. */
    public void replaceMemtables(List<Memtable> flushedMemtables, Run run) {
        for (Layer layer : layers.values()) {
            if (layer.memtables.removeAll(flushedMemtables)) {
                layer.runs.add(run);
            }
        }
    }

    /** Replaces consecutive runs by their merge, in whichever layer has them now. */
    public void replaceRuns(List<Run> mergedRuns, List<Run> replacement) {
        for (Layer layer : layers.values()) {
            int firstIndex = layer.runs.indexOf(mergedRuns.getFirst());
            if (firstIndex >= 0) {
                layer.runs.subList(firstIndex, firstIndex + mergedRuns.size()).clear();
                layer.runs.addAll(firstIndex, replacement);
            }
        }
        dropOutdatedPathIndex();
    }

    /** Drops the root's oldest {@code runCount} runs, which {@code foldedBase} contains. */
    public void replaceBase(Base foldedBase, int runCount) {
        base = foldedBase;
        layers.firstEntry().getValue().runs.subList(0, runCount).clear();
        dropOutdatedPathIndex();
    }

    /** Lists the sources from the child of {@code ancestor}, or from the base if that is null, down to {@code layer}. */
    private List<BlockSource> listSourcesBelow(
            @Nullable Layer ancestor, Layer layer, UnaryOperator<Memtable> captureWritable) {
        List<BlockSource> sources = new ArrayList<>();
        for (Layer current = layer; current != null && current != ancestor; current = current.parent) {
            if (ancestor == null && pathIndex != null && pathIndex.layerId() == current.id) {
                sources.add(pathIndex.run());
                break;
            }
            for (Memtable memtable : current.memtables.reversed()) {
                sources.add(memtable == current.writableMemtable ? captureWritable.apply(memtable) : memtable);
            }
            for (Run run : current.runs.reversed()) {
                sources.add(run);
            }
        }
        if (ancestor == null) {
            sources.add(base);
        }
        Collections.reverse(sources);
        return sources;
    }

    /** Returns the runs from the root down to {@code layer}, or none if any of those layers has a memtable. */
    private static List<Run> listPathRuns(Layer layer) {
        List<Run> runs = new ArrayList<>();
        for (Layer current = layer; current != null; current = current.parent) {
            if (!current.memtables.isEmpty()) {
                return List.of();
            }
            runs.addAll(0, current.runs);
        }
        return runs;
    }

    /** Only a layer with children is certain not to be written. */
    private boolean isCurrent(PathIndex index) {
        Layer layer = layers.get(index.layerId());
        return layer != null && !layer.children.isEmpty() && listPathRuns(layer).equals(index.indexedRuns());
    }

    private void dropOutdatedPathIndex() {
        if (pathIndex != null && !isCurrent(pathIndex)) {
            pathIndex = null;
        }
    }

    private static Layer findCommonAncestor(Layer first, Layer second) {
        Set<Long> ancestorIds = new HashSet<>();
        for (Layer layer = first; layer != null; layer = layer.parent) {
            ancestorIds.add(layer.id);
        }
        Layer ancestor = second;
        while (!ancestorIds.contains(ancestor.id)) {
            ancestor = requireNonNull(ancestor.parent);
        }
        return ancestor;
    }

    private static LayerLink getLink(Layer layer) {
        return new LayerLink(layer.id, layer.parent == null ? Layers.EMPTY : layer.parent.id);
    }

    private Layer getLayer(long layerId) {
        Layer layer = layers.get(layerId);
        if (layer == null) {
            throw new IllegalArgumentException("layerId=%d is not among %s".formatted(layerId, layers.keySet()));
        }
        return layer;
    }

    private Layer addLayer(long layerId, @Nullable Layer parent) {
        if (layerId == Layers.EMPTY || layers.containsKey(layerId)) {
            throw new IllegalArgumentException("layerId=%d is reserved or in use".formatted(layerId));
        }
        Layer layer = new Layer(layerId);
        layers.put(layerId, layer);
        attachLayer(layer, parent);
        return layer;
    }

    private void removeLayer(Layer layer) {
        layers.remove(layer.id);
        if (layer.parent != null) {
            layer.parent.children.remove(layer);
        }
        for (Layer child : layer.children) {
            child.runs.addAll(0, layer.runs);
            child.memtables.addAll(0, layer.memtables);
            attachLayer(child, layer.parent);
        }
    }

    private static void attachLayer(Layer layer, @Nullable Layer parent) {
        layer.parent = parent;
        if (parent != null) {
            parent.children.add(layer);
        }
    }
}
