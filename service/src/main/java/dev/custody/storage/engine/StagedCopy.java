package dev.custody.storage.engine;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Stored;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyBasis.LayerOrigin;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.LayerTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The durable part of an incomplete import. It shares no file with the replica.
 *
 * @param replicaIndex the applied index of the replica that {@code layers} extend, or 0 if they and {@code base} replace it
 */
record StagedCopy(
        @Stored("basis") CopyBasis basis,
        @Stored("replicaIndex") long replicaIndex,
        @Stored("base") Base base,
        @Stored("layers") List<LayerImage> layers) {
    List<String> listFiles() {
        List<String> fileNames = new ArrayList<>(base.listFiles());
        fileNames.addAll(BlockSource.listFiles(LayerImage.listAllRuns(layers)));
        return fileNames;
    }

    /**
     * Arranges the runs of an earlier tree as the tree {@code links}. The first descendant of each origin takes over its runs,
     * and those of the ancestors that have been merged into it.
     */
    static List<LayerImage> projectLayers(
            List<LayerImage> earlierLayers, List<LayerLink> links, List<LayerOrigin> origins) {
        Map<Long, Long> originIds = CopyBasis.mapOrigins(origins);
        var tree = new LayerTree(Base.EMPTY, earlierLayers);
        tree.retainLayers(Set.copyOf(originIds.values()));
        Map<Long, LayerImage> unclaimedLayers = new HashMap<>();
        tree.listImages().forEach(layer -> unclaimedLayers.put(layer.link().layerId(), layer));
        List<LayerImage> layers = new ArrayList<>();
        for (LayerLink link : links) {
            LayerImage origin = unclaimedLayers.remove(requireNonNull(originIds.get(link.layerId())));
            layers.add(
                    origin == null
                            ? new LayerImage(link, List.of())
                            : new LayerImage(link, origin.runs(), origin.undoRuns(), origin.obsoleteUndoBytes()));
        }
        if (!unclaimedLayers.isEmpty()) {
            throw new IllegalStateException(
                    "origins=%s omit the branch points layerIds=%s".formatted(origins, unclaimedLayers.keySet()));
        }
        return layers;
    }
}
