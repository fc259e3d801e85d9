package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "attachment",
        description = "See which NBD clients are connected, clear stopped ones, and declare a live migration.",
        subcommands = {AttachmentListCommand.class, AttachmentClearCommand.class, AttachmentHandoverCommand.class})
final class AttachmentCommands {}
