package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/** Streams the merged content of each layer, the root with its base, from sources frozen at one applied index. */
final class DiskReplicaExport implements ReplicaExport {
    private record LayerScan(long layerId, MergeScan scan) {}

    private final StorageContext context;
    private final DiskGroupStore group;
    private final ReplicaHeader header;
    private final FileRegistry.Hold hold;
    private final Queue<LayerScan> remainingLayers = new ArrayDeque<>();
    private LongPredicate isLostAddress = _ -> false;
    private long sequenceNumber;

    DiskReplicaExport(StorageContext context, DiskGroupStore group, ReplicaHeader header) {
        this.context = context;
        this.group = group;
        this.header = header;
        LayerTree tree = group.getTree();
        hold = context.files().holdFiles(tree.listFiles());
        for (LayerTree.FrozenLayer layer : tree.freezeLayers()) {
            List<BlockSource> sources =
                    tree.listSources(layer.link().parentLayerId(), layer.link().layerId());
            remainingLayers.add(new LayerScan(layer.link().layerId(), new MergeScan(context, sources, 0, END_ADDRESS)));
        }
    }

    @Override
    public ReplicaHeader getHeader() {
        return header;
    }

    @Override
    public void setLostAddresses(LongPredicate newPredicate) {
        isLostAddress = newPredicate;
    }

    @Override
    public ReplicaChunk readChunk(int maxBlockCount) {
        LayerScan layer = remainingLayers.peek();
        if (layer == null) {
            throw new IllegalStateException(
                    "groupId=%s: the export is complete or closed".formatted(group.getGroupId()));
        }
        BlockReader.Result result;
        try {
            result = new BlockReader(context)
                    .readExceptLost(layer.scan().advance(maxBlockCount, maxBlockCount), layer.layerId(), isLostAddress);
        } catch (CorruptDataException damage) {
            // The scan has passed the damaged blocks, so continuing would give a copy without them.
            close();
            group.reportDamage(damage);
            throw damage;
        }
        if (layer.scan().isFinished()) {
            remainingLayers.remove();
        }
        return new ReplicaChunk(
                sequenceNumber++,
                layer.layerId(),
                result.blocks(),
                !result.damagedBlocks().isEmpty(),
                remainingLayers.isEmpty());
    }

    @Override
    public void close() {
        remainingLayers.clear();
        hold.releaseAll();
        group.removeExport(this);
    }
}
