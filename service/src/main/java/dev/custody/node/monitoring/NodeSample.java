package dev.custody.node.monitoring;

import dev.custody.control.NodeStatus;
import dev.custody.control.Racks;
import dev.custody.control.Region;
import dev.custody.group.GroupClient;
import dev.custody.group.GroupReply.Status;
import dev.custody.group.GroupRequest;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * What one scrape reports.
 *
 * @param placements those of all the region's groups
 * @param statuses those of the groups that this node leads, and that answered
 */
record NodeSample(NodeId localNode, List<NodeStatus> nodes, List<Placement> placements, List<Status> statuses) {
    /** Well below Prometheus's default scrape timeout of 10 s. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    static NodeSample createEmpty(NodeId localNode) {
        return new NodeSample(localNode, List.of(), List.of(), List.of());
    }

    static NodeSample collectSample(NodeId localNode, Region region, GroupClient groupClient) {
        List<Placement> placements = region.listPlacements();
        List<CompletableFuture<Status>> calls = placements.stream()
                .filter(placement -> localNode.equals(placement.primary()))
                .map(placement ->
                        groupClient.call(placement.groupId(), new GroupRequest.GetQuickStatus(), STATUS_TIMEOUT))
                .toList();
        List<Status> statuses = calls.stream()
                .map(call -> call.exceptionally(_ -> null).join())
                .filter(Objects::nonNull)
                .toList();
        return new NodeSample(localNode, region.listNodes(), placements, statuses);
    }

    long countGroups(Predicate<Status> condition) {
        return statuses.stream().filter(condition).count();
    }

    double sumOverGroups(ToDoubleFunction<Status> value) {
        return statuses.stream().mapToDouble(value).sum();
    }

    double findMaxOverGroups(ToDoubleFunction<Status> value) {
        return statuses.stream().mapToDouble(value).max().orElse(0);
    }

    long countNodes(boolean live) {
        return nodes.stream().filter(node -> node.live() == live).count();
    }

    long countGroupsMissingReplica() {
        return placements.stream()
                .filter(Redundancy.fromNodes(localNode, nodes)::isMissingReplica)
                .count();
    }

    long countGroupsSharingRack() {
        var racks = new Racks(nodes);
        return placements.stream()
                .map(Placement::replicas)
                .filter(racks::hasSharedRack)
                .count();
    }
}
