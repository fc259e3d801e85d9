package dev.custody.cli.commands;

import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "restart", description = "Stop a managed server cleanly, and start it under its current definition.")
final class ServerRestartCommand extends ServerChangeCommand {
    @Option(names = "--to-host", paramLabel = "NODE", description = "Start it on this node. Default: its host.")
    private @Nullable String hostName;

    /** The name of a host identifies its region. */
    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        ApiClient region = super.selectRegion(cluster);
        if (hostName == null) {
            server.checkOnlySide(cluster, region);
        }
        return region;
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        if (!changeOptions.dryRun && !changeOptions.confirmed) {
            ServerStatus server =
                    sendChange(client, ServerAction.RESTART, hostName, true).server();
            askForConfirmation("Stop server %s/%s on %s, and start it again?"
                    .formatted(server.group(), server.name(), server.host()));
        }
        return runChange(client, ServerAction.RESTART, hostName);
    }
}
