package dev.custody.lab.bench;

import dev.custody.lab.bench.overload.OverloadCommand;
import picocli.CommandLine.Command;

/** {@code custody bench}. */
@Command(
        name = "bench",
        description = "Run a benchmark on its own local cluster.",
        subcommands = {StormCommand.class, OverloadCommand.class})
final class BenchCommand {}
