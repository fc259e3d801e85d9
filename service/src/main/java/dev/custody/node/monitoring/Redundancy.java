package dev.custody.node.monitoring;

import static java.util.stream.Collectors.toMap;

import dev.custody.api.model.MissingReplica;
import dev.custody.control.NodeStatus;
import dev.custody.control.ReplicaStatusCollector;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.Shards;
import dev.custody.replication.CopyReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Judges from this node's copy of the configuration store whether a group has all its copies. */
record Redundancy(NodeId localNode, Map<String, NodeStatus> nodesByName, Set<NodeId> silentBoots) {
    /** Equals the silence after which a primary removes a member. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private record ShardBoot(int shardIndex, NodeId boot) {}

    static Redundancy fromNodes(NodeId localNode, List<NodeStatus> nodes) {
        return new Redundancy(localNode, nodes.stream().collect(toMap(NodeStatus::name, node -> node)), Set.of());
    }

    /** Asks each member's shard about one of its groups, because a ZooKeeper session outlasts its process by seconds. */
    Redundancy probeMembers(List<Placement> placements, ReplicaStatusCollector surveyor) {
        Map<ShardBoot, CompletableFuture<Map<String, CopyReport>>> surveys = new HashMap<>();
        for (Placement placement : placements) {
            int shardIndex = Shards.getShardIndex(placement.groupId());
            placement.inSync().stream()
                    .filter(this::isCurrentMember)
                    .forEach(member -> surveys.computeIfAbsent(
                            new ShardBoot(shardIndex, member),
                            _ -> surveyor.surveyCopies(placement, List.of(member.name()))
                                    .completeOnTimeout(Map.of(), PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)));
        }
        Set<NodeId> silent = new HashSet<>();
        surveys.forEach((target, survey) -> {
            if (survey.join().values().stream().noneMatch(copy -> copy.node().equals(target.boot()))) {
                silent.add(target.boot());
            }
        });
        return new Redundancy(localNode, nodesByName, silent);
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

    /** After a quick restart, a placement may still name a node's previous boot. */
    private boolean isCurrentMember(NodeId member) {
        NodeStatus node = nodesByName.get(member.name());
        boolean isRunning = member.name().equals(localNode.name())
                ? member.equals(localNode) && (node == null || !node.hungDisk())
                : node != null && node.runsBoot(member);
        return isRunning && !silentBoots.contains(member);
    }
}
