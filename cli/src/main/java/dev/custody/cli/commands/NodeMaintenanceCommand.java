package dev.custody.cli.commands;

import static dev.custody.api.model.NodeChangeView.MAX_MAINTENANCE_DURATION;

import dev.custody.api.model.NodeChangeView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "maintenance", description = "Let a node be down for a time without rebuilding its replicas elsewhere.")
final class NodeMaintenanceCommand extends MaintenanceCommand {
    @Mixin
    private NodeReference node;

    @Option(names = "--for", paramLabel = "DURATION", description = "How long from now, such as 2h; at most 168h.")
    private @Nullable Duration duration;

    @Option(names = "--cancel", description = "End the maintenance now.")
    private boolean cancel;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        if (cancel == (duration != null)) {
            throw new CommandException(ExitCode.USAGE, "pass either --for DURATION or --cancel");
        } else if (duration != null && (duration.toSeconds() < 1 || duration.compareTo(MAX_MAINTENANCE_DURATION) > 0)) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--for is %ds, expected 1s to %dh"
                            .formatted(duration.toSeconds(), MAX_MAINTENANCE_DURATION.toHours()));
        }
        return node.locateRegion(cluster);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        NodeChangeView change = duration == null
                ? client.cancelMaintenance(node.name, changeOptions.dryRun)
                : client.startMaintenance(node.name, duration, changeOptions.dryRun);
        output.printResult(change, () -> markDryRun(change.message()));
        return ExitCode.DONE;
    }
}
