package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import picocli.CommandLine.Command;

@Command(
        name = "backup",
        description = "Inspect, export, restore and delete divergence backups.",
        subcommands = {
            BackupListCommand.class,
            BackupShowCommand.class,
            BackupChangesCommand.class,
            BackupVerifyCommand.class,
            BackupExportCommand.class,
            BackupRestoreCommand.class,
            BackupCopyCommand.class,
            BackupKeepBranchCommand.class,
            BackupHoldCommand.Hold.class,
            BackupHoldCommand.Unhold.class,
            BackupDeleteCommand.class
        })
final class BackupCommands implements Interruptible {}
