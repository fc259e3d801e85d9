package dev.custody.lab.local;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of every {@code custody local} command. */
final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path directory;

    LocalCluster openCluster() {
        return LocalCluster.open(directory);
    }
}
