package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import picocli.CommandLine.Command;

@Command(
        name = "region",
        description = "Pair the two regions, or stop or recover one.",
        subcommands = {RegionPairCommand.class, RegionStopCommand.class, RegionRecoverCommand.class})
final class RegionCommands implements Interruptible {}
