package dev.custody.control;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The failure domains of a region's nodes. A node without a rack shares its domain with no other. */
public final class Racks {
    private final Map<String, String> racksByNode = new HashMap<>();

    public Racks(List<NodeStatus> nodes) {
        for (NodeStatus node : nodes) {
            if (node.rack() != null) {
                racksByNode.put(node.name(), node.rack());
            }
        }
    }

    /** Returns whether two of {@code replicas} are in one rack. */
    public boolean hasSharedRack(List<String> replicas) {
        return replicas.stream().anyMatch(name -> countNodesInSameRack(name, replicas) > 0);
    }

    /** Counts the nodes of {@code nodeNames}, other than {@code nodeName} itself, that are in its rack. */
    int countNodesInSameRack(String nodeName, Collection<String> nodeNames) {
        String rack = racksByNode.get(nodeName);
        return rack == null
                ? 0
                : (int) nodeNames.stream()
                        .filter(other -> !other.equals(nodeName) && rack.equals(racksByNode.get(other)))
                        .count();
    }
}
