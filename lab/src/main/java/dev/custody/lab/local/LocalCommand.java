package dev.custody.lab.local;

import dev.custody.cli.Output;
import dev.custody.cli.Table;
import dev.custody.lab.link.LinkSettings;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody local}. */
@Command(
        name = "local",
        description = "Run both regions and an emulated link on this machine.",
        subcommands = {LocalLinkCommand.class, LocalNodeCommand.class, LocalWitnessCommand.class})
public final class LocalCommand {
    @Command(name = "up", description = "Create a cluster, or restart whatever is not running. Returns when ready.")
    void startCluster(
            @Mixin DirectoryOption directoryOption,
            @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes per region (default 3).") @Nullable
                    Integer nodeCount,
            @Option(names = "--tls", description = "Use TLS on every port, with a new CA.") boolean tls,
            @Option(names = "--witness", description = "Also run a witness, and give it to both regions.")
                    boolean witness,
            @Mixin LinkOptions linkOptions,
            @Mixin Output output)
            throws IOException {
        // Validates every option before anything starts.
        var options = new ClusterOptions(
                        Objects.requireNonNullElse(nodeCount, ClusterOptions.MIN_NODE_COUNT),
                        linkOptions.applyTo(LinkSettings.DEFAULT),
                        Map.of())
                .withMatchingNodeLinkRate()
                .withTls(tls);
        LocalCluster cluster;
        if (LocalCluster.isClusterDirectory(directoryOption.directory)) {
            cluster = directoryOption.openCluster();
            checkNodeCount(cluster, nodeCount);
            checkTls(cluster, tls);
            if (linkOptions.hasRate()) {
                NodeLinkRates.updateRates(cluster, _ -> options.nodeLinkBitsPerSecond());
            }
            cluster.startAllProcesses();
            cluster.updateLinkSettings(
                    linkOptions.applyTo(cluster.connectLink().getStatus().toSettings()));
        } else {
            try (PortBlock ports = PortBlock.reserveBlock()) {
                cluster = LocalCluster.create(directoryOption.directory, options, ports);
            }
        }
        if (witness) {
            cluster.getWitness().addWitness();
        }
        ClusterState state = cluster.readState();
        output.printResult(
                state,
                () -> formatNodes(state) + "\nThe cluster is ready. For --config or CUSTODY_CONFIG, use "
                        + cluster.getLayout().getClientConfigurationFile());
    }

    @Command(name = "down", description = "Stop the nodes, their managed servers and the link. The data stays.")
    void stopCluster(@Mixin DirectoryOption directoryOption, @Mixin Output output) throws IOException {
        LocalCluster cluster = directoryOption.openCluster();
        cluster.stopAllProcesses();
        output.printResult(
                cluster.readState(),
                () -> "The cluster is stopped. Its data stays in "
                        + cluster.getLayout().directory());
    }

    private static void checkNodeCount(LocalCluster cluster, @Nullable Integer nodeCount) {
        int actualNodeCount = cluster.listNodes(LocalCluster.NORTH).size();
        if (nodeCount != null && nodeCount != actualNodeCount) {
            throw new IllegalArgumentException("--nodes=%d, but the cluster in %s has %d nodes per region"
                    .formatted(nodeCount, cluster.getLayout().directory(), actualNodeCount));
        }
    }

    private static void checkTls(LocalCluster cluster, boolean tls) {
        if (tls && !cluster.readState().nodes().getFirst().apiUrl().getScheme().equals("https")) {
            throw new IllegalArgumentException("--tls, but the cluster in %s was created without it"
                    .formatted(cluster.getLayout().directory()));
        }
    }

    private static String formatNodes(ClusterState state) {
        Table table = new Table("NODE", "PID", "API", "NBD");
        state.nodes().forEach(node -> table.addRow(node.name(), node.pid(), node.apiUrl(), node.nbdUrl()));
        return table.formatRows();
    }
}
