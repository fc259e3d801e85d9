package dev.custody.lab.bench.write;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Rate;
import dev.custody.cli.UnitConverters.Size;
import dev.custody.lab.bench.BenchmarkCluster;
import dev.custody.lab.bench.Installation;
import dev.custody.lab.bench.NetworkLimit;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench write}. */
@Command(
        name = "write",
        description = "Measure disk throughput, latency and stalls, and verify the data.",
        showDefaultValues = true,
        sortOptions = false)
public final class WriteCommand implements Callable<Integer> {
    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            defaultValue = "depth1_write,random_write,sequential_write,random_read,sequential_read",
            description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<Row> rows;

    @Option(
            names = "--conditions",
            paramLabel = "CONDITION",
            split = ",",
            defaultValue = "mirroring",
            description = "Any of: ${COMPLETION-CANDIDATES}. Every row runs under each.")
    private List<Condition> conditions;

    @Option(names = "--disks", paramLabel = "COUNT", defaultValue = "8", description = "Disks, one in each group.")
    private int diskCount;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            defaultValue = "128MiB",
            converter = Size.class,
            description = "Size of each disk. It is filled first.")
    private long diskBytes;

    @Option(
            names = "--sustained-disk-size",
            paramLabel = "SIZE",
            defaultValue = "448MiB",
            converter = Size.class,
            description =
                    "Size of each of the sustained rows' four disks. Together they should be three times a shard's log.")
    private long sustainedDiskBytes;

    @Option(
            names = "--fleet-disks",
            paramLabel = "COUNT",
            defaultValue = "470",
            description = "Disks per node in the fleet row.")
    private int fleetDisksPerNode;

    @Option(
            names = "--fleet-disk-size",
            paramLabel = "SIZE",
            defaultValue = "5MiB",
            converter = Size.class,
            description = "Size of each disk in the fleet row.")
    private long fleetDiskBytes;

    @Option(
            names = "--fleet-rate",
            paramLabel = "COUNT",
            defaultValue = "5000",
            description = "Requests per second and node in the fleet row.")
    private int fleetRequestsPerNode;

    @Option(names = "--tls", description = "Use TLS on every port, and a built-in client instead of fio.")
    private boolean tls;

    @Option(names = "--runtime", paramLabel = "DURATION", defaultValue = "6s", description = "Length of each run.")
    private Duration runtime;

    @Option(names = "--warm-up", paramLabel = "DURATION", defaultValue = "15s", description = "Untimed writes first.")
    private Duration warmUp;

    @Option(names = "--repeat", paramLabel = "COUNT", defaultValue = "3", description = "Runs of each row.")
    private int repeatCount;

    @Option(names = "--backups", paramLabel = "COUNT", defaultValue = "20", description = "For the backups condition.")
    private int backupCount;

    @Option(names = "--trace", paramLabel = "FILE", description = "CSV with op, size and lbn, for the trace row.")
    private @Nullable Path traceFile;

    @Option(names = "--nodes", paramLabel = "COUNT", defaultValue = "3", description = "Nodes per region.")
    private int nodeCount;

    @Option(
            names = "--network-rate",
            paramLabel = "RATE",
            converter = Rate.class,
            description = "After the warm-up, the traffic between the active region's nodes shares this rate.")
    private @Nullable Long networkBitsPerSecond;

    @Mixin
    private Installation installation;

    @Mixin
    private BenchmarkCluster benchmarkCluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        WriteParameters parameters = collectParameters();
        if (rows.contains(Row.TRACE) != (traceFile != null)) {
            throw new IllegalArgumentException("--trace FILE and the trace row of --rows need each other");
        }
        List<BlockRequest> trace = traceFile == null ? List.of() : BlockRequest.readTrace(traceFile);
        if (!tls) {
            Fio.checkInstalled();
        }
        var networkLimit = new NetworkLimit("--network-rate", networkBitsPerSecond);
        WriteReport report = benchmarkCluster.runScenario(
                installation,
                new ClusterOptions(nodeCount, LinkSettings.DEFAULT, Map.of()).withTls(tls),
                output,
                cluster -> new WriteBenchmark(
                                cluster, parameters, trace, benchmarkCluster.getTimeout(), output::printProgress)
                        .runBenchmark(networkLimit),
                _ -> true);
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }

    private WriteParameters collectParameters() {
        return new WriteParameters(
                EnumSet.copyOf(rows),
                EnumSet.copyOf(conditions),
                diskCount,
                diskBytes,
                runtime.toSeconds(),
                warmUp.toSeconds(),
                repeatCount,
                backupCount,
                nodeCount,
                tls,
                sustainedDiskBytes,
                fleetDisksPerNode,
                fleetDiskBytes,
                fleetRequestsPerNode);
    }
}
