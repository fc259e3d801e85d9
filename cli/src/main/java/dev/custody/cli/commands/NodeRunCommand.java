package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Run one node in the foreground, logging to standard error.")
final class NodeRunCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
    private Path configurationFile;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Node.run(configurationFile);
        return ExitCode.DONE;
    }
}
