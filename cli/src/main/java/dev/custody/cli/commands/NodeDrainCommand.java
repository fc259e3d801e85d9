package dev.custody.cli.commands;

import dev.custody.api.model.NodeChangeView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "drain", description = "Move a node's replicas to other nodes, and place no new ones on it.")
final class NodeDrainCommand extends MaintenanceCommand {
    @Mixin
    private NodeReference node;

    @Option(names = "--cancel", description = "Let the node hold replicas again.")
    private boolean cancel;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return node.locateRegion(cluster);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        NodeChangeView accepted = client.setDraining(node.name, !cancel, changeOptions.dryRun);
        if (cancel || changeOptions.dryRun || changeOptions.noWait) {
            output.printResult(accepted, () -> markDryRun(accepted.message()));
            return ExitCode.DONE;
        }
        client.awaitDrained(node.name, new ProgressPrinter(output)::printProgress);
        NodeChangeView drained = new NodeChangeView(
                false, node.name, true, 0, "node %s holds no replica, and can be stopped".formatted(node.name));
        output.printResult(drained, drained::message);
        return ExitCode.DONE;
    }
}
