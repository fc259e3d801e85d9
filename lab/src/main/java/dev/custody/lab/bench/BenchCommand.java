package dev.custody.lab.bench;

import dev.custody.lab.bench.fleet.FleetCommand;
import dev.custody.lab.bench.overload.OverloadCommand;
import dev.custody.lab.bench.storm.StormCommand;
import dev.custody.lab.bench.write.CopyCommand;
import dev.custody.lab.bench.write.WriteCommand;
import picocli.CommandLine.Command;

/** {@code custody bench}. */
@Command(
        name = "bench",
        description = "Run a benchmark on its own local cluster.",
        subcommands = {
            StormCommand.class,
            FleetCommand.class,
            OverloadCommand.class,
            WriteCommand.class,
            CopyCommand.class
        })
final class BenchCommand {}
