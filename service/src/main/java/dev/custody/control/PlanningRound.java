package dev.custody.control;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.WaitingCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** The changes of one round of the controller, at most one for each group, and the loads that result from them. */
final class PlanningRound {
    /**
     * @param overdueNodes the registered nodes that have been absent for longer than the repair delay, and are not in maintenance
     * @param waitingCopies the reports of the groups' primaries
     * @param unaccountedBytesByNode the estimates of {@link UnaccountedBytesMeter}
     * @param isGrowing see {@link GrowthMeter}
     */
    record Input(
            List<NodeStatus> nodes,
            Set<String> overdueNodes,
            List<Placement> placements,
            List<StorageReport> reports,
            List<WaitingCopy> waitingCopies,
            Map<String, UnaccountedBytesMeter.Result> unaccountedBytesByNode,
            boolean isGrowing) {}

    private final Set<String> overdueNodes;
    private final CopyTable copies;
    private final LoadTable loads;
    private final List<Placement> placements;
    private final Map<UUID, Placement> changes = new LinkedHashMap<>();

    PlanningRound(Input input) {
        overdueNodes = input.overdueNodes();
        copies = new CopyTable(input.placements(), input.reports(), input.waitingCopies());
        loads = LoadTable.createForMoves(input.nodes(), input.placements(), copies, input.unaccountedBytesByNode());
        // The largest groups choose first, and the small ones then level the loads.
        placements = input.placements().stream()
                .sorted(Comparator.comparingLong(copies::getGroupBytes).reversed())
                .toList();
    }

    CopyTable getCopies() {
        return copies;
    }

    LoadTable getLoads() {
        return loads;
    }

    List<Placement> listChanges() {
        return List.copyOf(changes.values());
    }

    List<Placement> listUnchanged() {
        return placements.stream().filter(placement -> !isChanged(placement)).toList();
    }

    boolean isChanged(Placement placement) {
        return changes.containsKey(placement.groupId());
    }

    /** A rule returns its argument to leave a placement unchanged. */
    void applyRule(UnaryOperator<Placement> rule) {
        listUnchanged().forEach(placement -> recordChange(placement, rule.apply(placement)));
    }

    void recordChange(Placement placement, Placement result) {
        if (!result.equals(placement)) {
            loads.countPlacement(placement, -1);
            loads.countPlacement(result, 1);
            changes.put(result.groupId(), result);
        }
    }

    Placement substituteNode(Placement placement, String source, String target) {
        List<String> replicas = new ArrayList<>(placement.replicas());
        Collections.replaceAll(replicas, source, target);
        boolean wasPreferredPrimary = placement.replicas().getFirst().equals(source);
        return placement.withReplicas(
                placement.homeNode(), wasPreferredPrimary ? loads.orderByPrimaryLoad(replicas) : List.copyOf(replicas));
    }

    /** Returns a negative number if {@code target} would share its rack with fewer replicas than {@code source} does. */
    int compareRackSharing(Placement placement, String source, NodeStatus target) {
        List<String> keptReplicas = listKeptReplicas(placement, source);
        return loads.getRacks().countNodesInSameRack(target.name(), keptReplicas)
                - loads.getRacks().countNodesInSameRack(source, keptReplicas);
    }

    /** Lists the replicas other than {@code source} that are neither lost nor draining. */
    List<String> listKeptReplicas(Placement placement, String source) {
        return placement.replicas().stream()
                .filter(name -> !name.equals(source) && !isLost(name) && loads.testNode(name, LoadTable::isCandidate))
                .toList();
    }

    boolean isLive(String nodeName) {
        return loads.testNode(nodeName, NodeStatus::live);
    }

    boolean isRunning(NodeId member) {
        return loads.testNode(member.name(), node -> node.runsBoot(member));
    }

    /** Returns whether the node is overdue or has been removed. */
    boolean isLost(String nodeName) {
        return !loads.testNode(nodeName, node -> !overdueNodes.contains(node.name()));
    }

    /** Returns whether exactly the group's replicas are in sync, and all are live. */
    boolean isIdle(Placement placement) {
        return placement.inSync().size() == placement.replicas().size()
                && placement.replicas().stream().allMatch(placement::hasMember)
                && placement.inSync().stream().allMatch(this::isRunning);
    }
}
