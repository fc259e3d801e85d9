package dev.custody.lab.local;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.config.YamlFiles;
import dev.custody.model.Units;
import dev.custody.node.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;

/** The {@code link_rate} in the configuration files of a local cluster's nodes, which running nodes reload. */
final class NodeLinkRates {
    private NodeLinkRates() {}

    /** The emulated link can be slower than the lowest {@code link_rate}. */
    static String formatRate(long bitsPerSecond) {
        return Math.max(bitsPerSecond, NodeConfiguration.MIN_LINK_BITS_PER_SECOND) + "bit";
    }

    /** {@code computeRate} maps a node's rate to its new one, in bits per second. */
    static void updateRates(LocalCluster cluster, LongUnaryOperator computeRate) throws IOException {
        for (LocalNode node : cluster.readState().nodes()) {
            Path file = cluster.getLayout().getConfigurationFile(node.name());
            long bitsPerSecond =
                    Units.parseBitsPerSecond(NodeConfiguration.load(file).linkRate());
            long newBitsPerSecond = computeRate.applyAsLong(bitsPerSecond);
            if (newBitsPerSecond != bitsPerSecond) {
                YamlFiles.write(
                        file, YamlFiles.read(file, ObjectNode.class).put("link_rate", formatRate(newBitsPerSecond)));
            }
        }
    }
}
