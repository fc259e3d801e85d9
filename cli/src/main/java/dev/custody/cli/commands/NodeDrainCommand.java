package dev.custody.cli.commands;

import dev.custody.api.model.NodeChangeView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.ServerAction;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "drain", description = "Move a node's replicas to other nodes, and place no new ones on it.")
final class NodeDrainCommand extends MaintenanceCommand {
    @Mixin
    private NodeReference node;

    @Option(names = "--cancel", description = "Let the node hold replicas again.")
    private boolean cancel;

    @Option(
            names = "--servers",
            description = "Also move its managed servers: running virtual machines live, and others by a restart.")
    private boolean movesServers;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return node.locateRegion(cluster);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        if (movesServers && (cancel || changeOptions.noWait)) {
            throw new CommandException(ExitCode.USAGE, "--servers cannot be combined with --cancel or --no-wait");
        }
        var serverDrain = new ServerDrain(client, node.name, changeOptions.getRequestId());
        List<ServerDrain.Move> moves = movesServers ? serverDrain.planMoves() : List.of();
        moves.forEach(move -> output.printProgress(markDryRun(move.formatText())));
        if (!changeOptions.dryRun
                && !changeOptions.confirmed
                && moves.stream().anyMatch(move -> move.action() == ServerAction.RESTART)) {
            askForConfirmation("Restart the servers that cannot be migrated?");
        }
        NodeChangeView accepted = client.setDraining(node.name, !cancel, changeOptions.dryRun);
        // A repeated request gets its first response, although the drain may have been cancelled since.
        if (!changeOptions.dryRun
                && !moves.isEmpty()
                && client.setDraining(node.name, true, true).draining()) {
            serverDrain.runMoves(moves, output::printProgress);
        }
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
