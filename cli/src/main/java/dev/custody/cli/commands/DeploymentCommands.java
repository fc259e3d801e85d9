package dev.custody.cli.commands;

import dev.custody.cli.Output;
import dev.custody.cli.deployment.DeploymentGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "deployment", description = "Prepare the files of a deployment on separate machines.")
final class DeploymentCommands {
    @Command(
            name = "generate",
            description =
                    "Write the configuration and credentials of each node, the witness and the client. Existing keys and tokens stay.")
    void generateFiles(
            @Option(
                            names = {"-f", "--file"},
                            required = true,
                            paramLabel = "FILE",
                            description = "Lists both regions' nodes.")
                    Path file,
            @Option(
                            names = "--dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "The output directory. It holds the CA's key.")
                    Path directory,
            @Mixin CredentialCommands.ValidityOption validity,
            @Mixin Output output)
            throws IOException {
        List<String> nodeDirectories = new DeploymentGenerator(file, directory)
                .generateFiles(validity.computeExpiry()).stream()
                        .map(Path::toString)
                        .toList();
        output.printResult(
                Map.of("node_directories", nodeDirectories),
                () -> "wrote %d nodes to %s; copy each nodes/REGION/NAME to that node's /etc/custody"
                        .formatted(nodeDirectories.size(), directory));
    }
}
