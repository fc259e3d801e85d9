package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "attachment",
        description = "See which NBD clients are connected, and clear the entries of those that have stopped.",
        subcommands = {AttachmentListCommand.class, AttachmentClearCommand.class})
final class AttachmentCommands {}
