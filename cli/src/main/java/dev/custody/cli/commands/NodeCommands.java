package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "node",
        description = "Run and list nodes.",
        subcommands = {NodeRunCommand.class, NodeListCommand.class})
final class NodeCommands {}
