package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;
import static java.util.Objects.requireNonNull;

import dev.custody.model.LogPosition;
import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the receiver of a copy already holds: its outdated replica, or the durable part of an interrupted copy.
 *
 * @param position the applied entry at which the group had exactly {@code layers}
 * @param layers each with its origin in the receiver's first tree, which is at least as old as every range
 * @param ranges consecutive from address 0, with descending indexes. Nothing is held above the last
 * @param stagedBytes the block data that interrupted copies have stored
 * @param damagedRanges sorted ranges in which the receiver's replica holds nothing, although interrupted copies may
 */
public record CopyBasis(
        @Wire(1) @Stored("position") LogPosition position,
        @Wire(2) @Stored("layers") List<LayerOrigin> layers,
        @Wire(3) @Stored("ranges") List<HeldRange> ranges,
        @Wire(4) @Stored("stagedBytes") long stagedBytes,
        @Wire(5) @Stored("damagedRanges") List<AddressRange> damagedRanges) {
    /** The origin is the layer itself or its nearest ancestor, among the layers of an earlier tree. */
    public record LayerOrigin(
            @Wire(1) @Stored("layerId") long layerId,
            @Wire(2) @Stored("originLayerId") long originLayerId) {}

    /** Up to {@code endAddress}, every layer has the writes of all entries up to {@code appliedIndex}. */
    public record HeldRange(
            @Wire(1) @Stored("endAddress") long endAddress,
            @Wire(2) @Stored("appliedIndex") long appliedIndex) {}

    public long getOldestIndex() {
        return ranges.getLast().appliedIndex();
    }

    public long getEndAddress() {
        return ranges.getLast().endAddress();
    }

    public boolean coversAllAddresses() {
        return getEndAddress() == END_ADDRESS;
    }

    /** Replaces each origin, which is one of {@link #layers}, with the origin of that layer. */
    public List<LayerOrigin> resolveOrigins(List<LayerOrigin> laterLayers) {
        Map<Long, Long> originIds = mapOrigins(layers);
        return laterLayers.stream()
                .map(layer -> new LayerOrigin(layer.layerId(), requireNonNull(originIds.get(layer.originLayerId()))))
                .toList();
    }

    public static Map<Long, Long> mapOrigins(List<LayerOrigin> layers) {
        return layers.stream().collect(Collectors.toMap(LayerOrigin::layerId, LayerOrigin::originLayerId));
    }

    /** Makes each layer its own origin. */
    public static List<LayerOrigin> listInitialOrigins(List<ReplicaHeader.LayerLink> links) {
        return links.stream()
                .map(link -> new LayerOrigin(link.layerId(), link.layerId()))
                .toList();
    }
}
