package dev.custody.lab.check.faults;

import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Drops the large packets to nodes' ports, as a switch port without jumbo frames does. Clients are not affected. */
final class MtuMismatch {
    private static final int MTU_BYTES = 1500;
    private static final String TABLE = "inet custody_mtu";

    private MtuMismatch() {}

    static void dropLargePackets(LocalCluster cluster, List<LocalNode> nodes, Duration duration) throws IOException {
        NetworkPartition.checkNamespace();
        String ports = nodes.stream()
                .flatMap(node -> LocalCluster.REGIONS.stream()
                        .flatMap(region -> NetworkPartition.listPorts(cluster, region, node).stream()))
                .map(String::valueOf)
                .collect(Collectors.joining(", "));
        Commands.runCommand(
                "nft",
                "table %s { chain input { type filter hook input priority 0; tcp dport { %s } meta length > %d drop; }; }"
                        .formatted(TABLE, ports, MTU_BYTES));
        try {
            Polling.sleepFor(duration);
        } finally {
            Commands.runCommand("nft", "delete table " + TABLE);
        }
    }
}
