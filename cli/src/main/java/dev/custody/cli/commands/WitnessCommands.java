package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import dev.custody.cli.Output;
import dev.custody.witness.process.WitnessServer;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "witness",
        description = "Run or reset the witness at a third site.",
        subcommands = WitnessResetCommand.class)
final class WitnessCommands implements Interruptible {
    @Command(name = "run", description = "Run the witness in the foreground, logging to standard error.")
    void runWitness(
            @Option(
                            names = "--config",
                            required = true,
                            paramLabel = "FILE",
                            description = "The witness's configuration file.")
                    Path configurationFile,
            @Mixin Output output)
            throws IOException {
        WitnessServer.run(configurationFile);
    }
}
