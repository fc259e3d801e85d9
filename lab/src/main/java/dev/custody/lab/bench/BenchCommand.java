package dev.custody.lab.bench;

import dev.custody.lab.bench.delta.DeltaCommand;
import dev.custody.lab.bench.fleet.FleetCommand;
import dev.custody.lab.bench.overload.OverloadCommand;
import dev.custody.lab.bench.probe.ProbeCommand;
import dev.custody.lab.bench.storm.StormCommand;
import dev.custody.lab.bench.write.CopyCommand;
import dev.custody.lab.bench.write.WriteCommand;
import picocli.CommandLine.Command;

/** {@code custody bench}. */
@Command(
        name = "bench",
        description = "Run a benchmark.",
        subcommands = {
            StormCommand.class,
            DeltaCommand.class,
            FleetCommand.class,
            OverloadCommand.class,
            WriteCommand.class,
            CopyCommand.class,
            ProbeCommand.class
        })
final class BenchCommand {}
