package dev.custody.cli.deployment;

import static java.util.Objects.requireNonNullElse;

import dev.custody.cli.deployment.DeploymentFile.Node;
import dev.custody.control.ensemble.Ensemble;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.model.Addresses;
import dev.custody.node.NodeConfiguration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses a region's ZooKeeper members, and refuses to change them: members with different lists ignore each other.
 *
 * @param previousMembers those of the files that were last generated in {@code regionDirectory}; empty for a new region
 */
record EnsemblePlanner(DeploymentFile.Region region, List<ZooKeeperMember> previousMembers, Path regionDirectory) {
    private static final int FIRST_PORT = 7110;
    private static final int MIN_MEMBER_COUNT = 3;

    List<ZooKeeperMember> planMembers() {
        return selectNodes().stream()
                .map(node -> new ZooKeeperMember(
                        node.name(), node.host(), FIRST_PORT, FIRST_PORT + 1, FIRST_PORT + 2, FIRST_PORT + 3))
                .toList();
    }

    /** Takes the final {@code configuration}, because a node's settings can override its members. */
    void checkMembersUnchanged(NodeConfiguration configuration) {
        if (!previousMembers.isEmpty()
                && !Set.copyOf(previousMembers).equals(Set.copyOf(configuration.zookeeperMembers()))) {
            throw new IllegalArgumentException(
                    ("zookeeper_members cannot change from %s to %s; give a replacement machine the name and host of "
                                    + "the member that it replaces or, if the region holds no data, delete %s and generate again")
                            .formatted(
                                    formatMembers(previousMembers),
                                    formatMembers(configuration.zookeeperMembers()),
                                    regionDirectory));
        }
    }

    private List<Node> selectNodes() {
        if (region.zookeeperMembers() != null) {
            return region.zookeeperMembers().stream().map(region::getNode).toList();
        }
        List<Node> previousNodes = previousMembers.stream()
                .flatMap(member ->
                        region.nodes().stream().filter(node -> node.name().equals(member.name())))
                .toList();
        return !previousNodes.isEmpty() && previousNodes.size() == previousMembers.size()
                ? previousNodes
                : selectDefaultNodes();
    }

    /** Takes three members instead of five if only those survive the loss of any rack. */
    private List<Node> selectDefaultNodes() {
        List<Node> nodes = selectPreferredNodes();
        List<Node> firstNodes = nodes.subList(0, MIN_MEMBER_COUNT);
        return hasMajorityInOneRack(nodes) && !hasMajorityInOneRack(firstNodes) ? firstNodes : nodes;
    }

    private static boolean hasMajorityInOneRack(List<Node> members) {
        return members.stream().anyMatch(member -> countInSameRack(members, member) > members.size() / 2);
    }

    /** Prefers storage nodes, then the rack with the fewest members, then the order of the file. */
    private List<Node> selectPreferredNodes() {
        List<Node> candidates = new ArrayList<>(region.nodes());
        int storageNodeCount =
                (int) candidates.stream().filter(node -> !isGateway(node)).count();
        List<Node> selected = new ArrayList<>();
        Comparator<Node> byPreference = Comparator.comparing(EnsemblePlanner::isGateway)
                .thenComparingLong(node -> countInSameRack(selected, node));
        while (selected.size() < Ensemble.getDefaultMemberCount(storageNodeCount)) {
            Node node = Collections.min(candidates, byPreference.thenComparingInt(candidates::indexOf));
            candidates.remove(node);
            selected.add(node);
        }
        return selected;
    }

    private static boolean isGateway(Node node) {
        return requireNonNullElse(node.settings(), Map.<String, Object>of()).get("storage") instanceof Boolean storage
                && !storage;
    }

    private static long countInSameRack(List<Node> nodes, Node node) {
        String rack = node.rack();
        return rack == null
                ? 0
                : nodes.stream().filter(other -> rack.equals(other.rack())).count();
    }

    private static List<String> formatMembers(List<ZooKeeperMember> members) {
        return members.stream()
                .map(member -> member.name() + " at " + Addresses.formatAddress(member.host(), member.clientPort()))
                .toList();
    }
}
