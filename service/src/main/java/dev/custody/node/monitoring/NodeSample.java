package dev.custody.node.monitoring;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.NodeState;
import dev.custody.control.NodeStatus;
import dev.custody.control.Racks;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryPointStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * What one scrape reports.
 *
 * @param placements those of all the region's groups
 * @param statuses those of the groups that this node leads, and that answered
 */
record NodeSample(
        NodeId localNode,
        EnsembleHealth ensemble,
        List<NodeStatus> nodes,
        List<Placement> placements,
        List<Status> statuses) {
    /** Well below Prometheus's default scrape timeout of 10 s. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    static NodeSample createEmpty(NodeId localNode, EnsembleHealth ensemble) {
        return new NodeSample(localNode, ensemble, List.of(), List.of(), List.of());
    }

    static NodeSample collectSample(NodeId localNode, EnsembleHealth ensemble, Region region, GroupClient groupClient) {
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
        return new NodeSample(localNode, ensemble, region.listNodes(), placements, statuses);
    }

    /** Omits drills, which are never mirrored, and deleted groups, as {@code group list} does. */
    private Stream<Status> streamMirroredGroups() {
        return statuses.stream().filter(status -> !Names.isDrillName(status.name()) && !isDeleted(status));
    }

    /** Every placement has exactly one label, so the counts add up to the region's groups whose primary answers. */
    long countGroupsByStateLabel(String stateLabel) {
        return statuses.stream()
                .map(NodeSample::getStateLabel)
                .filter(stateLabel::equals)
                .count();
    }

    private static String getStateLabel(Status status) {
        if (Names.isDrillName(status.name())) {
            return status.state() == CustodyState.ACTIVE && !status.deleted() ? "drill" : "deleted";
        }
        return isDeleted(status) ? "deleted" : status.state().name().toLowerCase(Locale.ROOT);
    }

    /** A deleted group counts while it is flagged, because its split has yet to be resolved. A name that only a standby has announced does not. */
    private static boolean isDeleted(Status status) {
        boolean isUnfilledReplacement =
                status.epoch() == 0 && status.peer() != null && status.peer().state() == CustodyState.STANDBY;
        return isUnfilledReplacement || (status.deleted() && !status.splitBrainRisk());
    }

    /** A deleted group's points can be all that remains of it, so their thinning counts too. */
    long countGroupsByPointCondition(RecoveryPointStatus.Condition condition) {
        return (condition == RecoveryPointStatus.Condition.THINNED ? statuses.stream() : streamMirroredGroups())
                .filter(status -> status.recoveryPoints() != null
                        && status.recoveryPoints().condition() == condition)
                .count();
    }

    long countGroups(Predicate<Status> condition) {
        return streamMirroredGroups().filter(condition).count();
    }

    double sumOverGroups(ToDoubleFunction<Status> value) {
        return streamMirroredGroups().mapToDouble(value).sum();
    }

    double findMaxOverGroups(ToDoubleFunction<Status> value) {
        return streamMirroredGroups().mapToDouble(value).max().orElse(0);
    }

    long countNodes(NodeState state) {
        return nodes.stream()
                .filter(node -> ensemble.resolveNodeState(node.name(), node.live(), localNode.name()) == state)
                .count();
    }

    boolean hasLocalFailingDisk() {
        return nodes.stream().anyMatch(node -> node.failingDisk() && node.name().equals(localNode.name()));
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
