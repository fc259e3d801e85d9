package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import picocli.CommandLine.Command;

@Command(
        name = "backup",
        description = "Inspect and export divergence backups.",
        subcommands = {BackupListCommand.class, BackupShowCommand.class, BackupExportCommand.class})
final class BackupCommands implements Interruptible {}
