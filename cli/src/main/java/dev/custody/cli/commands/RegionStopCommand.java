package dev.custody.cli.commands;

import dev.custody.api.model.RegionStopView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "stop", description = "Stop all nodes of a region, and keep every replica in sync.")
final class RegionStopCommand extends MaintenanceCommand {
    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region to stop.")
    private String regionName;

    @Option(names = "--force", description = "Stop even if a group has fewer than three copies in sync.")
    private boolean force;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return cluster.getRegion(regionName);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        RegionStopView plan = client.stopRegion(force, true);
        if (changeOptions.dryRun) {
            output.printResult(plan, () -> markDryRun(plan.message()));
            return ExitCode.DONE;
        }
        confirmChange(plan.message(), "Stop region %s?".formatted(regionName));
        RegionStopView result = client.stopRegion(force, false);
        if (!changeOptions.noWait && !client.awaitStop()) {
            throw new CommandException(
                    "request %s has already ordered region %s to stop, and its running nodes were started since or missed that order; to stop them, use a new request ID"
                            .formatted(changeOptions.getRequestId(), regionName));
        }
        output.printResult(
                result,
                () -> "region %s %s".formatted(regionName, changeOptions.noWait ? "is stopping" : "has stopped"));
        return ExitCode.DONE;
    }
}
