package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.SupportBundle;
import dev.custody.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "support", description = "Collect diagnostics.", subcommands = SupportCommands.Bundle.class)
final class SupportCommands {
    @Command(
            name = "bundle",
            description =
                    "Write both regions' state and each node's metrics as a ZIP file, without secrets or disk content.")
    static final class Bundle extends ClusterCommand {
        record Document(String file, int fileCount, Map<String, String> missing) {}

        @Option(
                names = {"-o", "--output"},
                required = true,
                paramLabel = "FILE",
                description = "The file to write.")
        private Path file;

        @Override
        int runCommand(ClusterClient cluster) throws IOException {
            var bundle = new SupportBundle();
            bundle.collectFiles(cluster);
            TextFiles.replaceFile(file, bundle.encodeZip());
            bundle.getFailures().forEach((name, reason) -> reportIncomplete(name + " is missing: " + reason));
            output.printResult(
                    new Document(file.toString(), bundle.getFileCount(), bundle.getFailures()),
                    () -> "wrote %s to %s".formatted(Formats.formatCount(bundle.getFileCount(), "file"), file));
            return ExitCode.DONE;
        }
    }
}
