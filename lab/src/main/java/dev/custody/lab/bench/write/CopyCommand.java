package dev.custody.lab.bench.write;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Size;
import dev.custody.lab.bench.BenchmarkCluster;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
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

    @Mixin
    private BenchmarkCluster benchmarkCluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        var parameters = new CopyReport.Parameters(diskCount, dataBytes, emptyDiskBytes);
        Fio.checkInstalled();
        CopyReport report = benchmarkCluster.runScenario(
                new ClusterOptions(NODE_COUNT, LinkSettings.DEFAULT, Map.of()),
                output,
                cluster -> new CopyBenchmark(cluster, parameters, benchmarkCluster.getTimeout(), output::printProgress)
                        .runBenchmark());
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }
}
