package dev.custody.storage.layer;

import static java.util.Objects.requireNonNull;

import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.IndexCache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a group's layers. It does no I/O.
 *
 * <p>Only the root's runs are folded into the base. Those of another layer first move to the root in a {@link
 * RewriteTask.CopyOut}, which leaves undo runs in their place. The layers with undo runs lie on one path from the root,
 * the <em>trunk</em>. Between its two ends, a layer has runs only after the repair of a range, and only at addresses
 * that no undo run of a descendant has.
 */
public final class LayerTree {
    /** A layer's sources at one moment. None of them is written again. */
    public record FrozenLayer(LayerImage image, List<Memtable> memtables) {}

    /** The base and the root's runs. {@code version} changes whenever the content of their merge may have. */
    public record RootContent(Base base, List<Run> runs, long version) {}

    /** A tree with fewer layers, or a read with fewer sources, needs no {@link RunDirectory}. */
    private static final int MIN_DIRECTORY_SOURCE_COUNT = 64;

    /** A comparison reads three layers at once. */
    private static final int MAX_DIRECTORY_COUNT = 4;

    private record CachedDirectory(RunDirectory directory, long sourceVersion) {}

    private final LinkedHashMap<Long, CachedDirectory> directoriesByLayerId = new LinkedHashMap<>();

    /** Rises with every change of the layers or their lists of sources. */
    private long sourceVersion;

    private long frozenSourceVersion;

    /** Every parent precedes its children, so the root is first. */
    private final LinkedHashMap<Long, Layer> layers = new LinkedHashMap<>();

    private Base base;
    private Layer trunkEnd;
    private long rootVersion;

    public LayerTree(Base base, List<LayerImage> images) {
        this.base = base;
        for (LayerImage image : images) {
            LayerLink link = image.link();
            Layer layer = addLayer(link.layerId(), layers.isEmpty() ? null : getLayer(link.parentLayerId()));
            layer.runs.addAll(image.runs());
            layer.undoRuns.addAll(image.undoRuns());
            layer.obsoleteUndoBytes = image.obsoleteUndoBytes();
        }
        markTrunk();
    }

    public void createLayer(long layerId, long parentLayerId) {
        sourceVersion++;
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
            sourceVersion++;
        }
        return layer.writableMemtable;
    }

    /** Returns the only source of the layer's content that can still change, if it has one. */
    public @Nullable Memtable findWritableMemtable(long layerId) {
        return getLayer(layerId).writableMemtable;
    }

    public void setLastWriteIndex(long layerId, long index) {
        getLayer(layerId).lastWriteIndex = index;
        getWritableMemtable(layerId).setLastWriteIndex(index);
    }

    /** Returns 0 for a layer that has not been written since the tree was loaded. */
    public long getLastWriteIndex(long layerId) {
        return getLayer(layerId).lastWriteIndex;
    }

    public void retainLayers(Set<Long> layerIds) {
        sourceVersion++;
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
        markTrunk();
    }

    public boolean containsLayer(long layerId) {
        return layers.containsKey(layerId);
    }

    public List<LayerLink> listLinks() {
        return layers.values().stream().map(Layer::getLink).toList();
    }

    /** Returns the sources, oldest first, that make up the changes from {@code baseLayerId} to {@code layerId}. */
    public List<BlockSource> listSources(long baseLayerId, long layerId) {
        return listSources(baseLayerId, layerId, UnaryOperator.identity());
    }

    /** {@code captureWritable} replaces each memtable that can still change. */
    public List<BlockSource> listSources(long baseLayerId, long layerId, UnaryOperator<Memtable> captureWritable) {
        var sources = new LayerSources(base, getRoot(), trunkEnd, captureWritable);
        return baseLayerId == Layers.EMPTY
                ? sources.listContent(getLayer(layerId))
                : sources.listChanges(getLayer(baseLayerId), getLayer(layerId));
    }

    /** Returns the directory of a layer's content, or null if that has too few sources to need one. It includes a writable memtable. */
    public @Nullable RunDirectory findDirectory(long layerId, IndexCache cache) {
        if (layers.size() < MIN_DIRECTORY_SOURCE_COUNT) {
            return null;
        }
        CachedDirectory cached = directoriesByLayerId.get(layerId);
        if (cached != null && cached.sourceVersion() == sourceVersion) {
            return cached.directory();
        }
        List<BlockSource> sources = listSources(Layers.EMPTY, layerId);
        if (sources.size() < MIN_DIRECTORY_SOURCE_COUNT) {
            return null;
        }
        var directory = new RunDirectory(sources, cached == null ? null : cached.directory(), cache);
        directoriesByLayerId.putLast(layerId, new CachedDirectory(directory, sourceVersion));
        if (directoriesByLayerId.size() > MAX_DIRECTORY_COUNT) {
            directoriesByLayerId.pollFirstEntry();
        }
        return directory;
    }

    /** Returns whether the fork is an ancestor of the layer, and the base descends from no layer between them. */
    public boolean includesChanges(long baseLayerId, long forkLayerId, long layerId) {
        List<Layer> path = getLayer(layerId).listPath();
        int forkIndex = path.indexOf(getLayer(forkLayerId));
        return forkIndex >= 0
                && Collections.disjoint(
                        path.subList(forkIndex + 1, path.size()),
                        getLayer(baseLayerId).listPath());
    }

    /** Returns the runs of each layer, the root first. */
    public List<LayerImage> listImages() {
        return layers.values().stream().map(Layer::createImage).toList();
    }

    /** Lists the base, and every run and memtable. */
    public List<BlockSource> listAllSources() {
        List<BlockSource> sources = new ArrayList<>(List.of(base));
        for (Layer layer : layers.values()) {
            sources.addAll(layer.runs);
            sources.addAll(layer.undoRuns);
            sources.addAll(layer.memtables);
        }
        return sources;
    }

    /** Lists the undo runs that restore {@code layerIds}, and their writes unless {@code liveLayerId} inherits them. */
    public List<BlockSource> listOwnSources(List<Long> layerIds, long liveLayerId) {
        List<Layer> livePath = getLayer(liveLayerId).listPath();
        List<BlockSource> sources = new ArrayList<>();
        layerIds.stream()
                .distinct()
                .filter(layers::containsKey)
                .map(this::getLayer)
                .forEach(layer -> {
                    layer.children.forEach(child -> sources.addAll(child.undoRuns));
                    if (!livePath.contains(layer)) {
                        sources.addAll(layer.runs);
                        sources.addAll(layer.memtables);
                    }
                });
        return sources;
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

    public List<Run> listRootRuns() {
        return List.copyOf(getRoot().runs);
    }

    /** Lists the runs from the root down to {@code layerId}, or those of the root if there is no such layer. */
    public List<Run> listPathRuns(long layerId) {
        return layers.getOrDefault(layerId, getRoot()).listPath().stream()
                .flatMap(layer -> layer.runs.stream())
                .toList();
    }

    /** Lists the runs of the descendants of {@code layerId}; none if there is no such layer. */
    public List<Run> listDescendantRuns(long layerId) {
        Set<Long> layerIds = new HashSet<>(Set.of(layerId));
        List<Run> runs = new ArrayList<>();
        for (Layer layer : layers.values()) {
            if (layer.parent != null && layerIds.contains(layer.parent.id)) {
                layerIds.add(layer.id);
                runs.addAll(layer.runs);
            }
        }
        return runs;
    }

    /**
     * Returns the next copy-out that brings the base closer to the content of {@code targetLayerId}, or null if there is
     * none or no such layer. Any prefix of its inputs makes a valid task too.
     */
    public RewriteTask.@Nullable CopyOut findCopyOut(long targetLayerId) {
        Layer target = layers.get(targetLayerId);
        if (target == null) {
            return null;
        }
        List<Layer> path = target.listPath();
        RootContent root = new RootContent(base, listRootRuns(), rootVersion);
        if (!path.contains(trunkEnd)) {
            return new RewriteTask.CopyOut(List.copyOf(trunkEnd.undoRuns), List.of(), root, true);
        }
        return path.stream()
                .skip(1)
                .filter(layer -> !layer.runs.isEmpty())
                .findFirst()
                .map(layer ->
                        new RewriteTask.CopyOut(List.copyOf(layer.runs), List.copyOf(layer.undoRuns), root, false))
                .orElse(null);
    }

    /** Returns whether the blocks that {@code task} saves are still those that its inputs would hide in the root. */
    public boolean isCurrent(RewriteTask.CopyOut task) {
        return task.root().version() == rootVersion && findLayer(task.inputs().getFirst()) != null;
    }

    public List<String> listFiles() {
        return BlockSource.listFiles(listAllSources());
    }

    public Base getBase() {
        return base;
    }

    /** Directs later writes to new memtables, and returns the layers with the root first. */
    public List<FrozenLayer> freezeLayers() {
        // An unused directory would keep its memtables on the heap.
        directoriesByLayerId.values().removeIf(cached -> cached.sourceVersion() < frozenSourceVersion);
        frozenSourceVersion = sourceVersion;
        List<FrozenLayer> frozenLayers = new ArrayList<>();
        for (Layer layer : layers.values()) {
            layer.writableMemtable = null;
            frozenLayers.add(new FrozenLayer(layer.createImage(), List.copyOf(layer.memtables)));
        }
        return frozenLayers;
    }

    /** Replaces memtables by their run, in whichever layer has them now. Parents are replaced before children. */
    public void replaceMemtables(List<Memtable> flushedMemtables, Run run) {
        sourceVersion++;
        for (Layer layer : layers.values()) {
            if (layer.memtables.removeAll(flushedMemtables)) {
                layer.runs.add(run);
            }
        }
    }

    /** Lists the runs that follow {@code run} in its layer's runs or undo runs, or null if its layer was dropped. */
    public @Nullable List<Run> listLaterRuns(Run run) {
        List<Run> runs = findRunList(run);
        return runs == null ? null : List.copyOf(runs.subList(runs.indexOf(run) + 1, runs.size()));
    }

    /** Replaces consecutive runs by equivalent ones, in whichever layer has them now. */
    public void replaceRuns(List<Run> oldRuns, List<Run> replacement) {
        sourceVersion++;
        List<Run> runs = findRunList(oldRuns.getFirst());
        if (runs != null) {
            int firstIndex = runs.indexOf(oldRuns.getFirst());
            removeRuns(runs, firstIndex, oldRuns);
            runs.addAll(firstIndex, replacement);
        }
    }

    /** Records the end of a compaction. One that reaches a layer's last undo run has merged those that overlap. */
    public void recordMergeUpTo(Run lastRun) {
        Layer layer = findLayer(lastRun);
        if (layer != null
                && !layer.undoRuns.isEmpty()
                && layer.undoRuns.getLast().equals(lastRun)) {
            layer.obsoleteUndoBytes = 0;
        }
    }

    /** Completes a copy-out that {@link #isCurrent}: {@code savedRuns} hold what {@code movedRuns} hide in the root. */
    public void moveRunsToRoot(List<Run> movedRuns, List<Run> savedRuns, boolean isReverse) {
        sourceVersion++;
        Layer layer = requireNonNull(findLayer(movedRuns.getFirst()));
        removeRuns(isReverse ? layer.undoRuns : layer.runs, 0, movedRuns);
        getRoot().runs.addAll(movedRuns);
        // A parent may have been merged into the layer since the plan. Its undo runs take precedence.
        (isReverse ? layer.runs : layer.undoRuns).addAll(0, savedRuns);
        rootVersion++;
        markTrunk();
    }

    /** Drops the root's oldest runs, which {@code foldedBase} contains. */
    public void replaceBase(Base foldedBase, List<Run> foldedRuns) {
        sourceVersion++;
        base = foldedBase;
        removeRuns(getRoot().runs, 0, foldedRuns);
    }

    private static void removeRuns(List<Run> runs, int firstIndex, List<Run> expectedRuns) {
        List<Run> actualRuns = runs.subList(firstIndex, firstIndex + expectedRuns.size());
        if (!actualRuns.equals(expectedRuns)) {
            throw new IllegalStateException("the layer has runs=%s, expected %s".formatted(actualRuns, expectedRuns));
        }
        actualRuns.clear();
    }

    private @Nullable Layer findLayer(Run run) {
        return layers.values().stream()
                .filter(layer -> layer.runs.contains(run) || layer.undoRuns.contains(run))
                .findFirst()
                .orElse(null);
    }

    private @Nullable List<Run> findRunList(Run run) {
        Layer layer = findLayer(run);
        if (layer == null) {
            return null;
        }
        return layer.runs.contains(run) ? layer.runs : layer.undoRuns;
    }

    private void markTrunk() {
        trunkEnd = getRoot();
        for (Layer layer : layers.values()) {
            layer.isOnTrunk = false;
            trunkEnd = layer.undoRuns.isEmpty() ? trunkEnd : layer;
        }
        trunkEnd.listPath().forEach(layer -> layer.isOnTrunk = true);
    }

    private Layer getRoot() {
        return layers.firstEntry().getValue();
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
            child.mergeParent(layer);
            attachLayer(child, layer.parent);
        }
        if (layer.parent == null) {
            rootVersion++;
        } else if (layer.children.isEmpty() && !layer.undoRuns.isEmpty()) {
            // The root has writes of the dropped layer, which its undo runs now overwrite.
            getRoot().runs.addAll(layer.undoRuns);
            rootVersion++;
        }
    }

    private static void attachLayer(Layer layer, @Nullable Layer parent) {
        layer.parent = parent;
        if (parent != null) {
            parent.children.add(layer);
        }
    }
}
