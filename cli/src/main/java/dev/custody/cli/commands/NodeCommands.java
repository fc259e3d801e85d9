package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "node",
        description = "Run, check, list, maintain, drain and remove nodes.",
        subcommands = {
            NodeRunCommand.class,
            NodeCheckCommand.class,
            NodeStopServersCommand.class,
            NodeListCommand.class,
            NodeMaintenanceCommand.class,
            NodeDrainCommand.class,
            NodeRemoveCommand.class
        })
final class NodeCommands {}
