package dev.custody.lab.bench.delta;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Rate;
import dev.custody.lab.bench.BenchmarkCluster;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.bench.Installation;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody bench delta}. */
@Command(
        name = "delta",
        description =
                "Measure the link bytes and the time of a resync for the changes between two copies of your data.",
        showDefaultValues = true,
        sortOptions = false)
public final class DeltaCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "OLD", description = "A raw image or a directory, such as a database's.")
    private Path oldPath;

    @Parameters(index = "1", paramLabel = "NEW", description = "A later copy of it.")
    private Path newPath;

    @Option(names = "--rewrite-equal", description = "Also write the nonzero blocks that are equal in both copies.")
    private boolean rewritesEqualBlocks;

    @Option(
            names = "--groups",
            paramLabel = "COUNT",
            defaultValue = "1",
            description = "Groups that share the changes unevenly.")
    private int groupCount;

    @Option(names = "--catch-up", description = "Measure mirroring after a cut, without a split.")
    private boolean catchUp;

    @Option(
            names = "--link-rate",
            paramLabel = "RATE",
            defaultValue = "100mbit",
            converter = Rate.class,
            description = "Rate of each direction of the link.")
    private long linkBitsPerSecond;

    @Option(names = "--rtt", paramLabel = "DURATION", defaultValue = "40ms", description = "Round-trip time.")
    private Duration rtt;

    @Option(names = "--cold-cache", description = "Evict the nodes' files from the page cache before the heal.")
    private boolean coldCache;

    @Mixin
    private Installation installation;

    @Mixin
    private BenchmarkCluster benchmarkCluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        var link = new LinkSettings(rtt.toMillis(), linkBitsPerSecond);
        List<FileChange> changes = listChanges();
        DeltaReport report = benchmarkCluster.runScenario(
                installation,
                ClusterOptions.DEFAULT,
                output,
                cluster -> {
                    var operations = new GroupOperations(
                            installation.createClient(cluster), benchmarkCluster.getTimeout(), output::printWarning);
                    return new DeltaBenchmark(cluster, operations, changes, groupCount)
                            .runBenchmark(link, !catchUp, coldCache);
                },
                _ -> true);
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }

    private List<FileChange> listChanges() throws IOException {
        if (!(Files.isDirectory(oldPath) && Files.isDirectory(newPath))
                && !(Files.isRegularFile(oldPath) && Files.isRegularFile(newPath))) {
            throw new IllegalArgumentException(
                    "OLD=%s and NEW=%s must be two files or two directories".formatted(oldPath, newPath));
        }
        List<FileChange> changes = FileChange.listChanges(oldPath, newPath.toRealPath(), rewritesEqualBlocks);
        if (groupCount < 1 || groupCount > changes.size()) {
            throw new IllegalArgumentException("--groups=%d must be between 1 and the number of changed ranges, %d"
                    .formatted(groupCount, changes.size()));
        }
        return changes;
    }
}
