package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.ServerAction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "migrate", description = "Move a running virtual machine to another node of its region.")
final class ServerMigrateCommand extends ServerChangeCommand {
    @Option(names = "--to-host", paramLabel = "NODE", description = "The new host. Required without --cancel.")
    private @Nullable String hostName;

    @Option(names = "--cancel", description = "Cancel the pending migration, so that the machine stays on its host.")
    private boolean cancel;

    @Override
    int runMaintenance(MaintenanceClient client) {
        if (!cancel && hostName == null) {
            throw new CommandException(ExitCode.USAGE, "pass --to-host NODE or --cancel");
        }
        return runChange(client, cancel ? ServerAction.CANCEL_HANDOVER : ServerAction.MIGRATE, hostName);
    }
}
