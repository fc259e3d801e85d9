package dev.custody.cli.commands;

import picocli.CommandLine.Command;

@Command(
        name = "report",
        description = "Print a report, or write it as CSV or HTML.",
        subcommands = {ReportRpoCommand.class, ReportRtoCommand.class, ReportCapacityCommand.class})
final class ReportCommands {}
