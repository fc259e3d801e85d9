package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "attachment",
        description = "See which NBD clients are connected.",
        subcommands = AttachmentListCommand.class)
final class AttachmentCommands {}
