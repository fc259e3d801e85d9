package dev.custody.lab.bench.fleet;

import dev.custody.api.model.GroupFileValidator;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.lab.bench.BenchmarkCluster;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench fleet}. */
@Command(
        name = "fleet",
        description = "Measure what thousands of groups cost, or one group with scattered changes.",
        showDefaultValues = true,
        sortOptions = false)
public final class FleetCommand implements Callable<Integer> {
    private static final int MIN_GROUP_COUNT = 10;

    @FunctionalInterface
    private interface Scenario<T> {
        T runScenario(LocalCluster cluster, GroupOperations operations) throws IOException;
    }

    @Option(
            names = "--groups",
            paramLabel = "COUNT",
            split = ",",
            defaultValue = "4000",
            description =
                    "Groups in the fleet. Each count gets a new cluster, and the last is compared with the first.")
    private List<Integer> groupCounts;

    @Option(
            names = "--written-disks",
            paramLabel = "COUNT",
            defaultValue = "30000",
            description = "The most disks that receive one block each.")
    private int writtenDiskCount;

    @Option(
            names = "--idle",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "Idle time, in whose second half CPU use is measured.")
    private Duration idleDuration;

    @Option(
            names = "--scattered-blocks",
            paramLabel = "COUNT",
            description = "Instead of a fleet, stand down one group with this many separate zeroed blocks.")
    private @Nullable Integer scatteredBlockCount;

    @Option(
            names = "--scattered-survivor",
            description = "Zero those blocks on the surviving side, and time their transfer.")
    private boolean scatteredSurvivor;

    @Option(
            names = "--runbook",
            description =
                    "Instead, time resync plan, resync apply, the bulk backup commands and failover on the first fleet.")
    private boolean runbook;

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
        checkOptions();
        Integer blockCount = scatteredBlockCount;
        if (blockCount != null && scatteredSurvivor) {
            ScatterTransferRun.Result result = runOnNewCluster(
                    (cluster, operations) -> new ScatterTransferRun(cluster, operations, blockCount).measureResync());
            output.printResult(result, result::formatText);
            return ExitCode.DONE;
        }
        if (blockCount != null) {
            ScatterRun.Result result = runOnNewCluster(
                    (cluster, operations) -> new ScatterRun(cluster, operations, blockCount).measureStandDown());
            output.printResult(result, result::formatText);
            return ExitCode.DONE;
        }
        if (runbook) {
            OperatorRun.Result result = runOnNewCluster((cluster, operations) -> new OperatorRun(
                            cluster, operations, new Fleet(groupCounts.getFirst()), output::printProgress)
                    .measureCommands());
            output.printResult(result, result::formatText);
            return ExitCode.DONE;
        }
        List<FleetRun.Result> results = new ArrayList<>();
        for (int groupCount : groupCounts) {
            results.add(runOnNewCluster((cluster, operations) -> new FleetRun(
                            cluster, operations, new Fleet(groupCount), output::printProgress)
                    .measureFleet(idleDuration, writtenDiskCount)));
        }
        FleetReport report = FleetReport.compareFleets(results);
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }

    private void checkOptions() {
        groupCounts.forEach(
                count -> checkRange("--groups", count, MIN_GROUP_COUNT, GroupFileValidator.MAX_GROUP_COUNT));
        checkRange("--written-disks", writtenDiskCount, 0, Integer.MAX_VALUE);
        checkRange("--scattered-blocks", Objects.requireNonNullElse(scatteredBlockCount, 1), 1, Integer.MAX_VALUE);
        if (groupCounts.size() > 1 && !benchmarkCluster.isTemporary()) {
            throw new IllegalArgumentException("--dir holds one cluster, so it needs a single count in --groups");
        }
        if (scatteredSurvivor && scatteredBlockCount == null) {
            throw new IllegalArgumentException("--scattered-survivor needs --scattered-blocks");
        }
        if (idleDuration.toSeconds() < 1) {
            throw new IllegalArgumentException("--idle must be at least 1s");
        }
    }

    private static void checkRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s=%d must be between %d and %d".formatted(option, value, minimum, maximum));
        }
    }

    private <T> T runOnNewCluster(Scenario<T> scenario) throws IOException {
        var link = new LinkSettings(rtt.toMillis(), LinkSettings.DEFAULT.rateBitsPerSecond());
        return benchmarkCluster.runScenario(new ClusterOptions(nodeCount, link, Map.of()), output, cluster -> {
            T result = scenario.runScenario(
                    cluster,
                    new GroupOperations(cluster.createClient(), benchmarkCluster.getTimeout(), output::printWarning));
            output.printProgress("stopping the cluster after " + result);
            return result;
        });
    }
}
