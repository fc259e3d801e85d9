package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import picocli.CommandLine.Command;

@Command(
        name = "backup",
        description = "Create, inspect, export, import, restore and delete backups.",
        subcommands = {
            BackupCreateCommand.class,
            BackupListCommand.class,
            BackupShowCommand.class,
            BackupChangesCommand.class,
            BackupVerifyCommand.class,
            BackupExportCommand.class,
            BackupImportCommand.class,
            BackupRunCommand.class,
            BackupRestoreCommand.class,
            BackupCopyCommand.class,
            BackupKeepBranchCommand.class,
            BackupHoldCommand.Hold.class,
            BackupHoldCommand.Unhold.class,
            BackupDeleteCommand.class
        })
final class BackupCommands implements Interruptible {}
