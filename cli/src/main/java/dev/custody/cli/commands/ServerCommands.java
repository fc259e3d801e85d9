package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "server",
        description = "List servers, and migrate, restart, start or read the logs of managed ones.",
        subcommands = {
            ServerListCommand.class,
            ServerLogsCommand.class,
            ServerMigrateCommand.class,
            ServerRestartCommand.class,
            ServerStartCommand.class
        })
final class ServerCommands {}
