package dev.custody.lab.local;

import dev.custody.lab.link.LinkSettings;
import dev.custody.node.NodeConfiguration;
import java.util.List;
import java.util.Map;

/**
 * The shape of a new local cluster.
 *
 * @param nodeCount nodes per region
 * @param nodeLinkBitsPerSecond the nodes' {@code link_rate}; they have to find the rate of a slower {@code link}
 * @param extraDrivers server drivers for every node, in addition to {@link #ORDER_ENTRY_DRIVER}
 * @param nodeJvmOptions further options for every node's JVM, each without whitespace
 */
public record ClusterOptions(
        int nodeCount,
        LinkSettings link,
        long nodeLinkBitsPerSecond,
        Map<String, NodeConfiguration.Driver> extraDrivers,
        List<String> nodeJvmOptions,
        boolean tls) {
    public static final String ORDER_ENTRY_DRIVER = "order-entry";
    public static final int MIN_NODE_COUNT = 3;

    /** The ports of both regions must fit in one {@link PortBlock}. */
    private static final int MAX_NODE_COUNT = 20;

    public static final ClusterOptions DEFAULT = new ClusterOptions(MIN_NODE_COUNT, LinkSettings.DEFAULT, Map.of());

    public ClusterOptions {
        if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException(
                    "nodes=%d must be between %d and %d".formatted(nodeCount, MIN_NODE_COUNT, MAX_NODE_COUNT));
        }
    }

    public ClusterOptions(int nodeCount, LinkSettings link, Map<String, NodeConfiguration.Driver> extraDrivers) {
        this(nodeCount, link, LinkSettings.DEFAULT.rateBitsPerSecond(), extraDrivers, List.of(), false);
    }

    public ClusterOptions withExtraDrivers(Map<String, NodeConfiguration.Driver> newDrivers) {
        return new ClusterOptions(nodeCount, link, nodeLinkBitsPerSecond, newDrivers, nodeJvmOptions, tls);
    }

    public ClusterOptions withNodeJvmOptions(List<String> newOptions) {
        return new ClusterOptions(nodeCount, link, nodeLinkBitsPerSecond, extraDrivers, newOptions, tls);
    }

    /** Returns these options with nodes that are configured for the rate of {@link #link}. */
    public ClusterOptions withMatchingNodeLinkRate() {
        return new ClusterOptions(nodeCount, link, link.rateBitsPerSecond(), extraDrivers, nodeJvmOptions, tls);
    }

    public ClusterOptions withTls(boolean newTls) {
        return new ClusterOptions(nodeCount, link, nodeLinkBitsPerSecond, extraDrivers, nodeJvmOptions, newTls);
    }
}
