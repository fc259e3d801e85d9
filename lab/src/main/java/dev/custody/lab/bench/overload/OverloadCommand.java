package dev.custody.lab.bench.overload;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Rate;
import dev.custody.lab.bench.BenchmarkCluster;
import dev.custody.lab.bench.storm.workload.DataKind;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench overload}. */
@Command(
        name = "overload",
        description = "Write faster than the link, and measure the lag and what the writers feel.",
        showDefaultValues = true,
        sortOptions = false)
public final class OverloadCommand implements Callable<Integer> {
    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            defaultValue = "steady",
            description = "steady, link_drop (silently, to a third) or resync (of the heavy groups).")
    private OverloadParameters.Scenario scenario;

    @Option(names = "--heavy", paramLabel = "COUNT", defaultValue = "6", description = "Groups with a heavy writer.")
    private int heavyCount;

    @Option(
            names = "--light",
            paramLabel = "COUNT",
            defaultValue = "20",
            description = "Groups with a light writer. As many more, which are never slowed, serve as controls.")
    private int lightCount;

    @Option(
            names = "--load-factor",
            paramLabel = "NUMBER",
            defaultValue = "3",
            description = "What the heavy writers offer together, as a multiple of the link rate.")
    private double loadFactor;

    @Option(
            names = "--data",
            paramLabel = "KIND",
            defaultValue = "random",
            description = "What the heavy writers write: random, database, postgres or sqlite.")
    private DataKind data;

    @Option(names = "--rpo", paramLabel = "DURATION", defaultValue = "60s", description = "Every group's RPO.")
    private Duration rpo;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "How long the load goes on after the scenario's start, or after the resync has ended.")
    private Duration duration;

    @Option(
            names = "--link-rate",
            paramLabel = "RATE",
            defaultValue = "48mbit",
            converter = Rate.class,
            description = "Rate of each direction of the link.")
    private long linkBitsPerSecond;

    @Option(names = "--rtt", paramLabel = "DURATION", defaultValue = "40ms", description = "Round-trip time.")
    private Duration rtt;

    @Option(names = "--nodes", paramLabel = "COUNT", defaultValue = "3", description = "Nodes per region.")
    private int nodeCount;

    @Mixin
    private BenchmarkCluster benchmarkCluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        var link = new LinkSettings(rtt.toMillis(), linkBitsPerSecond);
        var parameters = new OverloadParameters(
                scenario, heavyCount, lightCount, loadFactor, data, rpo.toMillis(), duration.toMillis(), link);
        OverloadReport report = benchmarkCluster.runScenario(
                new ClusterOptions(nodeCount, link, Map.of()).withMatchingNodeLinkRate(),
                output,
                cluster -> new OverloadRun(cluster, parameters, benchmarkCluster.getTimeout(), output::printProgress)
                        .runScenario(),
                OverloadReport::verified);
        output.printResult(report, report::formatText);
        return report.verified() ? ExitCode.DONE : ExitCode.ERROR;
    }
}
