package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import picocli.CommandLine.Command;

@Command(
        name = "job",
        description = "Follow, prioritize and cancel takeovers, releases and resyncs.",
        subcommands = {
            JobListCommand.class,
            JobShowCommand.class,
            JobWatchCommand.class,
            JobProgressCommand.class,
            JobPriorityCommand.class,
            JobCancelCommand.class
        })
final class JobCommands implements Interruptible {}
