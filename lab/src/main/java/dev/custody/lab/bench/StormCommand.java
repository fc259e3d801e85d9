package dev.custody.lab.bench;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Rate;
import dev.custody.cli.UnitConverters.Size;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench storm}. Versions are compared with it, so no option may change its meaning or its default. */
@Command(
        name = "storm",
        description = "Split many groups, resync them with one command, and time and verify the result.",
        showDefaultValues = true,
        sortOptions = false)
final class StormCommand implements Callable<Integer> {
    @Option(names = "--groups", paramLabel = "COUNT", defaultValue = "100", description = "Groups in the cluster.")
    private int groupCount;

    @Option(names = "--split", paramLabel = "COUNT", description = "Groups that split. Default: all.")
    private @Nullable Integer splitCount;

    @Option(names = "--disks-per-group", paramLabel = "COUNT", defaultValue = "2", description = "Thin disks.")
    private int disksPerGroup;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            defaultValue = "64GiB",
            converter = Size.class,
            description = "Size of each disk.")
    private long diskBytes;

    @Option(
            names = "--mirrored-bytes",
            paramLabel = "SIZE",
            defaultValue = "256MiB",
            converter = Size.class,
            description = "Data that the split groups hold in both regions before the cut, in total.")
    private long mirroredBytes;

    @Option(
            names = "--survivor-bytes",
            paramLabel = "SIZE",
            defaultValue = "128MiB",
            converter = Size.class,
            description = "Distinct blocks that the surviving sides change during the cut, in total.")
    private long survivorBytes;

    @Option(
            names = "--loser-bytes",
            paramLabel = "SIZE",
            defaultValue = "128MiB",
            converter = Size.class,
            description = "The same for the losing sides.")
    private long loserBytes;

    @Option(
            names = "--skew",
            paramLabel = "SIGMA",
            defaultValue = "2.0",
            description = "Sigma of the log-normal distribution of bytes over groups; 0 is uniform.")
    private double skew;

    @Option(
            names = "--write-sizes",
            paramLabel = "SIZE",
            split = ",",
            defaultValue = "4KiB,8KiB,16KiB,64KiB",
            converter = Size.class,
            description = "Sizes of the divergent writes, equally likely.")
    private List<Long> writeSizesBytes;

    @Option(
            names = "--data",
            paramLabel = "KIND",
            defaultValue = "random",
            description = "random (incompressible) or database (pages of rows).")
    private DataKind data;

    @Option(
            names = "--survivor",
            paramLabel = "REGION",
            defaultValue = "south",
            description = "north, south, or both (half of the groups each).")
    private StormParameters.Survivor survivor;

    @Option(
            names = "--cut-duration",
            paramLabel = "DURATION",
            defaultValue = "5s",
            description = "The shortest cut. It also lasts until the divergence is written.")
    private Duration cutDuration;

    @Option(
            names = "--write-rate",
            paramLabel = "SIZE",
            defaultValue = "0",
            converter = Size.class,
            description = "Bytes per second written to the surviving sides during the resync, in total.")
    private long writeBytesPerSecond;

    @Option(
            names = "--link-rate",
            paramLabel = "RATE",
            defaultValue = "400mbit",
            converter = Rate.class,
            description = "Rate of each direction of the link.")
    private long linkBitsPerSecond;

    @Option(names = "--rtt", paramLabel = "DURATION", defaultValue = "40ms", description = "Round-trip time.")
    private Duration rtt;

    @Option(names = "--nodes", paramLabel = "COUNT", defaultValue = "3", description = "Nodes per region.")
    private int nodeCount;

    @Option(names = "--seed", paramLabel = "NUMBER", defaultValue = "1", description = "Determines every write.")
    private long seed;

    @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "30m", description = "For each wait.")
    private Duration timeout;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Directory for the cluster, kept afterwards. Default: a temporary one.")
    private @Nullable Path directory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        StormParameters parameters = collectParameters();
        // Loading is not measured, so it gets the fastest link. Storm applies the requested rate before the cut.
        var loadingLink = new LinkSettings(rtt.toMillis(), LinkSettings.DEFAULT.rateBitsPerSecond());
        var clusterOptions = new ClusterOptions(nodeCount, loadingLink, Map.of());
        List<GroupWorkload> workloads = new WorkloadGenerator(parameters).generateWorkloads();
        output.printProgress("starting %d+%1$d nodes".formatted(nodeCount));
        try (ScopedCluster scope = ScopedCluster.start(directory, clusterOptions)) {
            StormReport report = null;
            try {
                report =
                        new Storm(scope.getCluster(), parameters, workloads, timeout, output::printProgress).runStorm();
                output.printResult(report, report::formatText);
                return report.verified() ? ExitCode.DONE : ExitCode.ERROR;
            } finally {
                if (report == null || !report.verified()) {
                    output.printProgress("the cluster's logs are in " + scope.keepLogs());
                }
            }
        }
    }

    private StormParameters collectParameters() {
        return new StormParameters(
                groupCount,
                Objects.requireNonNullElse(splitCount, groupCount),
                disksPerGroup,
                diskBytes,
                mirroredBytes,
                survivorBytes,
                loserBytes,
                skew,
                writeSizesBytes,
                data,
                survivor,
                cutDuration.toMillis(),
                writeBytesPerSecond,
                new LinkSettings(rtt.toMillis(), linkBitsPerSecond),
                nodeCount,
                seed);
    }
}
