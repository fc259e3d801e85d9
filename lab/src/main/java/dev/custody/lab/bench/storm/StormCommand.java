package dev.custody.lab.bench.storm;

import dev.custody.cli.Output;
import dev.custody.lab.bench.storm.workload.StormOptions;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench storm}. */
@Command(
        name = "storm",
        description = "Split many groups, resync them with one command, and time and verify the result.",
        showDefaultValues = true,
        sortOptions = false)
public final class StormCommand implements Callable<Integer> {
    @Mixin
    private StormOptions stormOptions;

    @Mixin
    private LocalStorm.Options localOptions;

    @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "30m", description = "For each wait.")
    private Duration timeout;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "Directory for the cluster, or for the results of the phases; kept afterwards. Default: a temporary one.")
    private @Nullable Path directory;

    @ArgGroup(exclusive = false, heading = "%nOn an existing deployment:%n")
    private DeploymentStorm.@Nullable Options deploymentOptions;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        var generator = new WorkloadGenerator(stormOptions.collectParameters());
        if (deploymentOptions == null) {
            return new LocalStorm(generator, localOptions, timeout, output).runStorm(directory);
        }
        if (directory == null || localOptions.isAnyGiven()) {
            throw new IllegalArgumentException(
                    "--config needs --dir, and excludes --installation, --tls, --cold-cache, --kill-after, --warm-up-bytes and --slow-node-rate");
        }
        return new DeploymentStorm(generator, deploymentOptions, directory, timeout, output).runPhase();
    }
}
