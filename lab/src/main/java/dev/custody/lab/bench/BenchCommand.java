package dev.custody.lab.bench;

import picocli.CommandLine.Command;

/** {@code custody bench}. */
@Command(name = "bench", description = "Run a benchmark on its own local cluster.", subcommands = StormCommand.class)
final class BenchCommand {}
