package dev.custody.storage.layer;

import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link LayerTree}. In each list of sources the later one wins. All runs are older than all memtables.
 * Merging a parent into its child keeps that order, because the checkpoint that gave the child its first run also
 * flushed the parent.
 */
final class Layer {
    final long id;
    final List<Layer> children = new ArrayList<>();
    final List<Run> runs = new ArrayList<>();
    final List<Memtable> memtables = new ArrayList<>();

    /** The parent's content at exactly the addresses of this layer's writes that have moved to the root. */
    final List<Run> undoRuns = new ArrayList<>();

    /** An upper bound on the part of {@link #undoRuns} that later undo runs hide. */
    long obsoleteUndoBytes;

    /** The log index of the last write since the tree was loaded, or 0. */
    long lastWriteIndex;

    /** Whether this is the root, or it or a descendant has undo runs. */
    boolean isOnTrunk;

    @Nullable
    Layer parent;

    @Nullable
    Memtable writableMemtable;

    Layer(long id) {
        this.id = id;
    }

    LayerLink getLink() {
        return new LayerLink(id, parent == null ? Layers.EMPTY : parent.id);
    }

    LayerImage createImage() {
        return new LayerImage(getLink(), List.copyOf(runs), List.copyOf(undoRuns), obsoleteUndoBytes);
    }

    /** Lists the layers from the root down to this one. */
    List<Layer> listPath() {
        List<Layer> path = new ArrayList<>();
        for (Layer layer = this; layer != null; layer = layer.parent) {
            path.add(layer);
        }
        return path.reversed();
    }

    /** Takes over the sources of {@code removedParent}. A root needs no undo runs. */
    void mergeParent(Layer removedParent) {
        runs.addAll(0, removedParent.runs);
        memtables.addAll(0, removedParent.memtables);
        if (removedParent.parent == null) {
            undoRuns.clear();
            obsoleteUndoBytes = 0;
        } else {
            obsoleteUndoBytes += removedParent.obsoleteUndoBytes
                    + Math.min(Run.sumBytes(undoRuns), Run.sumCoveredBytes(removedParent.undoRuns));
            undoRuns.addAll(removedParent.undoRuns);
        }
    }
}
