package dev.custody.storage.engine;

import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/**
 * The ancestry of all layers since one tree, merged ones included. Layer IDs ascend, and most layers are children of the
 * previous one, so only the others are stored.
 *
 * @param parentIds the parent of the first layer of each chain of consecutively created layers
 */
record LayerLineage(
        @Stored("parentIds") NavigableMap<Long, Long> parentIds,
        @Stored("lastLayerId") long lastLayerId) {
    static LayerLineage create(List<LayerLink> links) {
        NavigableMap<Long, Long> parentIds = new TreeMap<>();
        links.forEach(link -> parentIds.put(link.layerId(), link.parentLayerId()));
        return new LayerLineage(parentIds, parentIds.lastKey());
    }

    /** {@code layerId} is above {@link #lastLayerId}. */
    LayerLineage addLayer(long layerId, long parentLayerId) {
        if (parentLayerId == lastLayerId) {
            return new LayerLineage(parentIds, layerId);
        }
        NavigableMap<Long, Long> extendedIds = new TreeMap<>(parentIds);
        extendedIds.put(layerId, parentLayerId);
        return new LayerLineage(extendedIds, layerId);
    }

    /** Returns the layer or its nearest ancestor among {@code candidateIds}, or {@link Layers#EMPTY}. */
    long findOrigin(long layerId, NavigableSet<Long> candidateIds) {
        long ancestorId = layerId;
        for (Map.Entry<Long, Long> chain = parentIds.floorEntry(ancestorId);
                chain != null;
                chain = parentIds.floorEntry(ancestorId)) {
            Long candidateId = candidateIds.floor(ancestorId);
            if (candidateId != null && candidateId >= chain.getKey()) {
                return candidateId;
            }
            ancestorId = chain.getValue();
        }
        return Layers.EMPTY;
    }
}
