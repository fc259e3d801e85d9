package dev.custody.node.monitoring;

import static java.util.stream.Collectors.toSet;

import dev.custody.api.model.MissingReplica;
import dev.custody.control.NodeStatus;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import java.util.List;
import java.util.Set;

/** Judges from this node's copy of the configuration store whether a group has all its copies. */
record Redundancy(NodeId localNode, Set<String> liveNodeNames) {
    static Redundancy fromNodes(NodeId localNode, List<NodeStatus> nodes) {
        return new Redundancy(
                localNode,
                nodes.stream().filter(NodeStatus::live).map(NodeStatus::name).collect(toSet()));
    }

    /** A replica that is being moved is not missing, because its old node stays in sync until the new one is. */
    boolean isMissingReplica(Placement placement) {
        return placement.inSync().stream().filter(this::isCurrentMember).count()
                < placement.replicas().size();
    }

    MissingReplica describeMissingReplica(Placement placement) {
        List<String> inSyncNames = placement.inSync().stream()
                .filter(this::isCurrentMember)
                .map(NodeId::name)
                .toList();
        return new MissingReplica(
                placement.groupName(),
                inSyncNames.size(),
                placement.replicas().stream()
                        .filter(name -> !inSyncNames.contains(name))
                        .toList(),
                List.of());
    }

    boolean involvesLocalNode(Placement placement) {
        return placement.replicas().contains(localNode.name())
                || placement.inSync().stream().anyMatch(member -> member.name().equals(localNode.name()));
    }

    /** After a quick restart, a placement may still name this node's previous boot. */
    private boolean isCurrentMember(NodeId member) {
        return member.name().equals(localNode.name())
                ? member.equals(localNode)
                : member.namesBoot() && liveNodeNames.contains(member.name());
    }
}
