package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives any group's writes from the parameters alone, so that separate processes agree on them. Thread-safe. */
public final class WorkloadGenerator {
    private static final int MIRRORED_WRITE_BLOCK_COUNT = 64;

    /** Random writes need ever more attempts to find an unwritten block as the disks fill. */
    private static final double MAX_DIVERGED_RATIO = 0.5;

    private final StormParameters parameters;
    private final @Nullable DivergenceTrace trace;
    private final double[] splitShares;
    private final double[] unsplitShares;
    private final long[] mirroredCounts;
    private final long[] survivorCounts;
    private final long[] loserCounts;
    private final long[] groupSeeds;

    /** Throws {@link IllegalArgumentException} if a group's share does not fit its disks. */
    public WorkloadGenerator(StormParameters parameters) {
        this.parameters = parameters;
        String traceFile = parameters.traceFile();
        trace = traceFile == null ? null : new DivergenceTrace(Path.of(traceFile), parameters);
        SplittableRandom random = new SplittableRandom(parameters.seed());
        splitShares = drawShares(parameters.splitCount(), random);
        double[] loserShares = drawShares(parameters.splitCount(), random);
        unsplitShares = drawShares(parameters.groupCount() - parameters.splitCount(), random);
        mirroredCounts = divideBlocks("--mirrored-bytes", parameters.mirroredBytes(), splitShares, 1);
        survivorCounts = divideBlocks("--survivor-bytes", parameters.survivorBytes(), splitShares, MAX_DIVERGED_RATIO);
        loserCounts = divideBlocks("--loser-bytes", parameters.loserBytes(), loserShares, MAX_DIVERGED_RATIO);
        groupSeeds = random.longs(parameters.groupCount()).toArray();
    }

    public StormParameters getParameters() {
        return parameters;
    }

    public List<GroupWorkload> generateWorkloads(Partition partition) {
        return partition
                .streamGroupIndexes(parameters.countWrittenGroups())
                .parallel()
                .mapToObj(this::generateWorkload)
                .toList();
    }

    public GroupWorkload generateWorkload(int groupIndex) {
        SplittableRandom random = new SplittableRandom(groupSeeds[groupIndex]);
        return parameters.isSplit(groupIndex)
                ? generateSplitWorkload(groupIndex, random)
                : generateUnsplitWorkload(groupIndex, random);
    }

    private GroupWorkload generateSplitWorkload(int groupIndex, SplittableRandom random) {
        List<DiskWrite> mirrored = drawMirroredWrites(groupIndex, random.split());
        Divergence divergence = drawDivergence(groupIndex, mirrored, random.split());
        double bytesPerSecond = splitShares[groupIndex] * parameters.writeBytesPerSecond();
        return new GroupWorkload(
                StormGroup.describeGroup(parameters, groupIndex),
                Stream.concat(mirrored.stream(), divergence.baseWrites().stream())
                        .toList(),
                createReferenceSchedule(groupIndex, mirrored, bytesPerSecond, random.nextLong()),
                divergence.survivorWrites(),
                divergence.loserWrites(),
                createServerSchedule(groupIndex, mirrored, bytesPerSecond, random.nextLong()),
                WriteSchedule.createPeriodic(
                        parameters,
                        parameters.getGroupData(groupIndex),
                        Duration.ofMillis(parameters.loserWriteIntervalMillis()),
                        random.nextLong()));
    }

    private Divergence drawDivergence(int groupIndex, List<DiskWrite> mirrored, SplittableRandom random) {
        if (trace != null) {
            return new Divergence(
                    List.of(), trace.listWrites(Side.SURVIVOR, groupIndex), trace.listWrites(Side.LOSER, groupIndex));
        }
        int diskCount = parameters.countDisks(groupIndex);
        DataKind data = parameters.getGroupData(groupIndex);
        ChangeProfile profile = data.findProfile();
        if (profile != null) {
            return ProfiledDisk.drawDivergence(
                    profile, diskCount, survivorCounts[groupIndex], loserCounts[groupIndex], random);
        }
        var source = new WriteSource(parameters, data, diskCount, mirrored, random);
        return new Divergence(
                List.of(), source.drawWrites(survivorCounts[groupIndex]), source.drawWrites(loserCounts[groupIndex]));
    }

    private GroupWorkload generateUnsplitWorkload(int groupIndex, SplittableRandom random) {
        double bytesPerSecond =
                unsplitShares[groupIndex - parameters.splitCount()] * parameters.unsplitWriteBytesPerSecond();
        return new GroupWorkload(
                StormGroup.describeGroup(parameters, groupIndex),
                List.of(),
                createReferenceSchedule(groupIndex, List.of(), bytesPerSecond, random.nextLong()),
                List.of(),
                List.of(),
                createServerSchedule(groupIndex, List.of(), bytesPerSecond, random.nextLong()),
                WriteSchedule.EMPTY);
    }

    private WriteSchedule createReferenceSchedule(
            int groupIndex, List<DiskWrite> mirrored, double bytesPerSecond, long seed) {
        return createServerSchedule(groupIndex, mirrored, bytesPerSecond, seed)
                .limitDuration(Duration.ofMillis(parameters.referenceDurationMillis()));
    }

    private WriteSchedule createServerSchedule(
            int groupIndex, List<DiskWrite> mirrored, double bytesPerSecond, long seed) {
        int diskCount = Math.min(parameters.writtenDisksPerGroup(), parameters.countDisks(groupIndex));
        return WriteSchedule.createPoisson(
                parameters, parameters.getGroupData(groupIndex), diskCount, mirrored, bytesPerSecond, seed);
    }

    private double[] drawShares(int groupCount, SplittableRandom random) {
        double[] weights = DoubleStream.generate(() -> Math.exp(parameters.skew() * random.nextGaussian()))
                .limit(groupCount)
                .toArray();
        double totalWeight = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
    }

    /** Rounds the cumulative shares, so that the counts add up to the total exactly. */
    private long[] divideBlocks(String option, long totalBytes, double[] shares, double maxFillRatio) {
        long totalBlockCount = totalBytes / BLOCK_BYTES;
        long[] blockCounts = new long[shares.length];
        double cumulativeShare = 0;
        long assignedCount = 0;
        for (int groupIndex = 0; groupIndex < shares.length; groupIndex++) {
            cumulativeShare += shares[groupIndex];
            blockCounts[groupIndex] = Math.round(cumulativeShare * totalBlockCount) - assignedCount;
            assignedCount += blockCounts[groupIndex];
            long maxBlockCount =
                    parameters.countDisks(groupIndex) * (long) (parameters.countBlocksPerDisk() * maxFillRatio);
            if (blockCounts[groupIndex] > maxBlockCount) {
                throw new IllegalArgumentException(
                        "%s gives one group %s, but its disks allow %s; raise --disk-size or lower --skew"
                                .formatted(
                                        option,
                                        Units.formatBytes(blockCounts[groupIndex] * BLOCK_BYTES),
                                        Units.formatBytes(maxBlockCount * BLOCK_BYTES)));
            }
        }
        return blockCounts;
    }

    /** Gives each disk one contiguous range of equal size at a random offset. */
    private List<DiskWrite> drawMirroredWrites(int groupIndex, SplittableRandom groupRandom) {
        int diskCount = parameters.countDisks(groupIndex);
        List<DiskWrite> writes = new ArrayList<>();
        for (int diskIndex = 0; diskIndex < diskCount; diskIndex++) {
            long diskBlockCount = (mirroredCounts[groupIndex] + diskIndex) / diskCount;
            long startBlock = groupRandom.nextLong(parameters.countBlocksPerDisk() - diskBlockCount + 1);
            for (long blockIndex = 0; blockIndex < diskBlockCount; blockIndex += MIRRORED_WRITE_BLOCK_COUNT) {
                writes.add(new DiskWrite(
                        diskIndex,
                        (startBlock + blockIndex) * BLOCK_BYTES,
                        (int) Math.min(MIRRORED_WRITE_BLOCK_COUNT, diskBlockCount - blockIndex),
                        parameters.getGroupData(groupIndex).createContent(groupRandom.nextLong())));
            }
        }
        return writes;
    }
}
