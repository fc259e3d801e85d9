package dev.custody.lab.bench.write;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Size;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench copy}. */
@Command(
        name = "copy",
        description = "Measure seeding, replica rebuild and backup export against the limit of the disk.",
        showDefaultValues = true,
        sortOptions = false)
public final class CopyCommand implements Callable<Integer> {
    private static final int NODE_COUNT = 3;

    @Option(names = "--disks", paramLabel = "COUNT", defaultValue = "4", description = "Disks, one in each group.")
    private int diskCount;

    @Option(
            names = "--data",
            paramLabel = "SIZE",
            defaultValue = "512MiB",
            converter = Size.class,
            description = "Data in each group, a multiple of 1MiB.")
    private long dataBytes;

    @Option(
            names = "--empty-disk-size",
            paramLabel = "SIZE",
            defaultValue = "4TiB",
            converter = Size.class,
            description = "Size of a second, unwritten disk in each group, which should cost no time.")
    private long emptyDiskBytes;

    @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "10m", description = "For each wait.")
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
        var parameters = new CopyReport.Parameters(diskCount, dataBytes, emptyDiskBytes);
        Fio.checkInstalled();
        output.printProgress("starting %d+%1$d nodes".formatted(NODE_COUNT));
        var options = new ClusterOptions(NODE_COUNT, LinkSettings.DEFAULT, Map.of());
        try (ScopedCluster scope = ScopedCluster.start(directory, options)) {
            try {
                CopyReport report = new CopyBenchmark(scope.getCluster(), parameters, timeout, output::printProgress)
                        .runBenchmark();
                output.printResult(report, report::formatText);
                return ExitCode.DONE;
            } catch (IOException | RuntimeException failure) {
                output.printProgress("the cluster's logs are in " + scope.keepLogs());
                throw failure;
            }
        }
    }
}
