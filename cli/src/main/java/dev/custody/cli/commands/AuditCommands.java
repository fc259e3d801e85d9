package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(name = "audit", description = "Read the record of who changed what.", subcommands = AuditListCommand.class)
final class AuditCommands {}
