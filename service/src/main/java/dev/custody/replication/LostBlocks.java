package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The damaged blocks that no other replica could supply either. A rebuild would not restore them, so reads of them fail
 * at once and copies carry them as they are. After a restart they are found again.
 */
final class LostBlocks {
    private static final int MAX_BLOCK_COUNT = 65_536;

    /** A comparison, a copy, a delta and the scrub may each read one block through another layer. */
    private static final int MAX_LAYER_COUNT = 8;

    /** {@code unreadPeerNames} are the refusing peers whose read had failed. */
    private record Loss(long layerId, Set<NodeId> refusingPeers, Set<String> unreadPeerNames, boolean isUnreadLocally) {
        boolean isUnreadOnPeer() {
            return !unreadPeerNames.isEmpty();
        }
    }

    /** No list is empty. */
    private final NavigableMap<Long, List<Loss>> lossesByAddress = new TreeMap<>();

    /** Returns false if there is no room for the block. */
    boolean addFirstBlock(
            DamagedBlocks range, Set<NodeId> refusingPeers, Set<String> unreadPeerNames, boolean isUnreadLocally) {
        if (lossesByAddress.size() == MAX_BLOCK_COUNT && !containsAddress(range.startAddress())) {
            return false;
        }
        List<Loss> losses = lossesByAddress.computeIfAbsent(range.startAddress(), _ -> new ArrayList<>());
        // An outdated answer for another layer must not keep the block from counting as lost.
        losses.removeIf(
                loss -> loss.layerId() == range.layerId() || (loss.isUnreadOnPeer() && unreadPeerNames.isEmpty()));
        if (losses.size() == MAX_LAYER_COUNT) {
            losses.removeFirst();
        }
        losses.add(
                new Loss(range.layerId(), new HashSet<>(refusingPeers), Set.copyOf(unreadPeerNames), isUnreadLocally));
        return true;
    }

    /**
     * Returns whether all of {@code peers} have refused the block. Another layer may read another block at the same
     * address, which may be repairable.
     */
    boolean containsFirstBlock(DamagedBlocks range, List<NodeId> peers) {
        return lossesByAddress.getOrDefault(range.startAddress(), List.of()).stream()
                .anyMatch(loss -> loss.layerId() == range.layerId()
                        && loss.refusingPeers().containsAll(peers));
    }

    /** Returns whether a peer refused the block only because its read failed. It ignores the layer. */
    boolean isUnreadOnPeer(long address) {
        return lossesByAddress.getOrDefault(address, List.of()).stream().anyMatch(Loss::isUnreadOnPeer);
    }

    /** Returns whether the last read of a lost block failed on that node, which may therefore have the only intact copy. */
    boolean hasUnreadBlock(String nodeName, boolean isLocalNode) {
        return lossesByAddress.values().stream()
                .map(List::getLast)
                .anyMatch(loss -> isLocalNode
                        ? loss.isUnreadLocally()
                        : loss.unreadPeerNames().contains(nodeName));
    }

    /** Ignores the layer, which may have been merged into another since. */
    boolean containsAddress(long address) {
        return lossesByAddress.containsKey(address);
    }

    boolean isEmpty() {
        return lossesByAddress.isEmpty();
    }

    List<AddressRange> listRanges() {
        return AddressRange.mergeRanges(
                lossesByAddress.keySet().stream()
                        .map(address -> new AddressRange(address, address + 1))
                        .toList(),
                List.of());
    }

    /** Called when {@code peer} has installed an image. It refused every request meanwhile, and may have kept its own blocks. */
    void removeRefusals(NodeId peer) {
        lossesByAddress
                .values()
                .forEach(losses -> losses.forEach(loss -> loss.refusingPeers().remove(peer)));
    }

    /** Lists the blocks that one of {@code peers} may supply, because it has not refused them, or a peer's read had failed. */
    List<AddressRange> listDoubtfulBlocks(List<NodeId> peers, int maxBlockCount) {
        return lossesByAddress.entrySet().stream()
                .filter(entry -> entry.getValue().stream()
                        .allMatch(loss ->
                                loss.isUnreadOnPeer() || !loss.refusingPeers().containsAll(peers)))
                .limit(maxBlockCount)
                .map(entry -> new AddressRange(entry.getKey(), entry.getKey() + 1))
                .toList();
    }

    void removeAddresses(AddressRange range) {
        lossesByAddress.subMap(range.startAddress(), range.endAddress()).clear();
    }

    /** Also removes the losses of layers that {@code isCurrentLayer} rejects, which may be of the same blocks. */
    void removeRange(DamagedBlocks range, LongPredicate isCurrentLayer) {
        Collection<List<Loss>> lossesInRange =
                lossesByAddress.subMap(range.startAddress(), range.endAddress()).values();
        lossesInRange.forEach(losses ->
                losses.removeIf(loss -> loss.layerId() == range.layerId() || !isCurrentLayer.test(loss.layerId())));
        lossesInRange.removeIf(List::isEmpty);
    }
}
