package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "server",
        description = "List servers, and migrate or restart managed ones.",
        subcommands = {ServerListCommand.class, ServerMigrateCommand.class, ServerRestartCommand.class})
final class ServerCommands {}
