package dev.custody.lab.bench.storm;

import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Rate;
import dev.custody.cli.UnitConverters.Size;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.bench.BenchmarkCluster;
import dev.custody.lab.bench.Installation;
import dev.custody.lab.bench.NetworkLimit;
import dev.custody.lab.bench.storm.workload.Partition;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs all the steps of a storm on a new local cluster, whose link it cuts and heals itself. */
final class LocalStorm {
    /** The options that only a local cluster can obey. */
    static final class Options {
        @Mixin
        private Installation installation;

        @Option(names = "--tls", description = "Use TLS on every port.")
        private boolean tls;

        @Option(names = "--cold-cache", description = "Evict the nodes' files from the page cache before the heal.")
        private boolean coldCache;

        @Option(
                names = "--kill-after",
                paramLabel = "DURATION",
                description = "Kill the node with the most data to transfer, this long after the resync command.")
        private @Nullable Duration killDelay;

        @Option(
                names = "--kill-side",
                paramLabel = "SIDE",
                defaultValue = "survivor",
                description = "The side of that node: survivor or loser.")
        private Side killSide;

        @Option(
                names = "--warm-up-bytes",
                paramLabel = "SIZE",
                converter = Size.class,
                description = "First run an untimed storm of this size on other groups. Default: the nodes are cold.")
        private @Nullable Long warmUpBytes;

        @Option(
                names = "--slow-node-rate",
                paramLabel = "RATE",
                converter = Rate.class,
                description = "From the heal on, one node of the losing region receives at most this rate.")
        private @Nullable Long slowNodeBitsPerSecond;

        boolean isAnyGiven() {
            return installation.isGiven()
                    || tls
                    || coldCache
                    || killDelay != null
                    || warmUpBytes != null
                    || slowNodeBitsPerSecond != null;
        }
    }

    private final WorkloadGenerator generator;
    private final StormParameters parameters;
    private final @Nullable WorkloadGenerator warmUpGenerator;
    private final NetworkLimit slowNodeLimit;
    private final Options options;
    private final Duration timeout;
    private final Output output;

    LocalStorm(WorkloadGenerator generator, Options options, Duration timeout, Output output) {
        this.generator = generator;
        this.parameters = generator.getParameters();
        this.warmUpGenerator = options.warmUpBytes == null
                ? null
                : new WorkloadGenerator(parameters.describeWarmUp(options.warmUpBytes));
        this.slowNodeLimit = new NetworkLimit("--slow-node-rate", options.slowNodeBitsPerSecond);
        this.options = options;
        this.timeout = timeout;
        this.output = output;
    }

    /** Returns the exit code. With a null {@code directory}, the cluster is temporary. */
    int runStorm(@Nullable Path directory) throws IOException {
        // Loading is not measured, so it gets the fastest link.
        var loadingLink = new LinkSettings(parameters.link().rttMillis(), LinkSettings.DEFAULT.rateBitsPerSecond());
        var clusterOptions = new ClusterOptions(parameters.nodeCount(), loadingLink, Map.of()).withTls(options.tls);
        output.printProgress("starting %d+%1$d nodes".formatted(parameters.nodeCount()));
        try (ScopedCluster scope = ScopedCluster.start(
                directory,
                (clusterDirectory, ports) ->
                        options.installation.createCluster(clusterDirectory, clusterOptions, ports))) {
            return BenchmarkCluster.runKeepingLogs(scope, output, this::measureStorm, StormReport::verified)
                    .printReport(output);
        }
    }

    private StormReport measureStorm(LocalCluster cluster) throws IOException {
        PhaseTimer timer = new PhaseTimer(output::printProgress);
        return StormReport.evaluateStorm(generator, recordStorm(cluster, timer), timer.getPhaseSeconds());
    }

    /** Leaves the groups of {@code generator} protected and idle, with their backups in both regions. */
    private static void runWarmUp(StormCluster cluster, LinkControl link, WorkloadGenerator generator)
            throws IOException {
        var timer = new PhaseTimer(_ -> {});
        try (var host = new LoadHost(cluster, generator, Partition.ALL, timer)) {
            cluster.createGroups(generator.getParameters(), timer);
            host.loadMirroredData();
            link.cutLink();
            host.splitGroups();
        }
        link.healLink();
        TimedResync.runResync(
                cluster, generator.getParameters(), StormClock.readNanos(), TimedResync.Listener.NONE, timer);
    }

    private StormRecord recordStorm(LocalCluster localCluster, PhaseTimer timer) throws IOException {
        var cluster = new StormCluster(Installation.createClient(localCluster), timeout, output::printWarning);
        LinkControl link = localCluster.connectLink();
        if (warmUpGenerator != null) {
            runWarmUp(cluster, link, warmUpGenerator);
            timer.finishPhase("warm_up");
        }
        try (var host = new LoadHost(cluster, generator, Partition.ALL, timer);
                var meter = new MachineMeter(
                        localCluster,
                        options.killDelay,
                        () -> NodeKill.selectVictim(cluster, parameters, options.killSide))) {
            cluster.createGroups(parameters, timer);
            host.loadMirroredData();
            localCluster.updateLinkSettings(parameters.link());
            double[] referenceLatencySeconds = host.measureReferenceLatencies();
            link.cutLink();
            Deadline cutTime = new Deadline(null);
            host.startUnsplitServers();
            host.splitGroups();
            host.startSplitServers();
            Polling.sleepFor(Duration.ofMillis(parameters.cutDurationMillis()).minus(cutTime.getElapsed()));
            if (options.coldCache) {
                PageCache.evictFiles(localCluster.getLayout().getDataRootDirectory());
            }
            timer.finishPhase("remaining_cut");
            TimedResync resync;
            try (slowNodeLimit) {
                String loserRegion =
                        StormGroup.listSplitGroups(parameters).getFirst().getLoserRegion();
                slowNodeLimit.limitInput(
                        localCluster,
                        List.of(localCluster.listNodes(loserRegion).getLast()));
                long healNanos = StormClock.readNanos();
                link.healLink();
                host.startLoserServers();
                resync = TimedResync.runResync(cluster, parameters, healNanos, meter, timer);
            }
            ServerLogs logs = host.stopServers();
            return new StormRecord(referenceLatencySeconds, resync, logs, host.verifyGroups(logs), meter.getReadings());
        }
    }
}
