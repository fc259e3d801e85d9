package dev.custody.lab.bench.storm.workload;

import dev.custody.cli.UnitConverters.Rate;
import dev.custody.cli.UnitConverters.Size;
import dev.custody.lab.link.LinkSettings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a storm. Versions are compared with them, so none may change its meaning or its default. */
public final class StormOptions {
    @Option(names = "--groups", paramLabel = "COUNT", defaultValue = "100", description = "Groups in the cluster.")
    private int groupCount;

    @Option(names = "--split", paramLabel = "COUNT", description = "Groups that split. Default: all.")
    private @Nullable Integer splitCount;

    @Option(names = "--disks-per-group", paramLabel = "COUNT", defaultValue = "2", description = "Thin disks.")
    private int disksPerGroup;

    @Option(
            names = "--disks",
            paramLabel = "COUNT",
            description = "Thin disks in total, spread evenly over the groups. It replaces --disks-per-group.")
    private @Nullable Integer diskCount;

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
            names = "--trace",
            paramLabel = "FILE",
            description = "Lists the divergent writes. It replaces --survivor-bytes and --loser-bytes.")
    private @Nullable String traceFile;

    @Option(
            names = "--data",
            paramLabel = "KIND",
            defaultValue = "random",
            description =
                    "random (incompressible), database (new pages of rows), or changes to a base: postgres, replicated, sqlite, patches, or fleet (a mix).")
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
            names = "--decision-delay",
            paramLabel = "DURATION",
            defaultValue = "0s",
            description = "From the heal to the resync command, which also waits until both regions show the split.")
    private Duration decisionDelay;

    @Option(
            names = "--await-copies",
            description = "Before the audit, wait until both regions hold every backup, and time that.")
    private boolean awaitsCopies;

    @Option(names = "--no-split-mirroring", description = "Define the groups with split_mirroring: false.")
    private boolean noSplitMirroring;

    @Option(
            names = "--recovery-point-interval",
            paramLabel = "DURATION",
            defaultValue = "0s",
            description = "Each group takes a recovery point at this interval, and one of them is verified. 0s: none.")
    private Duration recoveryPointInterval;

    @Option(
            names = "--write-rate",
            paramLabel = "SIZE",
            defaultValue = "0",
            converter = Size.class,
            description = "Bytes per second written to the surviving sides after their divergence, in total.")
    private long writeBytesPerSecond;

    @Option(
            names = "--unsplit-write-rate",
            paramLabel = "SIZE",
            defaultValue = "0",
            converter = Size.class,
            description = "Bytes per second written to the groups that never split, from the cut on, in total.")
    private long unsplitWriteBytesPerSecond;

    @Option(
            names = "--written-disks",
            paramLabel = "COUNT",
            description = "Disks per group that those two write rates attach and use. Default: all.")
    private @Nullable Integer writtenDisksPerGroup;

    @Option(
            names = "--loser-write-interval",
            paramLabel = "DURATION",
            defaultValue = "0s",
            description =
                    "After the heal, each losing side gets a write at this interval until it is fenced. 0s: none.")
    private Duration loserWriteInterval;

    @Option(
            names = "--reference-duration",
            paramLabel = "DURATION",
            defaultValue = "0s",
            description = "Time before the cut in which the write rates run without a storm, for a reference latency.")
    private Duration referenceDuration;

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

    public StormParameters collectParameters() {
        int maxDisksPerGroup =
                diskCount == null ? disksPerGroup : Math.max(1, Math.ceilDiv(diskCount, Math.max(1, groupCount)));
        return new StormParameters(
                groupCount,
                Objects.requireNonNullElse(splitCount, groupCount),
                maxDisksPerGroup,
                Objects.requireNonNullElse(diskCount, groupCount * disksPerGroup),
                diskBytes,
                mirroredBytes,
                survivorBytes,
                loserBytes,
                skew,
                writeSizesBytes,
                traceFile,
                data,
                survivor,
                cutDuration.toMillis(),
                decisionDelay.toMillis(),
                awaitsCopies,
                !noSplitMirroring,
                recoveryPointInterval.toMillis(),
                writeBytesPerSecond,
                unsplitWriteBytesPerSecond,
                Objects.requireNonNullElse(writtenDisksPerGroup, maxDisksPerGroup),
                loserWriteInterval.toMillis(),
                referenceDuration.toMillis(),
                new LinkSettings(rtt.toMillis(), linkBitsPerSecond),
                nodeCount,
                seed,
                "storm");
    }
}
