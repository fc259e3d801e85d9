package dev.custody.cli.deployment;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@code custody deployment generate}, whose keys are these components in snake_case.
 *
 * @param settings keys of the node configuration, for all nodes
 */
public record DeploymentFile(
        @Nullable Map<String, Object> settings,
        Map<String, Region> regions,
        @Nullable Witness witness) {
    private static final int MIN_NODE_COUNT = 3;

    public DeploymentFile {
        if (regions.size() != 2) {
            throw new IllegalArgumentException("regions has %d entries; expected exactly 2".formatted(regions.size()));
        }
        regions.keySet().forEach(name -> Names.checkName("region", name));
    }

    /** The machine at a third site. */
    public record Witness(String host, @Nullable Integer port) {}

    /** {@code zookeeperMembers} names the nodes that embed a member; if null, {@link EnsemblePlanner} does. */
    public record Region(@Nullable List<String> zookeeperMembers, List<Node> nodes) {
        public Region {
            if (nodes.size() < MIN_NODE_COUNT) {
                throw new IllegalArgumentException(
                        "nodes has %d entries; expected at least %d".formatted(nodes.size(), MIN_NODE_COUNT));
            }
            Set<String> names = new HashSet<>();
            for (Node node : nodes) {
                if (!names.add(node.name())) {
                    throw new IllegalArgumentException("node %s is listed twice".formatted(node.name()));
                }
            }
            for (String member : requireNonNullElse(zookeeperMembers, List.<String>of())) {
                if (!names.contains(member)) {
                    throw new IllegalArgumentException(
                            "zookeeper_members names %s, which is not in nodes".formatted(member));
                }
            }
        }

        Node getNode(String name) {
            return nodes.stream()
                    .filter(node -> node.name().equals(name))
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** {@code settings} take precedence over those for all nodes. */
    public record Node(
            String name,
            String host,
            @Nullable String rack,
            @Nullable Map<String, Object> settings) {
        public Node {
            Names.checkName("node", name);
        }
    }
}
