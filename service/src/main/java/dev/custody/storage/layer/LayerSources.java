package dev.custody.storage.layer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Lists the sources of a query, oldest first.
 *
 * @param trunkEnd the deepest layer with undo runs, or else the root
 * @param captureWritable replaces each memtable that can still change
 */
record LayerSources(Base base, Layer root, Layer trunkEnd, UnaryOperator<Memtable> captureWritable) {
    List<BlockSource> listContent(Layer layer) {
        List<BlockSource> newestFirst = new ArrayList<>();
        Layer trunkAncestor = layer;
        for (; !trunkAncestor.isOnTrunk; trunkAncestor = requireNonNull(trunkAncestor.parent)) {
            addWrites(trunkAncestor, newestFirst);
        }
        for (Layer current = trunkAncestor; current != root; current = requireNonNull(current.parent)) {
            addWrites(current, newestFirst);
        }
        if (trunkAncestor != trunkEnd) {
            newestFirst.addAll(listUndoRuns(trunkAncestor, trunkEnd).reversed());
        }
        addWrites(root, newestFirst);
        newestFirst.add(base);
        Collections.reverse(newestFirst);
        return newestFirst;
    }

    List<BlockSource> listChanges(Layer baseLayer, Layer layer) {
        Layer ancestor = findCommonAncestor(baseLayer, layer);
        List<BlockSource> sources = listWrites(ancestor, layer);
        // These sources tell which other addresses differ, but not what the layer holds there.
        List<BlockSource> changedRanges = listWrites(ancestor, baseLayer);
        changedRanges.addAll(listUndoRuns(ancestor, baseLayer));
        changedRanges.addAll(listUndoRuns(ancestor, layer));
        if (!changedRanges.isEmpty()) {
            List<BlockSource> content = listContent(layer);
            sources.addFirst(new Reversal(changedRanges, content.subList(0, content.size() - sources.size())));
        }
        return sources;
    }

    /** Lists the runs and memtables from the child of {@code ancestor} down to {@code layer}. */
    private List<BlockSource> listWrites(Layer ancestor, Layer layer) {
        List<BlockSource> sources = new ArrayList<>();
        for (Layer current = layer; current != ancestor; current = requireNonNull(current.parent)) {
            addWrites(current, sources);
        }
        Collections.reverse(sources);
        return sources;
    }

    /** Lists the runs that turn the content of {@code layer} into that of {@code ancestor}. */
    private static List<Run> listUndoRuns(Layer ancestor, Layer layer) {
        List<Run> runs = new ArrayList<>();
        for (Layer current = layer; current != ancestor; current = requireNonNull(current.parent)) {
            for (int index = 0; index < current.undoRuns.size(); index++) {
                runs.add(current.undoRuns.get(index));
            }
        }
        return runs;
    }

    /** Each read calls this for up to thousands of layers, so it allocates no iterator. */
    private void addWrites(Layer layer, List<BlockSource> newestFirst) {
        for (int index = layer.memtables.size() - 1; index >= 0; index--) {
            Memtable memtable = layer.memtables.get(index);
            newestFirst.add(memtable == layer.writableMemtable ? captureWritable.apply(memtable) : memtable);
        }
        for (int index = layer.runs.size() - 1; index >= 0; index--) {
            newestFirst.add(layer.runs.get(index));
        }
    }

    private static Layer findCommonAncestor(Layer first, Layer second) {
        Set<Layer> ancestors = new HashSet<>(first.listPath());
        Layer ancestor = second;
        while (!ancestors.contains(ancestor)) {
            ancestor = requireNonNull(ancestor.parent);
        }
        return ancestor;
    }
}
