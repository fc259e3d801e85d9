package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import picocli.CommandLine.Mixin;

/** A command that changes a region's nodes or placements. The region recognizes a repeat by its request ID. */
abstract class MaintenanceCommand extends ClusterCommand {
    @Mixin
    ChangeOptions changeOptions;

    abstract ApiClient selectRegion(ClusterClient cluster);

    /** Returns an {@link ExitCode}. */
    abstract int runMaintenance(MaintenanceClient client);

    @Override
    final int runCommand(ClusterClient cluster) {
        try {
            return runMaintenance(new MaintenanceClient(selectRegion(cluster), getDeadline(), output::printWarning));
        } catch (ApiException exception) {
            throw CommandException.convertRefusal(exception);
        }
    }

    /** Shows the consequences of a change before it is made, and asks unless {@code --yes} was given. */
    final void confirmChange(String consequences, String question) {
        output.printProgress(consequences);
        if (!changeOptions.confirmed) {
            askForConfirmation(question);
        }
    }

    final String markDryRun(String text) {
        return changeOptions.dryRun ? "dry run: " + text : text;
    }
}
