package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.LogPosition;
import dev.custody.storage.Changes;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyBasis.LayerOrigin;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.Memtable;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tracks one replica's {@link Changes}. The memtables have those since the last checkpoint, so a write costs nothing. */
final class ChangeTracker implements Changes {
    private static final int MAX_PIN_COUNT = 8;

    /** Bounds the lineage in the manifest, beyond one chain for each layer of the tree. */
    private static final int MAX_CHAIN_COUNT = 8192;

    private final DiskGroupStore group;
    private final LayerTree tree;
    private final List<LogPosition> termEnds = new ArrayList<>();
    private final List<Long> pinnedIndexes = new ArrayList<>();
    private List<ChangeHistory.Interval> intervals = List.of();
    private LayerLineage lineage;
    private long startIndex;

    /** Without {@code history}, tracking starts at the applied index. */
    ChangeTracker(DiskGroupStore group, @Nullable ChangeHistory history) {
        this.group = group;
        tree = group.getTree();
        if (history == null) {
            startIndex = group.getAppliedIndex();
            lineage = LayerLineage.create(tree.listLinks());
            termEnds.add(group.getAppliedPosition());
        } else {
            startIndex = history.startIndex();
            lineage = history.lineage();
            intervals = history.intervals();
            termEnds.addAll(history.termEnds());
            pinnedIndexes.addAll(history.pinnedIndexes());
        }
    }

    @Override
    public void pinAppliedIndex() {
        tree.freezeLayers();
        if (!pinnedIndexes.contains(group.getAppliedIndex())) {
            pinnedIndexes.add(group.getAppliedIndex());
        }
        if (pinnedIndexes.size() > MAX_PIN_COUNT) {
            // The first pin is that of the longest absence.
            pinnedIndexes.remove(1);
        }
    }

    @Override
    public List<LogPosition> listTermEnds() {
        LogPosition applied = group.getAppliedPosition();
        while (termEnds.getLast().index() < applied.index()) {
            long index = termEnds.getLast().term() == applied.term()
                    ? applied.index()
                    : termEnds.getLast().index() + 1;
            long term = group.getLog().getTerm(index);
            if (termEnds.getLast().term() == term) {
                termEnds.removeLast();
            }
            termEnds.add(new LogPosition(term, index));
        }
        return List.copyOf(termEnds);
    }

    @Override
    public boolean isTrackedSince(long index) {
        return index >= startIndex;
    }

    @Override
    public long estimateBytesSince(long index) {
        return BLOCK_BYTES
                * (streamIntervals(index)
                                .mapToLong(ChangeHistory.Interval::dataBlockCount)
                                .sum()
                        + streamMemtables(index)
                                .mapToLong(
                                        memtable -> memtable.estimateChanges().dataBlockCount())
                                .sum());
    }

    /** Called while the entry that creates the layer is applied. */
    void recordLayer(long layerId, long parentLayerId) {
        if (layerId > lineage.lastLayerId()) {
            lineage = lineage.addLayer(layerId, parentLayerId);
        } else {
            restartAt(group.getAppliedIndex() + 1);
        }
    }

    /** Lists sources that have a write at every address that an entry after {@code index} has written in a present layer. */
    List<BlockSource> listSourcesSince(long index) {
        return Stream.<BlockSource>concat(
                        streamIntervals(index).map(ChangeHistory.Interval::addresses), streamMemtables(index))
                .toList();
    }

    /** Returns each layer's origin in {@code basis}, or null unless that is a tracked state of this replica's own history. */
    @Nullable
    List<LayerOrigin> findOrigins(CopyBasis basis) {
        if (!isTrackedSince(basis.getOldestIndex()) || !Changes.containsPosition(listTermEnds(), basis.position())) {
            return null;
        }
        NavigableSet<Long> basisIds =
                new TreeSet<>(CopyBasis.mapOrigins(basis.layers()).keySet());
        List<LayerOrigin> origins = new ArrayList<>();
        for (LayerLink link : tree.listLinks()) {
            long originId = lineage.findOrigin(link.layerId(), basisIds);
            if (originId == Layers.EMPTY || (originId != link.layerId() && link.layerId() < basisIds.last())) {
                // The basis lacks a layer that existed at its position.
                return null;
            }
            origins.add(new LayerOrigin(link.layerId(), originId));
        }
        return origins;
    }

    /** Called during recovery. A file that is not among {@code fileNames} held no block, so only the history is lost. */
    void verifyFiles(Set<String> fileNames) {
        if (!fileNames.containsAll(listFiles())) {
            group.markDirty();
            restartAt(group.getAppliedIndex());
        }
    }

    List<String> listFiles() {
        return intervals.stream()
                .map(interval -> interval.addresses().fileName())
                .toList();
    }

    /** Precedes the checkpoint's discarding of log entries. Unless {@code isNeeded}, it ends the history and returns null. */
    @Nullable
    ChangeHistory captureHistory(boolean isNeeded) {
        if (!isNeeded
                || lineage.parentIds().size()
                        > MAX_CHAIN_COUNT + tree.listLinks().size()) {
            restartAt(group.getAppliedIndex());
            return null;
        }
        return new ChangeHistory(startIndex, listTermEnds(), lineage, List.copyOf(pinnedIndexes), intervals);
    }

    /** {@code written} has the addresses of the memtables that the checkpoint has just replaced. */
    void completeCheckpoint(@Nullable ChangeHistory written) {
        if (written != null) {
            startIndex = Math.max(startIndex, written.startIndex());
            intervals = written.intervals();
        }
    }

    @Override
    public void restartAt(long index) {
        startIndex = index;
        lineage = LayerLineage.create(tree.listLinks());
        intervals = List.of();
        pinnedIndexes.clear();
        termEnds.clear();
        termEnds.add(group.getAppliedPosition());
    }

    private Stream<ChangeHistory.Interval> streamIntervals(long index) {
        return intervals.stream().filter(interval -> interval.lastIndex() > index);
    }

    private Stream<Memtable> streamMemtables(long index) {
        return tree.listAllSources().stream()
                .filter(Memtable.class::isInstance)
                .map(Memtable.class::cast)
                .filter(memtable -> memtable.getLastWriteIndex() > index);
    }
}
