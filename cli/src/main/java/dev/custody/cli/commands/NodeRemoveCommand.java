package dev.custody.cli.commands;

import dev.custody.api.model.NodeChangeView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "remove", description = "Forget a stopped node, and rebuild its replicas on other nodes.")
final class NodeRemoveCommand extends MaintenanceCommand {
    @Mixin
    private NodeReference node;

    @Option(
            names = "--force",
            description =
                    "Remove a ZooKeeper member even if one more failure then ends the quorum, or a node with kept copies.")
    private boolean force;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return node.locateRegion(cluster);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        NodeChangeView plan = client.removeNode(node.name, force, true);
        if (changeOptions.dryRun) {
            output.printResult(plan, () -> markDryRun(plan.message()));
            return ExitCode.DONE;
        }
        confirmChange(plan.message(), "Remove node %s?".formatted(node.name));
        output.printResult(client.removeNode(node.name, force, false), () -> "removed node " + node.name);
        return ExitCode.DONE;
    }
}
