package dev.custody.cli.commands;

import dev.custody.cli.Output;
import dev.custody.config.YamlFiles;
import dev.custody.node.Node;
import dev.custody.node.NodeConfiguration;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description = "Validate a node's configuration, credentials and native libraries. --json adds all defaults.")
final class NodeCheckCommand implements Runnable {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
    private Path configurationFile;

    @Mixin
    Output output;

    @Override
    public void run() {
        NodeConfiguration configuration = NodeConfiguration.load(configurationFile);
        Node.checkPrerequisites(configuration);
        output.printResult(
                YamlFiles.convertToTree(configuration),
                () -> "the configuration of node %s is valid".formatted(configuration.name()));
    }
}
