package dev.custody.lab.bench;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.PortBlock;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects the build whose cluster a benchmark measures. By default it is the running one. */
public final class Installation {
    @Option(
            names = "--installation",
            paramLabel = "FILE",
            description = "The custody command of another build, whose nodes and link emulator are measured.")
    private @Nullable Path launcher;

    /** Returns a client that also accepts the nodes of an earlier release. */
    public static ClusterClient createClient(LocalCluster cluster) {
        ClusterClient client = cluster.createClient();
        LocalCluster.REGIONS.forEach(region -> client.getRegion(region).acceptEarlierReleases());
        return client;
    }

    public boolean isGiven() {
        return launcher != null;
    }

    public LocalCluster createCluster(Path directory, ClusterOptions clusterOptions, PortBlock ports)
            throws IOException {
        if (launcher == null) {
            return LocalCluster.create(directory, clusterOptions, ports);
        }
        if (!clusterOptions.nodeJvmOptions().isEmpty()) {
            throw new IllegalArgumentException("--node-jvm-option cannot be combined with --installation");
        }
        List<String> command = new ArrayList<>(List.of(
                launcher.toAbsolutePath().toString(),
                "local",
                "up",
                "--dir=" + directory,
                "--nodes=" + clusterOptions.nodeCount(),
                "--rtt=" + clusterOptions.link().rttMillis() + "ms",
                "--link-rate=" + clusterOptions.link().rateBitsPerSecond() + "bit"));
        if (clusterOptions.tls()) {
            command.add("--tls");
        }
        Process process = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != ExitCode.DONE) {
            throw new IOException("%s local up ended with exitCode=%d".formatted(launcher, exitCode));
        }
        return LocalCluster.open(directory);
    }
}
