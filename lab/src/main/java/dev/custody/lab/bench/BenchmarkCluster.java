package dev.custody.lab.bench;

import dev.custody.cli.Output;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options and the lifetime of the local cluster that a benchmark starts for itself. */
public final class BenchmarkCluster {
    @FunctionalInterface
    public interface Scenario<T> {
        T runScenario(LocalCluster cluster) throws IOException;
    }

    @Option(
            names = "--node-jvm-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "An option for every node's JVM, such as -Xmx4g or a profiler. Repeatable.")
    private List<String> nodeJvmOptions = new ArrayList<>();

    @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "30m", description = "For each wait.")
    private Duration timeout;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Directory for the cluster, kept afterwards. Default: a temporary one.")
    private @Nullable Path directory;

    public Duration getTimeout() {
        return timeout;
    }

    public boolean isTemporary() {
        return directory == null;
    }

    /** Runs {@code scenario} on a new cluster, and stops the cluster. Its logs are kept if the scenario throws. */
    public <T> T runScenario(ClusterOptions options, Output output, Scenario<T> scenario) throws IOException {
        return runScenario(options, output, scenario, _ -> true);
    }

    /** Also keeps the logs if {@code isVerified} rejects the result. */
    public <T> T runScenario(ClusterOptions options, Output output, Scenario<T> scenario, Predicate<T> isVerified)
            throws IOException {
        return runScenario(new Installation(), options, output, scenario, isVerified);
    }

    public <T> T runScenario(
            Installation installation,
            ClusterOptions options,
            Output output,
            Scenario<T> scenario,
            Predicate<T> isVerified)
            throws IOException {
        output.printProgress("starting %d+%1$d nodes".formatted(options.nodeCount()));
        try (ScopedCluster scope = ScopedCluster.start(
                directory,
                (clusterDirectory, ports) -> installation.createCluster(
                        clusterDirectory, options.withNodeJvmOptions(nodeJvmOptions), ports))) {
            return runKeepingLogs(scope, output, scenario, isVerified);
        }
    }

    /** Runs {@code scenario} on a started cluster, whose logs are kept if it throws or {@code isVerified} rejects its result. */
    public static <T> T runKeepingLogs(
            ScopedCluster scope, Output output, Scenario<T> scenario, Predicate<T> isVerified) throws IOException {
        T result = null;
        try {
            result = scenario.runScenario(scope.getCluster());
            return result;
        } finally {
            if (result == null || !isVerified.test(result)) {
                output.printProgress("the cluster's logs are in " + scope.keepLogs());
            }
        }
    }
}
