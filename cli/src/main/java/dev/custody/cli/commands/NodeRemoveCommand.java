package dev.custody.cli.commands;

import dev.custody.api.model.NodeChangeView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "remove", description = "Forget a stopped node, and rebuild its replicas on other nodes.")
final class NodeRemoveCommand extends MaintenanceCommand {
    @Mixin
    private NodeReference node;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return node.locateRegion(cluster);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        NodeChangeView plan = client.removeNode(node.name, true);
        if (changeOptions.dryRun) {
            output.printResult(plan, () -> markDryRun(plan.message()));
            return ExitCode.DONE;
        }
        confirmChange(plan.message(), "Remove node %s?".formatted(node.name));
        output.printResult(client.removeNode(node.name, false), () -> "removed node " + node.name);
        return ExitCode.DONE;
    }
}
